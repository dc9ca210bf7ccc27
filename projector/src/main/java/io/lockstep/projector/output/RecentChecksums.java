package io.lockstep.projector.output;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamMessage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The running checksum of an {@link OutputLog} after each of its recent cuts with changes. */
final class RecentChecksums {
    /** Subscribers ask for a cut of about two seconds ago. One that lags further is compared once it has caught up. */
    private static final int MIN_RETAINED_COUNT = 1024;

    private final long firstCut;
    private final LongArrayList cuts = new LongArrayList(0);
    private final LongArrayList sums = new LongArrayList(0);
    private boolean isTrimmed;

    /** The checksum starts at 0 before {@code firstCut}. */
    RecentChecksums(long firstCut) {
        this.firstCut = firstCut;
    }

    void addFrame(Frame frame) {
        long sum = (sums.isEmpty() ? 0 : sums.topLong()) + frame.computeChecksum();
        if (frame.part() > 0) {
            sums.set(sums.size() - 1, sum);
            return;
        }
        if (cuts.size() == MIN_RETAINED_COUNT * 3 / 2) {
            cuts.removeElements(0, cuts.size() - MIN_RETAINED_COUNT);
            sums.removeElements(0, sums.size() - MIN_RETAINED_COUNT);
            isTrimmed = true;
        }
        cuts.add(frame.cut());
        sums.add(sum);
    }

    /** Returns the checksum after the completed {@code cut}, or null if that is too old. */
    StreamMessage.@Nullable Checksum findChecksum(long cut) {
        int index = Arrays.binarySearch(cuts.elements(), 0, cuts.size(), cut);
        int floorIndex = index >= 0 ? index : -index - 2;
        if (floorIndex >= 0) {
            return new StreamMessage.Checksum(firstCut, cut, sums.getLong(floorIndex));
        }
        return cut >= firstCut - 1 && !isTrimmed ? new StreamMessage.Checksum(firstCut, cut, 0) : null;
    }
}
