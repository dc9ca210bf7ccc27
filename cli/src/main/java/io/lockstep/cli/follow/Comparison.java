package io.lockstep.cli.follow;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the tables while the source takes writes and the follower runs. It reads the source at a snapshot, and the cluster at a
 * later cut. A temporary slot supplies the changes between the two, so every row is compared.
 */
final class Comparison {
    private static final int BUCKET_COUNT = 1 << 16;
    private static final int MAX_LISTED_KEY_COUNT = 20;

    /** A table's changes after the snapshot, and whether they begin with a TRUNCATE. */
    private record Overlay(TableChanges changes, boolean isTruncated) {
        boolean hasChanged(List<@Nullable String> key) {
            return changes.rowsByKey().containsKey(key) || changes.deletedKeys().contains(key);
        }
    }

    /** {@code key} has all values of a table without a primary key. */
    private record RowHash(List<@Nullable String> key, long hash) {
        int getBucket() {
            return Math.floorMod(key.hashCode(), BUCKET_COUNT);
        }
    }

    private final Source source;
    private final Mirror mirror;
    private final Map<Long, Overlay> overlaysByOid = new TreeMap<>();
    private long rowCount;

    Comparison(Source source, Mirror mirror) {
        this.source = source;
        this.mirror = mirror;
    }

    /** Prints the differences, and returns whether there are none. */
    boolean compareTables() throws SQLException, InterruptedException {
        Mirror.Progress progress = mirror.requireProgress();
        try (SourceSnapshot snapshot = SourceSnapshot.create(source, /* isTemporary= */ true);
                Connection reader = snapshot.openReader()) {
            mirror.awaitLsn(snapshot.getLsn());
            mirror.connection().setAutoCommit(false);
            mirror.execute("SET TRANSACTION READ ONLY");
            long lsn = mirror.requireProgress().appliedLsn();
            mirror.fetchDefinitions()
                    .forEach((oid, table) -> overlaysByOid.put(oid, new Overlay(new TableChanges(table), false)));
            readChanges(snapshot, lsn);
            List<String> differences = new ArrayList<>();
            for (SourceTable table : source.fetchTables(reader, 0)) {
                Overlay overlay = overlaysByOid.get(table.oid());
                if (overlay != null) {
                    checkColumns(overlay.changes.table(), table.listReplicatedColumns());
                    findDifferingKeys(reader, overlay)
                            .forEach(key -> differences.add(table.formatName() + " differs in the row " + key));
                } else if (!table.matchesAny(progress.excludedNames())) {
                    differences.add(table.formatName() + " is not followed");
                }
            }
            differences.forEach(System.out::println);
            System.out.printf(
                    "%s: compared %d rows of %d tables at LSN %s%n",
                    differences.isEmpty() ? "equal" : "different", rowCount, overlaysByOid.size(), Sql.formatLsn(lsn));
            return differences.isEmpty();
        }
    }

    private void readChanges(SourceSnapshot snapshot, long endLsn) throws SQLException, InterruptedException {
        source.writeMarker();
        try (ReplicationStream stream = new ReplicationStream(
                snapshot.replicationConnection(),
                snapshot.slot().getSlotName(),
                source.slotName(),
                snapshot.getLsn())) {
            while (true) {
                PgOutput.Message message = stream.peekMessage(Duration.ofSeconds(1));
                if (message == null) {
                    continue;
                }
                if ((message instanceof PgOutput.Begin begin && begin.commitLsn() >= endLsn)
                        || (message instanceof PgOutput.Progress progress && progress.lsn() >= endLsn)) {
                    return;
                }
                stream.removeMessage();
                addMessage(message);
            }
        }
    }

