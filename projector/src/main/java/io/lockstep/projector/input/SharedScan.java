package io.lockstep.projector.input;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.projector.input.PageFetcher.FetchedPage;
import io.lockstep.projector.input.PageFetcher.Position;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.Cancellable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches each page of a table once for all the scans of an event loop that start together. The faster ones wait for the slower.
 * If that takes long, one may depend on another's output, so each then continues alone. See journal/design/parallel-builds.md.
 */
final class SharedScan {
    private static final int MAX_LEAD_PAGE_COUNT = 6;
    private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /** The rows that a scan returns. */
    record Range(ShardSet shards, Cut cut, long storageId) {
        boolean hasSameRows(Range other) {
            return shards.equals(other.shards) && cut.number() == other.cut.number() && storageId == other.storageId;
        }
    }

    /** Keeps its memory until every reader has released it. */
    final class Page {
        private final FetchedPage fetched;
        private int readerCount = readers.size();

        private Page(FetchedPage fetched) {
            this.fetched = fetched;
        }

        FetchedPage getFetched() {
            return fetched;
        }

        void release() {
            if (--readerCount == 0) {
                fetched.memory().release();
                endStall();
            }
        }
    }

    private final ShardInputs inputs;
    private final Range range;
    private final PageFetcher fetcher;
    private final List<InitialScan> readers = new ArrayList<>();
    private @Nullable Cancellable stallTimer;

    private SharedScan(ShardInputs inputs, Range range, Position start) {
        this.inputs = inputs;
        this.range = range;
        fetcher = new PageFetcher(inputs, range.shards(), range.cut(), range.storageId(), start);
    }

    /** Returns the scan that supplies {@code reader} from {@code position} on. */
    static SharedScan join(ShardInputs inputs, Range range, Position position, InitialScan reader) {
        boolean isAtStart = position.shardIndex() == 0 && position.key().length == 0;
        SharedScan scan = inputs.unstartedScans().stream()
                .filter(other -> isAtStart && other.range.hasSameRows(range))
                .findFirst()
                .orElseGet(() -> new SharedScan(inputs, range, position));
        if (isAtStart) {
            inputs.unstartedScans().add(scan);
        }
        scan.readers.add(reader);
        return scan;
    }

    /** Gives every reader the next page, if that has arrived and none is too far behind. */
    void distributeNextPage() {
        int heldPageCount =
                readers.stream().mapToInt(InitialScan::countHeldPages).max().orElseThrow();
        if (heldPageCount >= MAX_LEAD_PAGE_COUNT || (heldPageCount > 0 && !fetcher.hasMemoryToReadAhead())) {
            if (stallTimer == null) {
                stallTimer = inputs.loop()
                        .schedule(
                                STALL_TIMEOUT_NANOS, () -> List.copyOf(readers).forEach(InitialScan::leaveSource));
            }
            return;
        }
        FetchedPage fetched = fetcher.pollPage();
        if (fetched != null) {
            inputs.unstartedScans().remove(this);
            var page = new Page(fetched);
            readers.forEach(reader -> reader.enqueuePage(page));
            notifyOtherReaders();
        }
    }

    void removeReader(InitialScan reader) {
        readers.remove(reader);
        endStall();
        if (readers.isEmpty()) {
            inputs.unstartedScans().remove(this);
            fetcher.close();
        } else {
            inputs.notifyProgress();
        }
    }

    private void notifyOtherReaders() {
        if (readers.size() > 1) {
            inputs.notifyProgress();
        }
    }

    private void endStall() {
        if (stallTimer != null) {
            stallTimer.cancel();
            stallTimer = null;
            inputs.notifyProgress();
        }
    }
}
