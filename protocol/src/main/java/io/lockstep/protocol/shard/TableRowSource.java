package io.lockstep.protocol.shard;

import io.lockstep.protocol.shard.ShardMessage.GroupScanPage;
import io.lockstep.protocol.shard.ShardMessage.GroupScanRequest;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.executor.PageRequestSlot;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.executor.WideRowMemory;
import io.lockstep.sql.plan.AccessPath;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.sql.plan.KeyRangeEvaluator;
import io.lockstep.sql.plan.ScanFragment;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads key ranges of a table from several shards at a time. The first page of each range is small, so that look-ups,
 * small tables and queries with a LIMIT can ask many shards at once. The shards of one lane share that first request, and its result.
 * Ranges with wide rows are read one page at a time.
 */
final class TableRowSource implements RowSource {
    private static final int PAGE_GROWTH_FACTOR = 8;
    private static final int MAX_SMALL_FRAGMENT_BYTES = 64 << 10;
    private static final int SMALL_PAGES_PER_FULL_PAGE = 8;
    private static final int MAX_NARROW_ROW_BYTES = 128 << 10;

    private final TableScans scans;
    private final MemoryReservation pageMemory;
    private final long storageId;
    private final ScanRequest.Access access;
    private final byte @Nullable [] fragment;
    private final PackedRows.RowDecoder<Object[]> decoder;
    private final long rowLimitPerRange;
    private final ArrayDeque<Cursor> idleCursors = new ArrayDeque<>();
    private final ArrayDeque<Cursor> idleWideCursors = new ArrayDeque<>();
    private final Set<Cursor> activeCursors = new LinkedHashSet<>();
    private final ArrayDeque<BufferedPage> pages = new ArrayDeque<>();
    private final PageRequestSlot request = new PageRequestSlot();

    /** How many more small pages may be requested or buffered. */
    private int freeSlotCount;

    /** Whether a page that may have a wide row is requested or buffered. */
    private boolean hasWidePage;

    private boolean isClosed;

    private record BufferedPage(byte[] packedRows, int slotCount, boolean isWide) {}

    TableRowSource(
            TableScans scans,
            Table table,
            AccessPath path,
            @Nullable ScanFragment fragment,
            PackedRows.RowDecoder<Object[]> decoder) {
        this(
                scans,
                table.storageId(),
                path.hasWholeKeys()
                        ? ScanRequest.Access.ONE_KEY
                        : path.isBackward() ? ScanRequest.Access.BACKWARD : ScanRequest.Access.FORWARD,
                fragment,
                decoder);
        int shardCount = scans.cut().shardCount();
        for (KeyRange range : new KeyRangeEvaluator(path).evaluate(scans.context())) {
            IntStream shardIds = range.partitionKey() == null
                    ? IntStream.range(0, shardCount)
                    : IntStream.of(KeyCodec.partitionOfValue(range.partitionKey(), shardCount));
            addCursors(shardIds.filter(scans.shardFilter()).toArray(), range);
        }
    }

    private void addCursors(int[] shardIds, KeyRange range) {
        boolean mayGroup = shardIds.length > 1 && fragment != null && fragment.length <= MAX_SMALL_FRAGMENT_BYTES;
        Map<Address, IntList> shardIdsByLane = new LinkedHashMap<>();
        for (int shardId : shardIds) {
            if (mayGroup && scans.cut().getCommittedPrepares(shardId).length == 0) {
                shardIdsByLane
                        .computeIfAbsent(scans.scanner().locateShard(shardId), _ -> new IntArrayList())
                        .add(shardId);
            } else {
                idleCursors.add(new Cursor(shardId, range));
            }
        }
        shardIdsByLane.forEach((lane, ids) -> idleCursors.add(
                ids.size() == 1 ? new Cursor(ids.getInt(0), range) : new GroupCursor(lane, ids.toIntArray(), range)));
    }

    /** Creates a source of the single keys that {@link #addKey} adds before the first fetch. See {@link ScanRequest#storageId}. */
    TableRowSource(TableScans scans, long storageId, PackedRows.RowDecoder<Object[]> decoder) {
        this(scans, storageId, ScanRequest.Access.ONE_KEY, null, decoder);
    }

