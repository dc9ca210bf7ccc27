package io.lockstep.projector;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;

/** Decides from which cut on the change feeds of a node keep their output, so that subscribers can resume there. */
final class FeedHistory {
    /** Below this, the shards' logs and the builds of views need the space more. */
    private static final long MIN_USABLE_DISK_BYTES = 2L << 30;

    private record Sample(long timeNanos, long retainedCut) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    /** A process keeps what it has found on its disk for one more retention period. */
    private long expiredCut;

    long advanceFirstNeededCut(long retainedCut, int retentionSeconds, long nowNanos, long usableDiskBytes) {
        samples.addLast(new Sample(nowNanos, retainedCut));
        while (nowNanos - samples.getFirst().timeNanos > SECONDS.toNanos(retentionSeconds)) {
            expiredCut = samples.removeFirst().retainedCut;
        }
        return usableDiskBytes < MIN_USABLE_DISK_BYTES ? retainedCut : expiredCut;
    }
}
