/** Consensus, the shared write-ahead log and the restart rule. */
package io.lockstep.replication;
