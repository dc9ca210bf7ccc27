package io.lockstep.cli.follow;

import static java.util.Objects.requireNonNull;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The definitions of the followed tables. Each change goes into the open transaction of the {@link #writer}. */
final class FollowedSchema {
    static final String NEW_PARTITION_REASON = "has a new partition that may have had rows before it was attached";

    private final Source source;
    private final Mirror mirror;
    private final ChangeWriter writer;
    private final Map<Long, SourceTable> tables;

    FollowedSchema(Source source, Mirror mirror) throws SQLException {
        this.source = source;
        this.mirror = mirror;
        writer = new ChangeWriter(mirror.connection(), SourceTable::formatName);
        tables = mirror.fetchDefinitions();
    }

    ChangeWriter writer() {
        return writer;
    }

    /** Returns the definitions by their OID in the source. */
    Map<Long, SourceTable> tables() {
        return Collections.unmodifiableMap(tables);
    }

    /** Stops following the tables that are excluded, or that an operator has released or dropped. */
    void forgetReleasedTables(List<String> excludedNames) throws SQLException {
        Catalog catalog = mirror.fetchCatalog();
        for (SourceTable table : List.copyOf(tables.values())) {
            Table existing = Mirror.findTable(catalog, table);
            if (existing != null && table.matchesAny(excludedNames)) {
                writer.execute("ALTER TABLE " + table.formatName() + " SET (followed = false)");
            }
            if (existing == null || !existing.isFollowed() || table.matchesAny(excludedNames)) {
                removeDefinition(table);
            }
        }
    }

    /** Gives complete copies their names. */
    void addCopiedTables(List<SourceTable> copies) throws SQLException {
        for (SourceTable table : copies) {
            executeAll(Migrations.planRenameFromStaging(table));
            writer.execute("ALTER TABLE " + table.formatName() + " SET (followed = true)");
        }
        for (SourceTable table : copies) {
            storeDefinition(table);
        }
    }

    /** Hides a table from the stream until it gets a new copy, and returns its definition. */
    SourceTable suspendTable(long oid) {
        return requireNonNull(tables.remove(oid));
    }

    void dropTable(SourceTable stored) throws SQLException {
        writer.execute("DROP TABLE " + stored.formatName());
        removeDefinition(stored);
    }

    /** Moves the rows of the complete {@code copy} into its table, which {@code emptying} prepares. Views, indexes and grants remain. */
    void refillTable(SourceTable copy, List<String> emptying) throws SQLException {
        executeAll(emptying);
        writer.execute("INSERT INTO %1$s (%2$s) SELECT %2$s FROM %3$s"
                .formatted(copy.formatName(), copy.formatColumns(), copy.formatStagingName()));
        storeDefinition(copy);
    }

    /** The stream has no sign of a rewrite or of a change of partitions, so each batch needs this before its commit. */
    void checkUnreplicatedChanges() throws SQLException {
        for (SourceTable current : source.fetchRewrittenTables(tables.values())) {
            Migrations.checkRowsUnchanged(requireNonNull(tables.get(current.oid())), current);
        }
        adoptNewPartitions();
    }

    void adoptNewPartitions() throws SQLException {
        List<SourceTable> partitioned =
                tables.values().stream().filter(SourceTable::isPartitioned).toList();
        if (partitioned.isEmpty()) {
            return;
        }
        for (SourceTable current : source.refreshPartitions(partitioned)) {
            SourceTable stored = requireNonNull(tables.get(current.oid()));
            if (!current.equals(stored)) {
                checkPartitions(stored, current);
                storeDefinition(current);
            }
        }
    }

    void checkPartitions(SourceTable stored, SourceTable current) throws SQLException {
        Map<Long, String> versionsByOid = current.partitions().stream()
                .collect(Collectors.toMap(SourceTable.Partition::oid, SourceTable.Partition::version));
        for (SourceTable.Partition partition : stored.partitions()) {
            if (!partition.version().equals(versionsByOid.remove(partition.oid()))) {
                throw new StaleTableException(
                        stored, "had its partition " + partition.name() + " dropped, detached, truncated or rewritten");
            }
        }
        if (!source.areFullyReplicated(versionsByOid.keySet())) {
            throw new StaleTableException(stored, NEW_PARTITION_REASON);
        }
    }

    void adoptEnums(List<Source.EnumType> enums) throws SQLException {
        executeAll(Migrations.planEnums(mirror.fetchCatalog(), enums));
    }

    /** Gives a table the columns that the stream has announced. */
    void adoptColumns(PgOutput.Relation relation) throws SQLException {
        long oid = relation.oid();
        SourceTable stored = requireNonNull(tables.get(oid));
        if (!stored.hasKey() && !relation.hasFullIdentity()) {
            throw new StaleTableException(stored, "was changed without REPLICA IDENTITY FULL");
        }
        // The source may have dropped the table since.
        SourceTable current = source.fetchTables(source.connection(), oid).stream()
                .findFirst()
                .orElse(stored);
        Migrations.Migration migration =
                Migrations.planColumns(stored, relation.columns(), current, /* isCaughtUp= */ false);
        if (!migration.result().equals(stored)) {
            adoptEnums(source.fetchEnums());
            executeAll(migration.statements());
            storeDefinition(migration.result());
        }
    }

    boolean differsFrom(Source.Schema current) {
        return !current.tables().entrySet().containsAll(tables.entrySet());
    }

    /** Adopts all changes of the followed tables. The stream must be at a position at which the source had the schema {@code current}. */
    void adoptTables(Source.Schema current) throws SQLException {
        List<SourceTable> changed = new ArrayList<>();
        List<SourceTable> renamed = new ArrayList<>();
        for (SourceTable stored : List.copyOf(tables.values())) {
            SourceTable table = current.tables().get(stored.oid());
            if (table == null) {
                dropTable(stored);
            } else if (!table.equals(stored)) {
                changed.add(table);
                executeAll(Migrations.planColumns(stored, table.listReplicatedColumns(), table, /* isCaughtUp= */ true)
                        .statements());
                if (!table.name().equals(stored.name()) || !table.keyName().equals(stored.keyName())) {
                    // Two steps let tables exchange their names.
                    executeAll(Migrations.planRenameToStaging(stored));
                    renamed.add(table);
                }
            }
        }
        for (SourceTable table : renamed) {
            executeAll(Migrations.planRenameFromStaging(table));
        }
        for (SourceTable table : changed) {
            storeDefinition(table);
        }
    }

    private void executeAll(List<String> statements) throws SQLException {
        for (String statement : statements) {
            writer.execute(statement);
        }
    }

    private void storeDefinition(SourceTable table) throws SQLException {
        writer.execute(
                "INSERT INTO " + Mirror.DEFINITIONS_TABLE
                        + " VALUES (?, ?) ON CONFLICT (oid) DO UPDATE SET definition = excluded.definition",
                table.oid(),
                table.toJson());
        tables.put(table.oid(), table);
    }

    private void removeDefinition(SourceTable table) throws SQLException {
        writer.execute("DELETE FROM " + Mirror.DEFINITIONS_TABLE + " WHERE oid = ?", table.oid());
        tables.remove(table.oid());
    }
}
