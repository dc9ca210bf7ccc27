package io.lockstep.cli.follow;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lockstep.cli.transfer.RetryingConnection;
import io.lockstep.sql.SqlState;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Replaces the rows of stale tables by a new snapshot of the source. One transaction commits them with the other tables' changes up to
 * that snapshot, so readers go from one state of the source to another.
 */
final class Recopier {
    private final TableCopier copier;
    private final Set<Long> staleOids = new TreeSet<>();

    Recopier(TableCopier copier) {
        this.copier = copier;
    }

    void addStaleTable(long oid) {
        staleOids.add(oid);
    }

    void addStaleTable(StaleTableException cause) {
        if (staleOids.add(cause.getOid())) {
            System.err.println(cause.getMessage() + ", so it is copied again");
        }
    }

    void recopyTables(Source source, Mirror mirror, FollowedSchema schema, Applier applier)
            throws SQLException, InterruptedException {
        Map<Long, SourceTable> currentTables = source.fetchSchema(List.of()).tables();
        // The stream gives no sign of the changes that it lacks.
        staleOids.addAll(
                Maps.filterValues(currentTables, table -> !table.isPublished()).keySet());
        staleOids.retainAll(schema.tables().keySet());
        if (staleOids.isEmpty()) {
            return;
        }
        findStaleTables(schema, currentTables);
        List<SourceTable> staleTables =
                staleOids.stream().map(schema::suspendTable).toList();
        List<SourceTable> remainingTables =
                List.copyOf(Maps.filterKeys(currentTables, staleOids::contains).values());
        for (SourceTable table : remainingTables) {
            if (table.problem() != null) {
                // The source may refuse writes to such a table while it is published.
                source.setPublished(table, false);
                throw CannotFollowException.forTables(List.of(table), table.problem() + ".");
            }
        }
        Set<Long> oids = copier.publishTables(source, remainingTables);
        try (SourceSnapshot snapshot = SourceSnapshot.create(source, /* isTemporary= */ true)) {
            List<SourceTable> copies = copier.copyTables(snapshot, oids, mirror);
            if (copies.size() < oids.size()) {
                throw new SQLException("a table was changed as its copy began", SqlState.SERIALIZATION_FAILURE);
            }
            replaceTables(mirror, schema, applier, snapshot.getLsn(), staleTables, copies);
        }
        staleOids.clear();
        mirror.dropStagingTables();
    }

    /** Finding the other stale tables only in the stream would discard the copies each time. */
    private void findStaleTables(FollowedSchema schema, Map<Long, SourceTable> currentTables) throws SQLException {
        for (SourceTable stored : schema.tables().values()) {
            SourceTable current = currentTables.get(stored.oid());
            if (current == null) {
                staleOids.add(stored.oid());
                continue;
            }
            try {
                schema.checkPartitions(stored, current);
                var _ = Migrations.planColumns(
                        stored, current.listReplicatedColumns(), current, /* isCaughtUp= */ true);
            } catch (StaleTableException e) {
                addStaleTable(e);
            }
        }
    }

    private static void replaceTables(
            Mirror mirror,
            FollowedSchema schema,
            Applier applier,
            long lsn,
            List<SourceTable> staleTables,
            List<SourceTable> copies)
            throws SQLException, InterruptedException {
        Map<Long, SourceTable> storedByOid = Maps.uniqueIndex(staleTables, SourceTable::oid);
        Map<Long, List<String>> emptyingsByOid = new HashMap<>();
        for (SourceTable copy : copies) {
            List<String> emptying = Migrations.planEmptying(requireNonNull(storedByOid.get(copy.oid())), copy)
                    .orElse(null);
            if (emptying != null && mirror.acceptsDefinitions(emptying)) {
                emptyingsByOid.put(copy.oid(), emptying);
            }
        }
        try {
            applier.extendBatchUntil(lsn);
            for (SourceTable stored : staleTables) {
                if (!emptyingsByOid.containsKey(stored.oid())) {
                    schema.dropTable(stored);
                }
            }
            List<SourceTable> replacements = new ArrayList<>();
            for (SourceTable copy : copies) {
                List<String> emptying = emptyingsByOid.get(copy.oid());
                if (emptying == null) {
                    replacements.add(copy);
                } else {
                    schema.refillTable(copy, emptying);
                }
            }
            schema.addCopiedTables(replacements);
            applier.commitBatch();
        } catch (SQLException e) {
            if (e instanceof StaleTableException || RetryingConnection.isTransient(e)) {
                throw e;
            }
            throw CannotFollowException.forTables(staleTables, "cannot be replaced by a new copy: " + e.getMessage());
        }
    }
}
