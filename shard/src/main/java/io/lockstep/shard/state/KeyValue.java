package io.lockstep.shard.state;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A storage key with its value, or with null if the key is deleted. */
public record KeyValue(byte[] key, byte @Nullable [] value) {
    public static final Comparator<KeyValue> KEY_ORDER = (left, right) -> Arrays.compareUnsigned(left.key, right.key);
}
