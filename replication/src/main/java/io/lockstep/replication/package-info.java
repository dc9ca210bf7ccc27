/** The interfaces through which a role replicates a state machine, and the values that they exchange. */
package io.lockstep.replication;
