package io.lockstep.gateway.lane;

import io.lockstep.runtime.memory.MemoryPool;

/**
 * The memory pools that all sessions of a node share.
 *
 * @param operators for sorts, hash tables and subquery results
 * @param scanPages for the pages that table scans read ahead
 * @param wideRows for executions whose rows exceed the size of a page
 * @param sessions for messages, statements, parameters, queued writes and results
 * @param socketOutput for the direct buffers with output that clients have not read
 */
public record GatewayMemory(
        MemoryPool operators,
        MemoryPool scanPages,
        MemoryPool wideRows,
        MemoryPool sessions,
        MemoryPool socketOutput) {}
