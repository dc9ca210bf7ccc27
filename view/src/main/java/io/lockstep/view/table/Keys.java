package io.lockstep.view.table;

import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Compares and hashes keys. Most are decided by their first eight bytes, which fit in a register. */
final class Keys {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Keys() {}

    /** Returns the first eight bytes of a key, big-endian and padded with zeros. */
    static long getPrefix(byte[] key, int from, int to) {
        if (key.length - from < Long.BYTES) {
            return getPrefixAtArrayEnd(key, from, to);
        }
        return truncatePrefix((long) LONGS.get(key, from), to - from);
    }

    /** Replaces the bytes after the first {@code length} by zeros. */
    static long truncatePrefix(long prefix, int length) {
        int halfBits = Math.min(length, Long.BYTES) * (Byte.SIZE / 2);
        return prefix & ~(-1L >>> halfBits >>> halfBits);
    }

    private static long getPrefixAtArrayEnd(byte[] key, int from, int to) {
        long prefix = 0;
        for (int i = from; i < to; i++) {
            prefix |= (key[i] & 0xFFL) << (Long.SIZE - Byte.SIZE * (i - from + 1));
        }
        return prefix;
    }

    static boolean areEqual(byte[] left, int leftFrom, int leftTo, byte[] right, int rightFrom, int rightTo) {
        return getPrefix(left, leftFrom, leftTo) == getPrefix(right, rightFrom, rightTo)
                && leftTo - leftFrom == rightTo - rightFrom
                && (leftTo - leftFrom <= Long.BYTES
                        || Arrays.equals(left, leftFrom, leftTo, right, rightFrom, rightTo));
    }

    /** Returns the hash that selects a bucket. It is part of the stored format. */
    static int hash(byte[] key, int from, int to) {
        return to - from <= Long.BYTES
                ? (int) HashCommon.murmurHash3(getPrefix(key, from, to))
                : (int) KeyCodec.hash(key, from, to - from);
    }

    /** Returns the hash for a {@link DirectMappedCache}. For a short key it is the bytes after the tag, so serial ids have consecutive hashes. */
    static long hashForCache(byte[] key, int from, int to) {
        if (to - from <= Long.BYTES) {
            return Long.rotateLeft(getPrefix(key, from, to) << Byte.SIZE, (to - from - 1) * Byte.SIZE);
        }
        long hash = 0;
        for (int offset = from; offset < to; offset += Long.BYTES) {
            hash = HashCommon.murmurHash3(hash + getPrefix(key, offset, to));
        }
        return hash;
    }
}
