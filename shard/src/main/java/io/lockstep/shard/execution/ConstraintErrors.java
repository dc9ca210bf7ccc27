package io.lockstep.shard.execution;

import com.google.common.base.Ascii;
import io.lockstep.shard.execution.CompiledTable.Reference;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.plan.ImmutableKey;
import io.lockstep.sql.type.TextFormat;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Collectors;

/** Constraint violations, with the messages and fields that PostgreSQL clients expect. */
final class ConstraintErrors {
    private static final int MAX_VALUE_LENGTH = 67;

    private ConstraintErrors() {}

    static SqlException createNotNullViolation(Table table, int column, Object[] row, ZoneId timeZone) {
        String name = table.columns().get(column).name();
        String message = "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                .formatted(name, table.name());
        return new SqlException(new SqlError(SqlState.NOT_NULL_VIOLATION, message)
                .withDetail(describeRow(table, row, timeZone))
                .withTable(table.name())
                .withColumn(name));
    }

    static SqlException createCheckViolation(Table table, CheckConstraint check, Object[] row, ZoneId timeZone) {
        String message =
                "new row for relation \"%s\" violates check constraint \"%s\"".formatted(table.name(), check.name());
        return createViolation(
                SqlState.CHECK_VIOLATION, message, describeRow(table, row, timeZone), table, check.name());
    }

    static SqlException createUniqueViolation(
            Table table, String constraint, List<Integer> columns, Object[] row, ZoneId timeZone) {
        String message = "duplicate key value violates unique constraint \"" + constraint + "\"";
        return createViolation(
                SqlState.UNIQUE_VIOLATION,
                message,
                describeKey(table, columns, row, timeZone) + " already exists.",
                table,
                constraint);
    }

    static SqlException createMissingParent(Reference reference, Object[] childRow, ZoneId timeZone) {
        Table child = reference.child().definition();
        String name = reference.definition().name();
        String message =
                "insert or update on table \"%s\" violates foreign key constraint \"%s\"".formatted(child.name(), name);
        String detail = "%s is not present in table \"%s\"."
                .formatted(
                        describeKey(child, reference.definition().columns(), childRow, timeZone),
                        reference.parent().definition().name());
        return createViolation(SqlState.FOREIGN_KEY_VIOLATION, message, detail, child, name);
    }

    static SqlException createStillReferenced(Reference reference, Object[] parentRow, ZoneId timeZone) {
        Table parent = reference.parent().definition();
        Table child = reference.child().definition();
        String name = reference.definition().name();
        String message = "update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\""
                .formatted(parent.name(), name, child.name());
        String detail = "%s is still referenced from table \"%s\"."
                .formatted(describeKey(parent, parent.primaryKey(), parentRow, timeZone), child.name());
        return createViolation(SqlState.FOREIGN_KEY_VIOLATION, message, detail, child, name);
    }

    static SqlException createReferencedAcrossShards(Reference reference) {
        return new SqlException(ImmutableKey.createReferenceError(
                reference.parent().definition(),
                reference.definition(),
                reference.child().definition()));
    }

    private static SqlException createViolation(
            String sqlState, String message, String detail, Table table, String constraint) {
        return new SqlException(new SqlError(sqlState, message)
                .withDetail(detail)
                .withTable(table.name())
                .withConstraint(constraint));
    }

    private static String describeRow(Table table, Object[] row, ZoneId timeZone) {
        return "Failing row contains (" + formatValues(table, table.getVisibleColumns(), row, timeZone) + ").";
    }

    private static String describeKey(Table table, List<Integer> columns, Object[] row, ZoneId timeZone) {
        String names = columns.stream()
                .map(column -> table.columns().get(column).name())
                .collect(Collectors.joining(", "));
        return "Key (" + names + ")=(" + formatValues(table, columns, row, timeZone) + ")";
    }

    private static String formatValues(Table table, List<Integer> columns, Object[] row, ZoneId timeZone) {
        return columns.stream()
                .map(column -> row[column] == null
                        ? "null"
                        : TextFormat.format(
                                row[column], table.columns().get(column).type(), timeZone))
                .map(text -> Ascii.truncate(text, MAX_VALUE_LENGTH, "..."))
                .collect(Collectors.joining(", "));
    }
}
