package io.lockstep.gateway.lane;

import io.lockstep.runtime.memory.MemoryPool;

/**
 * The memory pools that all sessions of a node share.
 *
 * @param operators for sorts, hash tables and subquery results
 * @param messages for large protocol messages from clients
 */
public record GatewayMemory(MemoryPool operators, MemoryPool messages) {}
