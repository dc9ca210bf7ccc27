package io.lockstep.view.memory;

/**
 * The memory of the view role on one node.
 *
 * @param cacheBytes native memory for blocks and directories
 * @param heapBytes for frames, checkpoints and wide reads
 * @param metadataBytes heap for the metadata of blocks; any more is subtracted from {@code cacheBytes}
 * @param maxUnevictableBytes the limit of directories and metadata together, beyond which a replica fails
 */
public record ViewMemory(long cacheBytes, long heapBytes, long metadataBytes, long maxUnevictableBytes) {}
