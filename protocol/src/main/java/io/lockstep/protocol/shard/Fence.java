package io.lockstep.protocol.shard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lock that keeps the other transactions of a shard from referencing parent rows, which its owner has removed.
 *
 * @param storageId that of the parent table
 * @param primaryKeys the encoded keys of the rows, or null for all rows
 */
public record Fence(int storageId, @Nullable List<byte[]> primaryKeys) {}