    private TableRowSource(
            TableScans scans,
            long storageId,
            ScanRequest.Access access,
            @Nullable ScanFragment fragment,
            PackedRows.RowDecoder<Object[]> decoder) {
        this.scans = scans;
        this.pageMemory = scans.memory().pages().createReservation();
        this.storageId = storageId;
        this.access = access;
        this.fragment = fragment == null ? null : fragment.encode();
        this.decoder = decoder;
        this.rowLimitPerRange = fragment != null && fragment.reduction() instanceof ScanFragment.FirstRows first
                ? first.rowLimit()
                : Long.MAX_VALUE;
        // Each request carries the fragment, and each shard decodes its own copy.
        this.freeSlotCount = this.fragment != null && this.fragment.length > MAX_SMALL_FRAGMENT_BYTES
                ? 1
                : scans.prefetch().pageCount() * SMALL_PAGES_PER_FULL_PAGE;
    }

    void addKey(byte[] shardKey, byte[] key) {
        idleCursors.add(new Cursor(
                KeyCodec.partitionOf(shardKey, scans.cut().shardCount()),
                new KeyRange(null, key, KeyCodec.getSuccessor(key))));
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        request.setCallbacks(onPage, onError);
        deliverPage();
    }

    @Override
    public void close() {
        activeCursors.forEach(cursor -> cursor.call.cancel());
        activeCursors.clear();
        idleCursors.clear();
        idleWideCursors.clear();
        pages.clear();
        pageMemory.release();
        isClosed = true;
    }

    private void deliverPage() {
        if (!request.isWaiting()) {
            return;
        }
        BufferedPage page = pages.poll();
        freeSlotCount += page == null ? 0 : page.slotCount();
        pageMemory.shrink(page == null || page.isWide() ? 0 : page.packedRows().length);
        hasWidePage &= page == null || !page.isWide();
        if (!hasWidePage && !idleWideCursors.isEmpty()) {
            hasWidePage = true;
            idleWideCursors.removeFirst().requestWidePage();
        }
        while (!idleCursors.isEmpty()
                && freeSlotCount > 0
                && idleCursors.getFirst().tryReservePage()) {
            idleCursors.removeFirst().requestPage();
        }
        boolean isLast =
                pages.isEmpty() && activeCursors.isEmpty() && idleCursors.isEmpty() && idleWideCursors.isEmpty();
        if (page != null || isLast) {
            request.deliverPage(new RowPage(
                    page == null ? List.of() : PackedRows.decodeLazily(page.packedRows(), decoder), isLast));
        }
    }

    private int getFirstPageBytes() {
        return Math.min(ScanRequest.SMALL_PAGE_BYTES, scans.prefetch().pageBytes());
    }

    /** One key range on several shards of a lane, until their common first page. What that leaves gets a cursor per shard. */
    private final class GroupCursor extends Cursor {
        private final Address lane;
        private final int[] shardIds;
        private final KeyRange range;
        private final int slotCount;

        GroupCursor(Address lane, int[] shardIds, KeyRange range) {
            super(shardIds[0], range);
            this.lane = lane;
            this.shardIds = shardIds;
            this.range = range;
            slotCount = Math.min(shardIds.length, SMALL_PAGES_PER_FULL_PAGE);
            pageBytes = Math.min(shardIds.length * getFirstPageBytes(), ShardScanner.DEFAULT_PAGE_BYTES);
        }

        @Override
        void requestPage() {
            var group = new GroupScanRequest(scans.cut(), shardIds, startRequest(getFirstPageBytes(), slotCount));
            call = scans.scanner().fetchGroupPage(lane, group, this::onGroupPage, request::fail);
        }

        private void onGroupPage(GroupScanPage response) {
            bufferPage(response.page(), slotCount);
            int[] unreadIds = response.unreadShardIds();
            for (int i = 0; i < unreadIds.length; i++) {
                Cursor cursor = new Cursor(unreadIds[i], range);
                if (i == 0 && response.page().nextKey() != null) {
                    cursor.continueAt(response.page().nextKey());
                }
                idleCursors.add(cursor);
            }
            deliverPage();
        }
    }

