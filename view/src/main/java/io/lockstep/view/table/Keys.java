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
        long prefix = (long) LONGS.get(key, from);
        return to - from >= Long.BYTES ? prefix : prefix & ~(-1L >>> ((to - from) * Byte.SIZE));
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
                ? hashPacked(getPrefix(key, from, to))
                : (int) KeyCodec.hash(key, from, to - from);
    }

    static int hashPacked(long key) {
        return (int) HashCommon.murmurHash3(key);
    }
}
