package io.lockstep.protocol.shard;

/**
 * Names a transaction of several shards. The leader of its home shard draws {@code nonce} and keeps it only in memory, so a
 * transaction whose id that leader has dropped can never commit.
 */
public record GlobalTransactionId(int homeShardId, long nonce) {}
