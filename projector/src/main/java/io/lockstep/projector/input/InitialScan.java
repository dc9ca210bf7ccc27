package io.lockstep.projector.input;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.KeyCodec;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Reads a table at a dataflow's start cut, in shard order and then key order, with pages fetched ahead if memory allows. */
final class InitialScan {
    private static final int PREFETCHED_SHARD_COUNT = 8;
    private static final int PREFETCHED_PAGE_COUNT = 3;

    /** A wider row is fetched only when it is needed, with memory for one of the largest size. */
    private static final int MAX_PREFETCHED_ROW_BYTES = 128 << 10;

    /** A shard has one request in flight, so the size of a page bounds the rows per round trip. */
    private static final int MAX_PAGE_BYTES = 1 << 20;

    private static final int PAGES_PER_POOL = 128;
    private static final int MAX_WIDE_PAGE_BYTES = 17 << 20;

    /** {@code memory} is released after the last row of {@code page} has been processed. */
    private record FetchedPage(ScanPage page, MemoryReservation memory) {}

    private final ShardInputs inputs;
    private final int[] shardIds;
    private final Cut cut;
    private final long storageId;
    private final int pageBytes;
    private final ArrayDeque<ShardCursor> cursors = new ArrayDeque<>();
    private @Nullable MemoryReservation currentPageMemory;
    private int openedShardCount;
    private volatile long rowCount;
    private volatile long extrapolatedRowCount;

    InitialScan(ShardInputs inputs, ShardSet shards, Cut cut, long storageId) {
        this.inputs = inputs;
        this.shardIds = shards.listShardIds();
        this.cut = cut;
        this.storageId = storageId;
        pageBytes = Math.clamp(
                inputs.memory().scanPages().getCapacityBytes() / PAGES_PER_POOL,
                ShardScanner.DEFAULT_PAGE_BYTES,
                MAX_PAGE_BYTES);
    }

    long rowCount() {
        return rowCount;
    }

    long estimatedTotalRowCount() {
        return Math.max(rowCount, extrapolatedRowCount);
    }

    boolean isComplete() {
        return openedShardCount == shardIds.length && cursors.isEmpty();
    }

    /** Returns the next rows as {@link PackedRows}, or null if they have not arrived or the scan is complete. */
    byte @Nullable [] pollPage() {
        releaseCurrentPage();
        while (openedShardCount < shardIds.length && cursors.size() < PREFETCHED_SHARD_COUNT) {
            cursors.add(new ShardCursor(shardIds[openedShardCount++]));
        }
        FetchedPage fetched = cursors.isEmpty() ? null : cursors.getFirst().pollPage();
        cursors.forEach(ShardCursor::prefetchPage);
        if (fetched == null) {
            return null;
        }
        ScanPage page = fetched.page();
        currentPageMemory = fetched.memory();
        long newRowCount = rowCount + page.rowCount();
        rowCount = newRowCount;
        if (page.nextKey() == null) {
            cursors.removeFirst();
            extrapolatedRowCount = newRowCount * shardIds.length / (openedShardCount - cursors.size());
        }
        return page.packedRows();
    }

    void close() {
        releaseCurrentPage();
        cursors.forEach(ShardCursor::close);
    }

    private int getReservationBytes() {
        return pageBytes + MAX_PREFETCHED_ROW_BYTES;
    }

    private void releaseCurrentPage() {
        if (currentPageMemory != null) {
            currentPageMemory.release();
        }
    }

    private final class ShardCursor {
        private final int shardId;
        private final ArrayDeque<FetchedPage> pages = new ArrayDeque<>();

        /** Null after the last page. */
        private byte @Nullable [] nextKey = new byte[0];

        private boolean isNextRowWide;
        private @Nullable Cancellable request;
        private @Nullable SqlError failure;

        ShardCursor(int shardId) {
            this.shardId = shardId;
        }

        @Nullable
        FetchedPage pollPage() {
            if (failure != null) {
                throw new InputUnavailableException(failure.message());
            }
            if (pages.isEmpty() && request == null) {
                request = isNextRowWide
                        ? inputs.memory()
                                .wideScanPages()
                                .reserveWhenAvailable(MAX_WIDE_PAGE_BYTES, inputs.loop(), this::fetchPage)
                        : inputs.memory()
                                .scanPages()
                                .reserveWhenAvailable(getReservationBytes(), inputs.loop(), this::fetchPage);
            }
            return pages.poll();
        }

        /** Leaves half of the pool to the pages that scans wait for, which prevents a deadlock. */
        void prefetchPage() {
            MemoryPool pool = inputs.memory().scanPages();
            if (request == null
                    && nextKey != null
                    && failure == null
                    && !isNextRowWide
                    && pages.size() < PREFETCHED_PAGE_COUNT
                    && pool.getReservedBytes() + getReservationBytes() <= pool.getCapacityBytes() / 2) {
                MemoryReservation memory = pool.createReservation();
                if (memory.tryGrow(getReservationBytes())) {
                    fetchPage(memory);
                }
            }
        }

        void close() {
            if (request != null) {
                request.cancel();
            }
            pages.forEach(fetched -> fetched.memory().release());
        }

        private void fetchPage(MemoryReservation memory) {
            var scan = new ShardMessage.ScanRequest(
                            cut,
                            shardId,
                            storageId,
                            requireNonNull(nextKey),
                            KeyCodec.prefixEnd(new byte[0]),
                            pageBytes,
                            ShardMessage.ScanRequest.Access.FORWARD,
                            null)
                    .withMaxRowBytes(isNextRowWide ? Integer.MAX_VALUE : MAX_PREFETCHED_ROW_BYTES);
            Cancellable call =
                    inputs.scanner().scan(scan, page -> onPage(page, memory), error -> onError(error, memory));
            request = () -> {
                call.cancel();
                memory.release();
            };
        }

        private void onPage(ScanPage page, MemoryReservation memory) {
            request = null;
            memory.forceResize(page.packedRows().length);
            pages.add(new FetchedPage(page, memory));
            nextKey = page.nextKey();
            isNextRowWide &= page.packedRows().length > (long) page.rowCount() * MAX_PREFETCHED_ROW_BYTES / 2;
            prefetchPage();
            inputs.notifyProgress();
        }

        private void onError(SqlError error, MemoryReservation memory) {
            request = null;
            memory.release();
            if (error.sqlState().equals(SqlState.OUT_OF_MEMORY) && !isNextRowWide) {
                isNextRowWide = true;
            } else if (!error.sqlState().equals(SqlState.CANNOT_CONNECT_NOW)) {
                failure = error;
            }
            inputs.notifyProgress();
        }
    }
}
