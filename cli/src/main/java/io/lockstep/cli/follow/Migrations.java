package io.lockstep.cli.follow;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.lockstep.cli.transfer.Database;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Declaration;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.type.EnumReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Derives the statements that bring the cluster's definitions to those of the source. */
final class Migrations {
    /** {@code statements} turn a table into {@code result}. */
    record Migration(List<String> statements, SourceTable result) {}

    private Migrations() {}

    /** Constraints and defaults wait for the cutover: the source enforces them, and the net effect of its changes has no order. */
    static List<String> planCreation(SourceTable table, long snapshotLsn) {
        List<String> elements =
                new ArrayList<>(Lists.transform(table.columns(), column -> column.formatName() + " " + column.type()));
        if (table.hasKey()) {
            elements.add("PRIMARY KEY (" + table.formatKeyColumns() + ")");
        }
        List<String> statements = Lists.newArrayList(
                formatSchemaCreation(table.schema()),
                "CREATE TABLE " + table.formatStagingName() + " (" + String.join(", ", elements) + ")");
        table.findLookupColumn()
                .ifPresent(column -> statements.add("CREATE INDEX %s%d_%x ON %s (%s)"
                        .formatted(
                                SourceTable.LOOKUP_INDEX_PREFIX,
                                table.oid(),
                                snapshotLsn,
                                table.formatStagingName(),
                                column.formatName())));
        return statements;
    }

    static List<String> planRenameToStaging(SourceTable table) {
        String stagingName = SourceTable.STAGING_PREFIX + table.oid();
        return planRename(table, table.name(), stagingName, table.keyName(), stagingName + "_pkey");
    }

    static List<String> planRenameFromStaging(SourceTable table) {
        String stagingName = SourceTable.STAGING_PREFIX + table.oid();
        return planRename(table, stagingName, table.name(), stagingName + "_pkey", table.keyName());
    }

    private static List<String> planRename(
            SourceTable table, String oldName, String newName, String oldKeyName, String newKeyName) {
        List<String> statements = Lists.newArrayList(
                "ALTER TABLE " + table.formatSibling(oldName) + " RENAME TO " + Database.quoteIdentifier(newName));
        if (table.hasKey()) {
            statements.add("ALTER INDEX " + table.formatSibling(oldKeyName) + " RENAME TO "
                    + Database.quoteIdentifier(newKeyName));
        }
        return statements;
    }

    /** Plans to empty {@code stored} and give it the columns of {@code copy}, or returns nothing if their names or keys differ. */
    static Optional<List<String>> planEmptying(SourceTable stored, SourceTable copy) {
        if (!stored.formatName().equals(copy.formatName())
                || !stored.keyName().equals(copy.keyName())
                || !stored.keyColumnNumbers().equals(copy.keyColumnNumbers())) {
            return Optional.empty();
        }
        List<String> actions = new ArrayList<>();
        for (SourceTable.Column column : copy.columns()) {
            stored.findColumn(column.number())
                    .ifPresentOrElse(
                            old -> actions.addAll(planColumnChange(old, column)),
                            () -> actions.add("ADD COLUMN " + column.formatName() + " " + column.type()));
        }
        List<String> statements = Lists.newArrayList("TRUNCATE " + stored.formatName());
        statements.addAll(formatAlterations(stored, copy, actions));
        return Optional.of(statements);
    }

    static List<String> planEnums(Catalog catalog, List<Source.EnumType> enums) throws CannotFollowException {
        List<String> statements = new ArrayList<>();
        for (Source.EnumType type : enums) {
            String name = Database.quoteIdentifier(type.schema()) + "." + Database.quoteIdentifier(type.name());
            List<String> labels = Lists.transform(type.labels(), Sql::quoteLiteral);
            if (!(catalog.findObject(Namespace.toStoredName(type.schema(), type.name()))
                    instanceof Declaration.EnumType existing)) {
                statements.add(formatSchemaCreation(type.schema()));
                statements.add("CREATE TYPE " + name + " AS ENUM (" + String.join(", ", labels) + ")");
                continue;
            }
            List<String> known =
                    type.labels().stream().filter(existing::hasLabel).toList();
            if (known.size() < existing.values().size()
                    || !Comparators.isInOrder(
                            known,
                            Comparator.comparingInt(label -> EnumReference.findLabel(existing.values(), label)))) {
                throw new CannotFollowException(
                        "a label of enum " + name + " was renamed or removed in the source; in Lockstep, set "
                                + "followed = false on the tables that use it, drop them and the enum, and start the command again");
            }
            for (int i = 0; i < labels.size(); i++) {
                if (!existing.hasLabel(type.labels().get(i))) {
                    String position = i > 0
                            ? " AFTER " + labels.get(i - 1)
                            : known.isEmpty() ? "" : " BEFORE " + Sql.quoteLiteral(known.getFirst());
                    statements.add("ALTER TYPE " + name + " ADD VALUE " + labels.get(i) + position);
                }
            }
        }
        return statements;
    }

