package io.lockstep.shard.leader;

import io.lockstep.shard.change.RowKey;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's filters over all primary keys of the tables that receive many insertions. Every insertion looks up an
 * absent key, which costs the store more than the rest of the statement; see journal/shard-write-path.md.
 *
 * <p>Building a filter scans the table. The scan pauses after a number of rows proportional to the insertions so far,
 * and continues after twice as many, so a large table with few insertions costs little.
 */
final class TableKeyFilters {
    private static final int FIRST_BUILD_INSERTION_COUNT = 256;
    private static final int SCANNED_ROWS_PER_INSERTION = 64;

    private static final class TableState {
        long insertionCount;
        long nextBuildInsertionCount = FIRST_BUILD_INSERTION_COUNT;
        /** Receives every key inserted since its build started. */
        @Nullable
        KeyFilter filter;

        /** The incomplete scan for {@link #filter}, unless it is running. */
        @Nullable
        KeyScan pausedScan;

        long getSizeBytes() {
            return (filter == null ? 0 : filter.sizeBytes()) + (pausedScan == null ? 0 : pausedScan.getSizeBytes());
        }
    }

    private final int shardId;
    private final LeaderServices services;
    private final Supplier<FrozenRows> freezer;
    private final Long2ObjectMap<TableState> tables = new Long2ObjectOpenHashMap<>();
    private Complete complete = new Complete(new Long2ObjectOpenHashMap<>());

    /** The filters that hold every key of their table, by storage id. The map is never modified. */
    record Complete(Long2ObjectMap<KeyFilter> filters) {
        boolean provesAbsent(RowKey rowKey) {
            KeyFilter filter = filters.get(rowKey.keySpace());
            return filter != null && !filter.mightContain(rowKey.getHash());
        }
    }

    TableKeyFilters(int shardId, LeaderServices services, Supplier<FrozenRows> freezer) {
        this.shardId = shardId;
        this.services = services;
        this.freezer = freezer;
    }

    Complete getComplete() {
        return complete;
    }

    /** Records a row that the rows returned by the freezer now include. */
    void onInserted(RowKey rowKey) {
        long storageId = rowKey.keySpace();
        TableState table = tables.computeIfAbsent(storageId, _ -> new TableState());
        table.insertionCount++;
        if (table.filter != null) {
            long previousBytes = table.filter.sizeBytes();
            table.filter.add(rowKey.getHash());
            if (table.filter.sizeBytes() > previousBytes && computeFreeBytes() < 0) {
                discardFilter(storageId, table);
            }
        }
        if (table.insertionCount >= table.nextBuildInsertionCount
                && (table.filter == null || table.pausedScan != null)) {
            buildFilter(storageId, table);
        }
    }

    /** Discards all filters, which frees those of dropped tables. */
    void clear() {
        tables.forEach(this::discardFilter);
        tables.clear();
    }

    private void buildFilter(long storageId, TableState table) {
        KeyScan scan = Objects.requireNonNullElseGet(table.pausedScan, () -> new KeyScan(shardId, storageId));
        table.pausedScan = null;
        long maxRowCount = Math.min(
                table.insertionCount * SCANNED_ROWS_PER_INSERTION, computeFreeBytes() / KeyFilter.BYTES_PER_KEY);
        KeyFilter filter = Objects.requireNonNullElseGet(table.filter, () -> new KeyFilter(0));
        table.filter = filter;
        FrozenRows frozen = freezer.get();
        services.store
                .filterReads()
                .submitLong(
                        () -> {
                            try (frozen) {
                                return scan.continueScan(frozen, maxRowCount);
                            }
                        },
                        scanned -> {
                            if (!filter.equals(table.filter)) {
                                return;
                            }
                            if (scanned.isEmpty()) {
                                pauseScan(storageId, table, scan);
                            } else {
                                filter.addAll(scanned.orElseThrow());
                                replaceComplete(filters -> filters.put(storageId, filter));
                            }
                        });
    }

    private void pauseScan(long storageId, TableState table, KeyScan scan) {
        table.pausedScan = scan;
        table.nextBuildInsertionCount *= 2;
        if (computeFreeBytes() < 0) {
            discardFilter(storageId, table);
        }
    }

    private void discardFilter(long storageId, TableState table) {
        table.filter = null;
        table.pausedScan = null;
        table.nextBuildInsertionCount = 2 * table.insertionCount;
        replaceComplete(filters -> filters.remove(storageId));
    }

    private void replaceComplete(Consumer<Long2ObjectMap<KeyFilter>> modification) {
        Long2ObjectMap<KeyFilter> filters = new Long2ObjectOpenHashMap<>(complete.filters());
        modification.accept(filters);
        complete = new Complete(filters);
    }

    private long computeFreeBytes() {
        return services.getFilterBytesPerLeader()
                - tables.values().stream().mapToLong(TableState::getSizeBytes).sum();
    }
}
