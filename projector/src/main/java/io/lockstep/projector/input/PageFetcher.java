package io.lockstep.projector.input;

import static java.util.Objects.requireNonNull;

import io.lockstep.projector.stage.InputUnavailableException;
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
final class PageFetcher {
    private static final int PREFETCHED_SHARD_COUNT = 8;
    private static final int PREFETCHED_PAGE_COUNT = 3;

    /** A wider row is fetched only when it is needed, with memory for one of the largest size. */
    private static final int MAX_PREFETCHED_ROW_BYTES = 128 << 10;

    /** A shard has one request in flight, so the size of a page bounds the rows per round trip. */
    private static final int MAX_PAGE_BYTES = 1 << 20;

    private static final int PAGES_PER_POOL = 128;
    private static final int MAX_WIDE_PAGE_BYTES = 17 << 20;

    /** Where a page starts. {@code shardIndex} counts within the scanned shards, and equals their number after the last page. */
    @SuppressWarnings("ArrayRecordComponent")
    record Position(int shardIndex, byte[] key) {
        static Position atStartOf(int shardIndex) {
            return new Position(shardIndex, new byte[0]);
        }
    }

    /** {@code memory} is released after the last row of {@code page} has been processed. */
    record FetchedPage(ScanPage page, Position nextPosition, MemoryReservation memory) {}

    private final ShardInputs inputs;
    private final int[] shardIds;
    private final Cut cut;
    private final long storageId;
    private final int pageBytes;
    private final ArrayDeque<ShardCursor> cursors = new ArrayDeque<>();
    private Position unopenedPosition;

    PageFetcher(ShardInputs inputs, ShardSet shards, Cut cut, long storageId, Position start) {
        this.inputs = inputs;
        this.shardIds = shards.listShardIds();
        this.cut = cut;
        this.storageId = storageId;
        unopenedPosition = start;
        pageBytes = Math.clamp(
                inputs.memory().scanPages().getCapacityBytes() / PAGES_PER_POOL,
                ShardScanner.DEFAULT_PAGE_BYTES,
                MAX_PAGE_BYTES);
    }

    /** Returns the next page, or null if it has not arrived or the scan is complete. */
    @Nullable
    FetchedPage pollPage() {
        while (unopenedPosition.shardIndex() < shardIds.length && cursors.size() < PREFETCHED_SHARD_COUNT) {
            cursors.add(new ShardCursor(unopenedPosition));
            unopenedPosition = Position.atStartOf(unopenedPosition.shardIndex() + 1);
        }
        FetchedPage fetched = cursors.isEmpty() ? null : cursors.getFirst().pollPage();
        cursors.forEach(ShardCursor::prefetchPage);
        if (fetched != null && fetched.page().nextKey() == null) {
            cursors.removeFirst();
        }
        return fetched;
    }

    /** Leaves half of the pool to the pages that scans wait for, which prevents a deadlock. */
    boolean hasMemoryToReadAhead() {
        MemoryPool pool = inputs.memory().scanPages();
        return pool.getReservedBytes() + getReservationBytes() <= pool.getCapacityBytes() / 2;
    }

    void close() {
        cursors.forEach(ShardCursor::close);
    }

    private int getReservationBytes() {
        return pageBytes + MAX_PREFETCHED_ROW_BYTES;
    }

    private final class ShardCursor {
        private final int shardIndex;
        private final ArrayDeque<FetchedPage> pages = new ArrayDeque<>();

        /** Null after the last page. */
        private byte @Nullable [] nextKey;

        private boolean isNextRowWide;
        private @Nullable Cancellable request;
        private @Nullable SqlError failure;

        ShardCursor(Position start) {
            shardIndex = start.shardIndex();
            nextKey = start.key();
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

        void prefetchPage() {
            if (request == null
                    && nextKey != null
                    && failure == null
                    && !isNextRowWide
                    && pages.size() < PREFETCHED_PAGE_COUNT
                    && hasMemoryToReadAhead()) {
                MemoryReservation memory = inputs.memory().scanPages().createReservation();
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
                            shardIds[shardIndex],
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
            nextKey = page.nextKey();
            pages.add(new FetchedPage(
                    page,
                    nextKey == null ? Position.atStartOf(shardIndex + 1) : new Position(shardIndex, nextKey),
                    memory));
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
