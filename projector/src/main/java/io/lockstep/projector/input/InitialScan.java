package io.lockstep.projector.input;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Reads a table at a dataflow's start cut, in shard order and then key order, with a few pages fetched ahead. */
final class InitialScan {
    private static final int PREFETCHED_SHARD_COUNT = 8;
    private static final int PREFETCHED_PAGE_COUNT = 3;

    private final ShardInputs inputs;
    private final int[] shardIds;
    private final Cut cut;
    private final long storageId;
    private final ArrayDeque<ShardCursor> cursors = new ArrayDeque<>();
    private int openedShardCount;
    private volatile long rowCount;
    private volatile long extrapolatedRowCount;

    InitialScan(ShardInputs inputs, ShardSet shards, Cut cut, long storageId) {
        this.inputs = inputs;
        this.shardIds = shards.listShardIds();
        this.cut = cut;
        this.storageId = storageId;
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
        while (openedShardCount < shardIds.length && cursors.size() < PREFETCHED_SHARD_COUNT) {
            cursors.add(new ShardCursor(shardIds[openedShardCount++]));
            cursors.getLast().fetchNextPage();
        }
        ScanPage page = cursors.isEmpty() ? null : cursors.getFirst().pollPage();
        if (page == null) {
            return null;
        }
        long newRowCount = rowCount + page.rowCount();
        rowCount = newRowCount;
        if (page.nextKey() == null) {
            cursors.removeFirst();
            extrapolatedRowCount = newRowCount * shardIds.length / (openedShardCount - cursors.size());
        }
        return page.packedRows();
    }

    void close() {
        cursors.forEach(cursor -> cursor.request.cancel());
    }

    private final class ShardCursor {
        private final int shardId;
        private final ArrayDeque<ScanPage> pages = new ArrayDeque<>();

        /** Null during a fetch and after the last page. */
        private byte @Nullable [] nextKey = new byte[0];

        private Cancellable request = Cancellable.NONE;
        private @Nullable SqlError failure;

        ShardCursor(int shardId) {
            this.shardId = shardId;
        }

        @Nullable
        ScanPage pollPage() {
            if (failure != null) {
                throw new InputUnavailableException(failure.message());
            }
            ScanPage page = pages.poll();
            fetchNextPage();
            return page;
        }

        void fetchNextPage() {
            byte[] fromKey = nextKey;
            if (fromKey != null && pages.size() < PREFETCHED_PAGE_COUNT) {
                nextKey = null;
                request = inputs.scanner()
                        .scan(cut, shardId, storageId, fromKey, this::onPage, error -> onError(error, fromKey));
            }
        }

        private void onPage(ScanPage page) {
            pages.add(page);
            nextKey = page.nextKey();
            fetchNextPage();
            inputs.notifyProgress();
        }

        private void onError(SqlError error, byte[] fromKey) {
            if (error.sqlState().equals(SqlState.CANNOT_CONNECT_NOW)) {
                nextKey = fromKey;
                fetchNextPage();
            } else {
                failure = error;
                inputs.notifyProgress();
            }
        }
    }
}
