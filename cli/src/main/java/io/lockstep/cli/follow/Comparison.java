package io.lockstep.cli.follow;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Compares the tables while the source takes writes and the follower runs. It reads the source at a snapshot, and the cluster at a
 * later cut. A temporary slot supplies the changes between the two, so every row is compared.
 */
final class Comparison {
    private static final int BUCKET_COUNT = 1 << 16;
    private static final int MAX_LISTED_KEY_COUNT = 20;

    /** A table's changes after the snapshot, and whether they begin with a TRUNCATE. */
    private record Overlay(TableChanges changes, boolean isTruncated) {
        boolean hasChanged(List<String> key) {
            return changes.rowsByKey().containsKey(key) || changes.deletedKeys().contains(key);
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
    private List<List<String>> findDifferingKeys(Connection reader, Overlay overlay) throws SQLException {
        SourceTable table = overlay.changes.table();
        Map<List<String>, Row> unseenRows = new HashMap<>(overlay.changes.rowsByKey());
        Set<List<String>> differingKeys = new LinkedHashSet<>();
        long[] sums = new long[BUCKET_COUNT];
        scanSource(reader, overlay, (key, row) -> sums[getBucket(key)] += hashRow(table, row));
        scanTable(mirror.connection(), table, (key, row) -> {
            rowCount++;
            Row expected = unseenRows.remove(key);
            if (!overlay.hasChanged(key)) {
                sums[getBucket(key)] -= hashRow(table, row);
            } else if (expected == null || hashRow(table, expected.completeFrom(row)) != hashRow(table, row)) {
                differingKeys.add(key);
            }
        });
        differingKeys.addAll(unseenRows.keySet());
        Set<Integer> buckets = IntStream.range(0, BUCKET_COUNT)
                .filter(bucket -> sums[bucket] != 0)
                .limit(MAX_LISTED_KEY_COUNT)
                .boxed()
                .collect(Collectors.toSet());
        if (!buckets.isEmpty()) {
            Map<List<String>, Long> hashesByKey = new HashMap<>();
            BiConsumer<List<String>, Row> toggleRow = (key, row) -> {
                if (buckets.contains(getBucket(key)) && !overlay.hasChanged(key)) {
                    hashesByKey.merge(key, hashRow(table, row), (first, second) -> first.equals(second) ? null : first);
                }
            };
            scanSource(reader, overlay, toggleRow);
            scanTable(mirror.connection(), table, toggleRow);
            differingKeys.addAll(hashesByKey.keySet());
        }
        return differingKeys.stream().limit(MAX_LISTED_KEY_COUNT).toList();
    }

    private static void scanSource(Connection reader, Overlay overlay, BiConsumer<List<String>, Row> consumer)
            throws SQLException {
        if (!overlay.isTruncated) {
            scanTable(reader, overlay.changes.table(), (key, row) -> {
                if (!overlay.hasChanged(key)) {
                    consumer.accept(key, row);
                }
            });
        }
    }

    private static void scanTable(Connection connection, SourceTable table, BiConsumer<List<String>, Row> consumer)
            throws SQLException {
        int[] keyIndexes = table.listKeyIndexes();
        Sql.scanTable(connection, table, "true", row -> consumer.accept(row.selectKey(keyIndexes), row));
    }

    private static int getBucket(List<String> key) {
        return Math.floorMod(key.hashCode(), BUCKET_COUNT);
    }

    private static long hashRow(SourceTable table, Row row) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (int i = 0; i < row.values().length; i++) {
            String value = row.values()[i];
            if (value == null) {
                hasher.putInt(-1);
                continue;
            }
            // The two servers print a few floating-point values with different digits.
            switch (table.columns().get(i).castType()) {
                case "double precision" -> hasher.putInt(0).putDouble(Double.parseDouble(value));
                case "real" -> hasher.putInt(0).putFloat(Float.parseFloat(value));
                default -> hasher.putInt(value.length()).putUnencodedChars(value);
            }
        }
        return hasher.hash().asLong();
    }
}
