package io.lockstep.shard.leader;

import com.google.common.math.LongMath;
import io.lockstep.shard.change.RowKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts all primary keys of a leader's tables that receive many insertions into the lane's {@link KeyFilter}. Every
 * insertion looks up an absent key, which costs the store more than the rest of the statement; see
 * journal/design/shard-write-path.md.
 *
 * <p>That needs a scan of the table. The scan pauses after a number of rows proportional to the insertions so far, and
 * continues after twice as many, so a large table with few insertions costs little.
 */
final class TableKeyFilters {
    private static final int FIRST_SCAN_INSERTION_COUNT = 256;
    private static final int MAX_SCANNED_ROWS_PER_INSERTION = 64;
    private static final int MAX_BUFFERED_HASH_COUNT = 256;

    /** Bounds the states of dropped tables. */
    private static final int MAX_TABLE_COUNT = 256;

    private static final class TableState {
        long insertionCount;
        long nextScanInsertionCount = FIRST_SCAN_INSERTION_COUNT;

        /** Once it is set, the filter receives every inserted key. */
        @Nullable
        KeyScan scan;

        boolean isScanning;
    }

    /** The tables, by ascending storage id, of which {@code filter} has every key. */
    record Coverage(KeyFilter filter, int[] storageIds) {
        boolean includes(int storageId) {
            return Arrays.binarySearch(storageIds, storageId) >= 0;
        }

        boolean provesAbsent(RowKey rowKey) {
            return includes(rowKey.keySpace()) && !filter.mightContain(rowKey.getHash());
        }
    }

    private final int shardId;
    private final LeaderServices services;
    private final Supplier<RowSnapshot> freezer;
    private final Int2ObjectMap<TableState> incompleteTables = new Int2ObjectOpenHashMap<>();
    private final IntArrayList insertedHashes;
    private Coverage coverage;

    TableKeyFilters(int shardId, LeaderServices services, Supplier<RowSnapshot> freezer) {
        this.shardId = shardId;
        this.services = services;
        this.freezer = freezer;
        this.insertedHashes = services.rowScratch.keyHashes();
        this.coverage = new Coverage(services.keyFilter, new int[0]);
    }

    Coverage coverage() {
        return coverage;
    }

    /** Records a row that the rows returned by the freezer now include. {@link #flushInsertions} must follow before the next look-up. */
    void onInserted(RowKey rowKey) {
        if (insertedHashes.size() == MAX_BUFFERED_HASH_COUNT) {
            flushInsertions();
        }
        int storageId = rowKey.keySpace();
        if (coverage.includes(storageId)) {
            insertedHashes.add(rowKey.getHash());
            return;
        }
        TableState table = incompleteTables.computeIfAbsent(storageId, _ -> new TableState());
        if (table.scan != null) {
            insertedHashes.add(rowKey.getHash());
        }
        if (++table.insertionCount >= table.nextScanInsertionCount && !table.isScanning) {
            continueScan(storageId, table);
        }
    }

    void flushInsertions() {
        coverage.filter().drainFrom(insertedHashes);
    }

    void onCatalogChanged() {
        if (incompleteTables.size() + coverage.storageIds().length > MAX_TABLE_COUNT) {
            restart();
        }
    }

    void onTick() {
        services.replaceKeyFilterIfFull();
        if (!coverage.filter().equals(services.keyFilter)) {
            restart();
        }
    }

    private void restart() {
        incompleteTables.clear();
        coverage = new Coverage(services.keyFilter, new int[0]);
    }

    private void continueScan(int storageId, TableState table) {
        KeyScan scan =
                Objects.requireNonNullElseGet(table.scan, () -> new KeyScan(shardId, storageId, coverage.filter()));
        table.scan = scan;
        table.isScanning = true;
        // If the tables do not fit, their scans fill one filter after another.
        long maxKeyCount = table.insertionCount
                * Math.ceilDiv(MAX_SCANNED_ROWS_PER_INSERTION, LongMath.saturatedPow(4, services.fullFilterCount));
        RowSnapshot frozen = freezer.get();
        services.store
                .filterReads()
                .submitLong(
                        () -> {
                            try (frozen) {
                                return scan.continueScan(frozen, maxKeyCount);
                            }
                        },
                        isComplete -> {
                            table.isScanning = false;
                            table.nextScanInsertionCount *= 2;
                            if (isComplete && incompleteTables.remove(storageId, table)) {
                                coverage = new Coverage(
                                        coverage.filter(),
                                        IntStream.concat(Arrays.stream(coverage.storageIds()), IntStream.of(storageId))
                                                .sorted()
                                                .toArray());
                            }
                        });
    }
}
