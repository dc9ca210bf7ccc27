package io.lockstep.shard.leader;

import io.lockstep.shard.execution.RowReader;
import io.lockstep.shard.state.StorageKeys;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's filters over all primary keys of the tables that receive many insertions. Every insertion looks up an
 * absent key, which costs the store more than the rest of the statement; see journal/shard-write-path.md.
 *
 * <p>Building a filter scans the table. The scan gives up after a number of rows proportional to the insertions so far,
 * and is repeated after twice as many, so a large table with few insertions costs little.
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
    }

    private final int shardId;
    private final LeaderServices services;
    private final Supplier<LeaderRows.Frozen> freezer;
    private final Long2ObjectMap<TableState> tables = new Long2ObjectOpenHashMap<>();
    private Complete complete = new Complete(new Long2ObjectOpenHashMap<>());

    /** The filters that hold every key of their table, by storage id. The map is never modified. */
    record Complete(Long2ObjectMap<KeyFilter> filters) {
        boolean provesAbsent(ByteKey rowKey) {
            KeyFilter filter = filters.get(StorageKeys.getStorageId(rowKey.bytes()));
            return filter != null && !filter.mightContain(rowKey.hashCode());
        }
    }

    TableKeyFilters(int shardId, LeaderServices services, Supplier<LeaderRows.Frozen> freezer) {
        this.shardId = shardId;
        this.services = services;
        this.freezer = freezer;
    }

    Complete getComplete() {
        return complete;
    }

    /** Records a row that the rows returned by the freezer now include. */
    void onInserted(ByteKey rowKey) {
        long storageId = StorageKeys.getStorageId(rowKey.bytes());
        TableState table = tables.computeIfAbsent(storageId, _ -> new TableState());
        table.insertionCount++;
        if (table.filter != null) {
            long previousBytes = table.filter.sizeBytes();
            table.filter.add(rowKey.hashCode());
            if (table.filter.sizeBytes() > previousBytes && computeFreeBytes() < 0) {
                discardFilter(storageId, table);
            }
        } else if (table.insertionCount >= table.nextBuildInsertionCount) {
            buildFilter(storageId, table);
        }
    }

    /** Discards all filters, which frees those of dropped tables. */
    void clear() {
        tables.forEach(this::discardFilter);
        tables.clear();
    }

    private void buildFilter(long storageId, TableState table) {
        long maxRowCount = Math.min(
                table.insertionCount * SCANNED_ROWS_PER_INSERTION, computeFreeBytes() / KeyFilter.BYTES_PER_KEY);
        KeyFilter filter = new KeyFilter(0);
        table.filter = filter;
        LeaderRows.Frozen frozen = freezer.get();
        services.store
                .scanReads()
                .submit(
                        () -> {
                            try (frozen) {
                                return scanKeys(frozen, storageId, maxRowCount);
                            }
                        },
                        scanned -> {
                            if (scanned.isEmpty() || !filter.equals(table.filter)) {
                                discardFilter(storageId, table);
                                return;
                            }
                            filter.addAll(scanned.orElseThrow());
                            replaceComplete(filters -> filters.put(storageId, filter));
                        });
    }

    private Optional<KeyFilter> scanKeys(RowReader rows, long storageId, long maxRowCount) {
        IntArrayList hashes = new IntArrayList();
        byte[] prefix = StorageKeys.forRow(shardId, storageId, new byte[0]);
        rows.scan(
                prefix,
                KeyCodec.prefixEnd(prefix),
                false,
                (key, _) -> hashes.add(new ByteKey(key).hashCode()) && hashes.size() < maxRowCount);
        if (hashes.size() >= maxRowCount) {
            return Optional.empty();
        }
        KeyFilter filter = new KeyFilter(hashes.size());
        hashes.intStream().forEach(filter::add);
        return Optional.of(filter);
    }

    private void discardFilter(long storageId, TableState table) {
        table.filter = null;
        table.nextBuildInsertionCount = 2 * table.insertionCount;
        replaceComplete(filters -> filters.remove(storageId));
    }

    private void replaceComplete(Consumer<Long2ObjectMap<KeyFilter>> modification) {
        Long2ObjectMap<KeyFilter> filters = new Long2ObjectOpenHashMap<>(complete.filters());
        modification.accept(filters);
        complete = new Complete(filters);
    }

    private long computeFreeBytes() {
        return services.getCacheBytesPerLeader()
                - tables.values().stream()
                        .mapToLong(table -> table.filter == null ? 0 : table.filter.sizeBytes())
                        .sum();
    }
}
