/** Runs the Raft groups of one lane: batches their messages and log writes, applies entries and transfers snapshots. */
package io.lockstep.replication.host;