    /** The unread part of one key range on one shard. */
    private class Cursor {
        private final int shardId;
        private byte[] fromKey;
        private byte[] toKey;
        int pageBytes = getFirstPageBytes();
        private long rowCount;
        private boolean isWide;
        private int maxRowBytes = MAX_NARROW_ROW_BYTES;
        Cancellable call = Cancellable.NONE;

        Cursor(int shardId, KeyRange range) {
            this.shardId = shardId;
            this.fromKey = range.start();
            this.toKey = range.end();
        }

        /** Reserves the next page. If the pool is full, a scan without any page still gets a small one. */
        boolean tryReservePage() {
            if (pageMemory.tryGrow(pageBytes)) {
                return true;
            }
            if (!activeCursors.isEmpty() || !pages.isEmpty()) {
                return false;
            }
            pageBytes = Math.min(pageBytes, MAX_NARROW_ROW_BYTES);
            pageMemory.forceGrow(pageBytes);
            return true;
        }

        void requestWidePage() {
            activeCursors.add(this);
            pageMemory.forceGrow(pageBytes);
            WideRowMemory wideRows = scans.memory().wideRows();
            if (wideRows.tryAdmitRow(maxRowBytes)) {
                requestPage();
                return;
            }
            wideRows.awaitAdmission(
                    maxRowBytes,
                    () -> {
                        if (!isClosed) {
                            requestPage();
                        }
                    },
                    request::fail);
        }

        void requestPage() {
            int slotCount = pageBytes <= ScanRequest.SMALL_PAGE_BYTES ? 1 : SMALL_PAGES_PER_FULL_PAGE;
            call = scans.scanner()
                    .fetchPage(
                            startRequest(pageBytes, slotCount),
                            page -> onPage(page, slotCount),
                            failure -> onFailure(failure, slotCount));
        }

        final ScanRequest startRequest(int maxBytes, int slotCount) {
            freeSlotCount -= slotCount;
            activeCursors.add(this);
            return new ScanRequest(scans.cut(), shardId, storageId, fromKey, toKey, maxBytes, access, fragment)
                    .withMaxRowBytes(maxRowBytes);
        }

        private void onFailure(ShardMessage.ScanFailure failure, int slotCount) {
            if (failure.refusedRowBytes() == 0 || !scans.prefetch().allowsWideRows()) {
                request.fail(failure.error());
                return;
            }
            hasWidePage &= !isWide;
            isWide = true;
            // The margin saves a round trip for each slightly wider row.
            maxRowBytes = failure.refusedRowBytes() + MAX_NARROW_ROW_BYTES;
            pageMemory.shrink(pageBytes);
            activeCursors.remove(this);
            idleWideCursors.add(this);
            freeSlotCount += slotCount;
            deliverPage();
        }

        final void bufferPage(ScanPage page, int slotCount) {
            activeCursors.remove(this);
            pageMemory.shrink(pageBytes);
            pageMemory.forceGrow(isWide ? 0 : page.packedRows().length);
            pages.add(new BufferedPage(page.packedRows(), slotCount, isWide));
            rowCount += page.rowCount();
            scans.onRowsScanned().accept(page.scannedRowCount());
        }

        final void continueAt(byte[] nextKey) {
            if (access == ScanRequest.Access.BACKWARD) {
                toKey = nextKey;
            } else {
                fromKey = nextKey;
            }
            pageBytes =
                    Math.min(PAGE_GROWTH_FACTOR * pageBytes, scans.prefetch().pageBytes());
        }

        private void onPage(ScanPage page, int slotCount) {
            bufferPage(page, slotCount);
            if (page.nextKey() != null && rowCount < rowLimitPerRange) {
                continueAt(page.nextKey());
                (isWide ? idleWideCursors : idleCursors).addFirst(this);
            }
            deliverPage();
        }
    }
}
