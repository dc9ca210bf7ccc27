package io.lockstep.protocol.shard;

/** The position of a prepare entry. */
public record PrepareId(int shardId, long index) {}
