package io.lockstep.protocol.shard;

/** A committed position that every cut with the dependent entry must cover. */
public record Dependency(int shardId, long index) {}
