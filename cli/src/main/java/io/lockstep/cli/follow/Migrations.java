package io.lockstep.cli.follow;

import com.google.common.collect.Lists;
import io.lockstep.cli.transfer.Database;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Declaration;
import io.lockstep.sql.catalog.Namespace;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Derives the statements that bring the cluster's definitions to those of the source. */
final class Migrations {
    /** {@code statements} turn a table into {@code result}. */
    record Migration(List<String> statements, SourceTable result) {}

    private Migrations() {}

    /** Constraints and defaults wait for the cutover: the source enforces them, and the net effect of its changes has no order. */
    static List<String> planCreation(SourceTable table) {
        return List.of(
                formatSchemaCreation(table.schema()),
                "CREATE TABLE %s (%s, PRIMARY KEY (%s))"
                        .formatted(
                                table.formatStagingName(),
                                table.columns().stream()
                                        .map(column -> column.formatName() + " " + column.type())
                                        .collect(Collectors.joining(", ")),
                                table.formatKeyColumns()));
    }

    static List<String> planRenameToStaging(SourceTable table) {
        String stagingName = SourceTable.STAGING_PREFIX + table.oid();
        return List.of(
                "ALTER TABLE " + table.formatName() + " RENAME TO " + stagingName,
                "ALTER INDEX " + table.formatSibling(table.keyName()) + " RENAME TO " + stagingName + "_pkey");
    }

    static List<String> planRenameFromStaging(SourceTable table) {
        return List.of(
                "ALTER TABLE " + table.formatStagingName() + " RENAME TO " + Database.quoteIdentifier(table.name()),
                "ALTER INDEX " + table.formatSibling(SourceTable.STAGING_PREFIX + table.oid() + "_pkey") + " RENAME TO "
                        + Database.quoteIdentifier(table.keyName()));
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
            if (known.size() < existing.values().size()) {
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
            throws CannotFollowException {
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
                throw CannotFollowException.forTable(
                        stored,
                        "had its column \"" + column.name()
                                + "\" replaced or changed twice before the follower saw the first change");
            }
        }
        SourceTable result = stored.withColumns(columns);
        stored.columns().stream()
                .filter(column -> result.findColumn(column.number()).isEmpty())
                .forEach(column -> actions.addFirst("DROP COLUMN " + column.formatName()));
        return new Migration(
                Lists.transform(actions, action -> "ALTER TABLE " + stored.formatName() + " " + action), result);
    }

    private static List<String> planColumn(SourceTable stored, SourceTable.Column column, SourceTable current)
            throws CannotFollowException {
        SourceTable.Column old = stored.findColumn(column.number()).orElse(null);
        String name = column.formatName();
        if (old != null) {
            List<String> actions = new ArrayList<>();
            if (!old.name().equals(column.name())) {
                actions.add("RENAME COLUMN " + old.formatName() + " TO " + name);
            }
            if (!old.type().equals(column.type())) {
                actions.add("ALTER COLUMN " + name + " TYPE " + column.type());
            }
            return actions;
        }
        if (column.missingValue() != null) {
            return List.of(
                    "ADD COLUMN " + name + " " + column.type() + " DEFAULT " + Sql.quoteLiteral(column.missingValue()),
                    "ALTER COLUMN " + name + " DROP DEFAULT");
        }
        if (stored.fileNode() != current.fileNode()) {
            throw CannotFollowException.forTable(
                    stored,
                    "was rewritten when or after it got the column " + name
                            + ", as for a volatile default, and PostgreSQL does not replicate those values");
        }
        return List.of("ADD COLUMN " + name + " " + column.type());
    }

    /** Throws if the source may have changed rows of the table without replicating that. */
    private static void checkRowsUnchanged(SourceTable stored, SourceTable current) throws CannotFollowException {
        String reason = current.problem();
        if (!current.isPublished()) {
            reason = "was removed from the publication";
        } else if (!current.schema().equals(stored.schema())) {
            reason = "was moved to another schema";
        } else if (reason == null && !current.keyColumnNumbers().equals(stored.keyColumnNumbers())) {
            reason = "has another primary key";
        }
        for (SourceTable.Column old : stored.columns()) {
            SourceTable.Column column = current.findColumn(old.number()).orElse(old);
            // Any rewrite, such as VACUUM FULL, also changes the columns that had a missing value.
            if (current.fileNode() != stored.fileNode()
                    && (column.typeOid() != old.typeOid()
                            || column.typmod() != old.typmod()
                            || (!column.version().equals(old.version()) && old.missingValue() == null))) {
                reason = "was rewritten with a change of its column " + old.formatName()
                        + ", and PostgreSQL does not replicate those values";
            }
        }
        if (reason != null) {
            throw CannotFollowException.forTable(stored, reason);
        }
    }

    static String formatSchemaCreation(String schema) {
        return "CREATE SCHEMA IF NOT EXISTS " + Database.quoteIdentifier(schema);
    }
}
