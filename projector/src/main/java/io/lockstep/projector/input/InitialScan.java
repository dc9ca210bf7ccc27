package io.lockstep.projector.input;

import io.lockstep.projector.input.PageFetcher.Position;
import io.lockstep.storage.PackedRows;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** One operator's position in a table at a dataflow's start cut. Its pages come from a {@link SharedScan}. */
final class InitialScan {
    private final ShardInputs inputs;
    private final SharedScan.Range range;
    private final int shardCount;
    private final ArrayDeque<SharedScan.Page> queuedPages = new ArrayDeque<>();
    private @Nullable SharedScan source;
    private SharedScan.@Nullable Page currentPage;
    private Position position = Position.atStartOf(0);
    private volatile long rowCount;
    private volatile long extrapolatedRowCount;

    InitialScan(ShardInputs inputs, SharedScan.Range range) {
        this.inputs = inputs;
        this.range = range;
        shardCount = range.shards().listShardIds().length;
    }

    long rowCount() {
        return rowCount;
    }

    long estimatedTotalRowCount() {
        return Math.max(rowCount, extrapolatedRowCount);
    }

    boolean isComplete() {
        return position.shardIndex() == shardCount;
    }

    /** Returns the next rows as {@link PackedRows}, or null if they have not arrived or the scan is complete. */
    byte @Nullable [] pollPage() {
        releaseCurrentPage();
        if (isComplete()) {
            leaveSource();
            return null;
        }
        if (source == null) {
            source = SharedScan.join(inputs, range, position, this);
        }
        if (queuedPages.isEmpty()) {
            source.distributeNextPage();
        }
        currentPage = queuedPages.poll();
        if (currentPage == null) {
            return null;
        }
        PageFetcher.FetchedPage fetched = currentPage.getFetched();
        long newRowCount = rowCount + fetched.page().rowCount();
        rowCount = newRowCount;
        position = fetched.nextPosition();
        if (fetched.page().nextKey() == null) {
            extrapolatedRowCount = newRowCount * shardCount / position.shardIndex();
        }
        return fetched.page().packedRows();
    }

    void enqueuePage(SharedScan.Page page) {
        queuedPages.add(page);
    }

    /** Counts the page that is being read too. */
    int countHeldPages() {
        return queuedPages.size() + (currentPage == null ? 0 : 1);
    }

    /** Drops the queued pages. The next {@link #pollPage} requests them again. */
    void leaveSource() {
        queuedPages.forEach(SharedScan.Page::release);
        queuedPages.clear();
        if (source != null) {
            source.removeReader(this);
            source = null;
        }
    }

    void close() {
        releaseCurrentPage();
        leaveSource();
    }

    private void releaseCurrentPage() {
        if (currentPage != null) {
            currentPage.release();
            currentPage = null;
        }
    }
}
