package io.lockstep.shard.leader;

import io.lockstep.runtime.memory.MemoryPool;

/**
 * The pools that all shard leaders of a node share.
 *
 * @param writeSets for large executions, their results until they are sent, and their writes until they are applied
 * @param openTransactions for the write sets of transactions between their requests
 */
public record LeaderMemory(MemoryPool writeSets, MemoryPool openTransactions) {}
