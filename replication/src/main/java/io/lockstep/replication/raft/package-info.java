/** The Raft state machine of one replica, with the restart rule. It has no clock, thread, socket or file. */
package io.lockstep.replication.raft;
