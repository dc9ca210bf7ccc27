/** The work of a shard's leader: locks, transactions, reference checks and proposals. */
package io.lockstep.shard.leader;
