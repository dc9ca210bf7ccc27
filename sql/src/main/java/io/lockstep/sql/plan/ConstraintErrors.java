package io.lockstep.sql.plan;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Constraint violations, with the messages and fields that PostgreSQL clients expect. */
public final class ConstraintErrors {
    private static final int MAX_VALUE_LENGTH = 67;

    private ConstraintErrors() {}

    public static SqlException createNotNullViolation(Table table, int column, Object[] row, ZoneId timeZone) {
        String name = table.columns().get(column).name();
        String message = "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                .formatted(name, table.name());
        return new SqlException(new SqlError(SqlState.NOT_NULL_VIOLATION, message)
                .withDetail(describeRow(table, row, timeZone))
                .withTable(table.name())
                .withColumn(name));
    }

    public static SqlException createCheckViolation(Table table, CheckConstraint check, Object[] row, ZoneId timeZone) {
        String message =
                "new row for relation \"%s\" violates check constraint \"%s\"".formatted(table.name(), check.name());
        return createViolation(
                SqlState.CHECK_VIOLATION, message, describeRow(table, row, timeZone), table, check.name());
    }

    public static SqlException createUniqueViolation(
            Table table, String constraint, List<Integer> columns, Object[] row, ZoneId timeZone) {
        return createDuplicateKey(table, constraint, describeKey(table, columns, row, timeZone));
    }

    /** {@code keyValues} has a value for each key of {@code index}. */
    public static SqlException createUniqueViolation(Table table, Index index, Object[] keyValues, ZoneId timeZone) {
        List<Expression> keys = index.listKeyValues(table);
        ExpressionPrinter printer = new ExpressionPrinter(Lists.transform(table.columns(), TableColumn::name));
        String values = IntStream.range(0, keys.size())
                .mapToObj(position ->
                        formatValue(keyValues[position], keys.get(position).type(), timeZone))
                .collect(Collectors.joining(", "));
        return createDuplicateKey(table, index.name(), "Key (" + printer.printAll(keys) + ")=(" + values + ")");
    }

    private static SqlException createDuplicateKey(Table table, String constraint, String keyDescription) {
        String message = "duplicate key value violates unique constraint \"" + constraint + "\"";
        return createViolation(
                SqlState.UNIQUE_VIOLATION, message, keyDescription + " already exists.", table, constraint);
    }

    public static SqlException createMissingParent(
            Table child, ForeignKey key, Table parent, Object[] childRow, ZoneId timeZone) {
        String name = key.name();
        String message =
                "insert or update on table \"%s\" violates foreign key constraint \"%s\"".formatted(child.name(), name);
        String detail = "%s is not present in table \"%s\"."
                .formatted(describeKey(child, key.columns(), childRow, timeZone), parent.name());
        return createViolation(SqlState.FOREIGN_KEY_VIOLATION, message, detail, child, name);
    }

    public static SqlException createStillReferenced(
            Table child, ForeignKey key, Table parent, Object[] parentRow, ZoneId timeZone) {
        String name = key.name();
        String message = "update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\""
                .formatted(parent.name(), name, child.name());
        String detail = "%s is still referenced from table \"%s\"."
                .formatted(describeKey(parent, key.listParentColumns(parent), parentRow, timeZone), child.name());
        return createViolation(SqlState.FOREIGN_KEY_VIOLATION, message, detail, child, name);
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
                .map(column ->
                        formatValue(row[column], table.columns().get(column).type(), timeZone))
                .collect(Collectors.joining(", "));
    }

    private static String formatValue(@Nullable Object value, SqlType type, ZoneId timeZone) {
        return value == null
                ? "null"
                : Ascii.truncate(TextFormat.format(value, type, timeZone), MAX_VALUE_LENGTH, "...");
    }
}
