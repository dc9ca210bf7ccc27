package io.lockstep.projector.output;

import java.util.ArrayDeque;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * The sizes of the output that a stage has stored, by cut. Output is retained until its consumers have checkpointed
 * it, but only within a size limit; a consumer that falls further behind copies a sibling's checkpoint. Output that no
 * view replica has applied is never dropped. Instead the stage stops once that fills half of the limit.
 */
public final class RetentionLedger {
    private static final int MAX_EXTENT_COUNT = 4096;

    /** Stored output of the cuts after the previous extent, up to {@code lastCut}. */
    public record Extent(long lastCut, long sizeBytes) {}

    private final ArrayDeque<Extent> extents;
    private final long limitBytes;

    public RetentionLedger(List<Extent> extents, long limitBytes) {
        this.extents = new ArrayDeque<>(extents);
        this.limitBytes = limitBytes;
    }

    public List<Extent> getExtents() {
        return List.copyOf(extents);
    }

    public long sumRetainedBytes() {
        return extents.stream().mapToLong(Extent::sizeBytes).sum();
    }

    public void add(long lastCut, long sizeBytes) {
        if (sizeBytes > 0) {
            boolean extendsLast = !extents.isEmpty() && extents.getLast().lastCut() == lastCut;
            extents.add(new Extent(
                    lastCut, sizeBytes + (extendsLast ? extents.removeLast().sizeBytes() : 0)));
        }
    }

    /** Returns whether the output after {@code cut} exceeds half of the limit. */
    public boolean isHalfFullAfter(long cut) {
        return exceedsShare(cut, 2);
    }

    /**
     * Drops what precedes {@code firstNeededCut}, and up to {@code consumedCut} what exceeds the limit. Returns the first
     * cut to retain.
     */
    public long trim(long firstNeededCut, long consumedCut) {
        long firstRetainedCut = firstNeededCut;
        while (!extents.isEmpty()
                && (extents.getFirst().lastCut() < firstNeededCut
                        || (extents.getFirst().lastCut() <= consumedCut && exceedsShare(Long.MIN_VALUE, 1)))) {
            firstRetainedCut = Math.max(firstRetainedCut, extents.removeFirst().lastCut() + 1);
        }
        return firstRetainedCut;
    }

    /** The largest extent is exempt: one cut, such as the initial one, may be as large as the whole view. */
    private boolean exceedsShare(long afterCut, int divisor) {
        LongSummaryStatistics sizes = extents.stream()
                .filter(extent -> extent.lastCut() > afterCut)
                .mapToLong(Extent::sizeBytes)
                .summaryStatistics();
        return sizes.getCount() > MAX_EXTENT_COUNT / divisor
                || (sizes.getCount() > 0 && sizes.getSum() - sizes.getMax() > limitBytes / divisor);
    }
}
