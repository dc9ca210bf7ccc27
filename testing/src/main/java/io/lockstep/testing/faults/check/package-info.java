/** Offline checkers of a recorded history, one per promise. */
package io.lockstep.testing.faults.check;
