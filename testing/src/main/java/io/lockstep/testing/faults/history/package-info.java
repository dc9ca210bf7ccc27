/** What the clients of the fault test sent and received, and its file format. */
package io.lockstep.testing.faults.history;
