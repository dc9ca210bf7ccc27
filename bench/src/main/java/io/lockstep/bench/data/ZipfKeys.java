package io.lockstep.bench.data;

import java.util.random.RandomGenerator;

/** Draws keys from 1 to {@code keyCount} by a continuous Zipf law. Ranks are scrambled, but key 1 is the hottest. */
public final class ZipfKeys {
    private static final long SCRAMBLE_PRIME = 2654435761L;

    private final long keyCount;
    private final double exponent;
    private final double range;

    public ZipfKeys(long keyCount, double theta) {
        this.keyCount = keyCount;
        this.exponent = 1 - theta;
        this.range = Math.pow(keyCount + 1.0, exponent) - 1;
    }

    public long drawKey(RandomGenerator random) {
        return getKey((long) Math.pow(range * random.nextDouble() + 1, 1 / exponent));
    }

    long getKey(long rank) {
        return (rank - 1) * SCRAMBLE_PRIME % keyCount + 1;
    }

    /** Returns the expected share of {@code total} for {@code rank}, rounded so that the shares add up to it. */
    int getShare(long rank, long total) {
        return Math.toIntExact(countBelow(rank + 1, total) - countBelow(rank, total));
    }

    private long countBelow(long rank, long total) {
        return Math.round(total * (Math.pow((double) rank, exponent) - 1) / range);
    }
}