    /**
     * Plans the change from the {@code stored} columns to the {@code replicated} ones. The stream names them as of its own position,
     * without their identity. That comes from the source's {@code current} definition, which may be newer unless {@code isCaughtUp}.
     */
    static Migration planColumns(
            SourceTable stored, List<PgOutput.Column> replicated, SourceTable current, boolean isCaughtUp)
            throws StaleTableException {
        checkRowsUnchanged(stored, current);
        List<String> actions = new ArrayList<>();
        List<SourceTable.Column> columns = new ArrayList<>();
        for (PgOutput.Column column : replicated) {
            SourceTable.Column old = stored.findColumn(column.name()).orElse(null);
            SourceTable.Column latest = current.findColumn(column.name()).orElse(null);
            if (old != null
                    && column.equals(old.toReplicatedColumn())
                    && (latest == null || latest.number() == old.number())) {
                columns.add(old);
            } else if (latest != null
                    && column.equals(latest.toReplicatedColumn())
                    && (old == null || old.number() == latest.number() || isCaughtUp)) {
                columns.add(latest);
                actions.addAll(planColumn(stored, latest, current));
            } else {
                throw new StaleTableException(
                        stored,
                        "had its column \"" + column.name()
                                + "\" replaced or changed twice before the follower saw the first change");
            }
        }
        if (!Comparators.isInStrictOrder(columns, Comparator.comparingInt(SourceTable.Column::number))) {
            throw new StaleTableException(stored, "had columns exchange their names before the follower saw that");
        }
        SourceTable result = stored.withColumns(columns);
        return new Migration(formatAlterations(stored, result, actions), result);
    }

    /** Returns the statements that drop the columns which {@code result} lacks, and then run {@code actions}. */
    private static List<String> formatAlterations(SourceTable stored, SourceTable result, List<String> actions) {
        return Stream.concat(
                        stored.columns().stream()
                                .filter(column ->
                                        result.findColumn(column.number()).isEmpty())
                                .map(column -> "DROP COLUMN " + column.formatName()),
                        actions.stream())
                .map(action -> "ALTER TABLE " + stored.formatName() + " " + action)
                .toList();
    }

    private static List<String> planColumnChange(SourceTable.Column old, SourceTable.Column column) {
        List<String> actions = new ArrayList<>();
        if (!old.name().equals(column.name())) {
            actions.add("RENAME COLUMN " + old.formatName() + " TO " + column.formatName());
        }
        if (!old.type().equals(column.type())) {
            actions.add("ALTER COLUMN " + column.formatName() + " TYPE " + column.type());
        }
        return actions;
    }

    private static List<String> planColumn(SourceTable stored, SourceTable.Column column, SourceTable current)
            throws StaleTableException {
        SourceTable.Column old = stored.findColumn(column.number()).orElse(null);
        String name = column.formatName();
        if (old != null) {
            return planColumnChange(old, column);
        }
        if (column.number() <= stored.lastColumnNumber()) {
            throw new StaleTableException(stored, "has the column " + name + ", which is no longer generated");
        }
        if (column.missingValue() != null) {
            return List.of(
                    "ADD COLUMN " + name + " " + column.type() + " DEFAULT " + Sql.quoteLiteral(column.missingValue()),
                    "ALTER COLUMN " + name + " DROP DEFAULT");
        }
        if (stored.fileNode() != current.fileNode()) {
            throw new StaleTableException(
                    stored,
                    "was rewritten when or after it got the column " + name
                            + ", as for a volatile default, and PostgreSQL does not replicate those values");
        }
        return List.of("ADD COLUMN " + name + " " + column.type());
    }

    /** Throws if the source may have changed rows of the table without replicating that. */
    static void checkRowsUnchanged(SourceTable stored, SourceTable current) throws StaleTableException {
        String reason = current.problem();
        if (!current.isPublished()) {
            reason = "was removed from the publication";
        } else if (!current.schema().equals(stored.schema())) {
            reason = "was moved to another schema";
        } else if (reason == null && current.keyOid() != stored.keyOid()) {
            reason = "has another primary key";
        } else if (!current.hasKey() && !current.hasFullIdentity()) {
            reason = "has lost REPLICA IDENTITY FULL";
        }
        for (SourceTable.Column old : stored.columns()) {
            SourceTable.Column column = current.findColumn(old.number()).orElse(old);
            // For a column with a missing value and no default, VACUUM FULL looks like ALTER TYPE ... USING.
            if (current.fileNode() != stored.fileNode() && !column.version().equals(old.version())) {
                reason = "was rewritten with a change of its column " + old.formatName()
                        + ", and PostgreSQL does not replicate those values";
            } else if (column.typeOid() != old.typeOid() && !(old.isText() && column.isText())) {
                // The stored bytes can have another text form in the new type.
                reason = "has another type in its column " + old.formatName();
            } else if (!Set.copyOf(column.typeElements()).containsAll(old.typeElements())) {
                reason = "had a label or attribute changed in the type of its column " + old.formatName();
            }
        }
        if (reason != null) {
            throw new StaleTableException(stored, reason);
        }
    }

    static String formatSchemaCreation(String schema) {
        return "CREATE SCHEMA IF NOT EXISTS " + Database.quoteIdentifier(schema);
    }
}
