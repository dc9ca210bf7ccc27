package io.lockstep.shard.state;

import org.jspecify.annotations.Nullable;

/** A storage key with its value, or with null if the key is deleted. */
public record KeyValue(byte[] key, byte @Nullable [] value) {}
