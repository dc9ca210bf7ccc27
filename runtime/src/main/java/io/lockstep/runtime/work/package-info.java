/** Keeps work whose cost depends on a user's input off the event loops, cancellable and within a memory pool. */
package io.lockstep.runtime.work;
