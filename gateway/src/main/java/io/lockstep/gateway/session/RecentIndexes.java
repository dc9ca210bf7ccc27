package io.lockstep.gateway.session;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.primitives.Longs;
import io.lockstep.gateway.activity.CoarseClock;
import io.lockstep.protocol.view.CutPreference;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The view indexes that a session has read in the last seconds. One that lags holds back its reads of the others. */
public final class RecentIndexes {
    private static final int MAX_INDEX_COUNT = 16;
    private static final long WINDOW_MICROS = SECONDS.toMicros(1);

    private final CoarseClock clock;
    private CutPreference preference = CutPreference.NONE;

    /** Has a bit for each position in {@link CutPreference#dataflowIds} that was read in the current window. */
    private int usedBits;

    private long windowStartMicros;
    private long lastReadMicros;

    RecentIndexes(CoarseClock clock) {
        this.clock = clock;
    }

    /** Records a read of {@code dataflowId}, and returns its preference. */
    public CutPreference recordRead(long dataflowId, boolean spansNodes) {
        long nowMicros = clock.getMicros();
        lastReadMicros = nowMicros;
        long elapsedMicros = Math.abs(nowMicros - windowStartMicros);
        if (elapsedMicros >= WINDOW_MICROS) {
            startWindow(nowMicros, elapsedMicros < 2 * WINDOW_MICROS ? usedBits : 0);
        }
        long[] ids = preference.dataflowIds();
        int position = Arrays.binarySearch(ids, dataflowId);
        if (position >= 0) {
            usedBits |= 1 << position;
        } else if (ids.length < MAX_INDEX_COUNT) {
            long[] extended = Longs.concat(ids, new long[] {dataflowId});
            Arrays.sort(extended);
            preference = new CutPreference(spansNodes, extended);
            // The positions have moved, so all indexes stay for another window.
            usedBits = -1;
        }
        preference = preference.withSpansNodes(spansNodes);
        return preference;
    }

    /** Follows a read that has waited. If that took longer than the window, forgetting its index would make the next read wait too. */
    public void recordWaitEnd() {
        long nowMicros = clock.getMicros();
        if (nowMicros - lastReadMicros >= WINDOW_MICROS) {
            windowStartMicros = nowMicros;
        }
    }

    private void startWindow(long nowMicros, int retainedBits) {
        long[] ids = preference.dataflowIds();
        preference = new CutPreference(
                preference.spansNodes(),
                IntStream.range(0, ids.length)
                        .filter(position -> (retainedBits & 1 << position) != 0)
                        .mapToLong(position -> ids[position])
                        .toArray());
        usedBits = 0;
        windowStartMicros = nowMicros;
    }
}