    private void addMessage(PgOutput.Message message) throws CannotFollowException {
        switch (message) {
            case PgOutput.Relation relation
            when overlaysByOid.containsKey(relation.oid()) ->
                checkColumns(getChanges(relation.oid()).table(), relation.columns());
            case PgOutput.Change change
            when overlaysByOid.containsKey(change.oid()) ->
                getChanges(change.oid()).addChange(change.oldRow(), change.newRow());
            case PgOutput.Truncate truncate ->
                truncate.oids()
                        .forEach(oid -> overlaysByOid.computeIfPresent(
                                oid, (_, old) -> new Overlay(new TableChanges(old.changes.table()), true)));
            default -> {}
        }
    }

    private TableChanges getChanges(long oid) {
        return requireNonNull(overlaysByOid.get(oid)).changes;
    }

    private static void checkColumns(SourceTable table, List<PgOutput.Column> columns) throws CannotFollowException {
        if (!table.listReplicatedColumns().equals(columns)) {
            throw new CannotFollowException(
                    "the columns of " + table.formatName() + " have just changed; compare again");
        }
    }

    /** Sums the hashes of the rows in buckets, and reads both tables again only to name the rows in differing buckets. */
    private List<List<@Nullable String>> findDifferingKeys(Connection reader, Overlay overlay) throws SQLException {
        long[] sums = new long[BUCKET_COUNT];
        rowCount += scanBothSides(reader, overlay, (row, count) -> sums[row.getBucket()] += count * row.hash);
        Set<Integer> buckets = IntStream.range(0, BUCKET_COUNT)
                .filter(bucket -> sums[bucket] != 0)
                .limit(MAX_LISTED_KEY_COUNT)
                .boxed()
                .collect(Collectors.toSet());
        Map<RowHash, Integer> counts = new LinkedHashMap<>();
        if (!buckets.isEmpty()) {
            scanBothSides(reader, overlay, (row, count) -> {
                if (buckets.contains(row.getBucket())) {
                    counts.merge(row, count, Integer::sum);
                    counts.remove(row, 0);
                }
            });
        }
        return counts.keySet().stream()
                .map(RowHash::key)
                .distinct()
                .limit(MAX_LISTED_KEY_COUNT)
                .toList();
    }

    /** Passes each expected row to {@code consumer} with its count, and each row of the cluster with -1. Returns the number of the latter. */
    private long scanBothSides(Connection reader, Overlay overlay, ObjIntConsumer<RowHash> consumer)
            throws SQLException {
        SourceTable table = overlay.changes.table();
        int[] keyIndexes = table.listKeyIndexes();
        Function<Row, List<@Nullable String>> keySelector =
                row -> table.hasKey() ? new ArrayList<>(row.selectKey(keyIndexes)) : row.normalizeValues(table);
        Function<Row, RowHash> hasher = row -> new RowHash(keySelector.apply(row), hashRow(table, row));
        String query = "SELECT " + table.formatColumns() + " FROM " + table.formatName();
        if (!overlay.isTruncated) {
            Sql.scanRows(reader, query, row -> {
                RowHash rowHash = hasher.apply(row);
                if (!overlay.hasChanged(rowHash.key)) {
                    consumer.accept(rowHash, 1);
                }
            });
        }
        Map<List<String>, Row> changedRows = new HashMap<>(overlay.changes.rowsByKey());
        AtomicLong clusterRowCount = new AtomicLong();
        Sql.scanRows(mirror.connection(), query, row -> {
            RowHash rowHash = hasher.apply(row);
            consumer.accept(rowHash, -1);
            changedRows.computeIfPresent(row.selectKey(keyIndexes), (_, changed) -> changed.completeFrom(row));
            clusterRowCount.incrementAndGet();
        });
        changedRows.values().forEach(row -> consumer.accept(hasher.apply(row), 1));
        overlay.changes
                .countChangesByRow()
                .forEach((values, count) -> consumer.accept(hasher.apply(Row.createFrom(values)), count));
        return clusterRowCount.get();
    }

    private static long hashRow(SourceTable table, Row row) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (String value : row.normalizeValues(table)) {
            hasher.putInt(value == null ? -1 : value.length()).putUnencodedChars(Strings.nullToEmpty(value));
        }
        return hasher.hash().asLong();
    }
}
