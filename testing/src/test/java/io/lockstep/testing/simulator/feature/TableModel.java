package io.lockstep.testing.simulator.feature;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The definition and content of a table whose first columns are {@code key}, {@code id} and {@code amount}.
 */
record TableModel(List<String> columns, Set<Constraint> constraints, List<List<Long>> rows, boolean hasView) {
    static final TableModel ABSENT = new TableModel(List.of(), Set.of(), List.of(), false);
    static final TableModel EMPTY = new TableModel(List.of("key", "id", "amount"), Set.of(), List.of(), false);
    static final long MAX_AMOUNT = 8;

    enum Constraint {
        CHECK("ADD CONSTRAINT @_check CHECK (amount <= " + MAX_AMOUNT + ")", "DROP CONSTRAINT @_check", "23514"),
        UNIQUE("ADD CONSTRAINT @_unique UNIQUE (key, amount)", "DROP CONSTRAINT @_unique", "23505"),
        NOT_NULL("ALTER amount SET NOT NULL", "ALTER amount DROP NOT NULL", "23502");

        /** In all statements, {@code @} stands for the table's name. */
        final String addSql;

        final String dropSql;
        final String sqlState;

        Constraint(String addAction, String dropAction, String sqlState) {
            addSql = "ALTER TABLE @ " + addAction;
            dropSql = "ALTER TABLE @ " + dropAction;
            this.sqlState = sqlState;
        }
    }

    static final String CREATE_SQL = "CREATE TABLE @ (key bigint, id bigint, amount bigint, PRIMARY KEY (key, id))";
    static final String CREATE_VIEW_SQL = "CREATE MATERIALIZED VIEW @_view AS SELECT id, amount FROM @";

    /** Reads the actual state of a table through {@code query}. */
    static TableModel readTable(String name, Function<String, List<String>> query) {
        List<String> columns = new ArrayList<>();
        Set<Constraint> constraints = new TreeSet<>();
        boolean hasView = false;
        for (String row : query.apply("""
                SELECT 'column', column_name::text, ordinal_position::int FROM information_schema.columns WHERE table_name = '@'
                UNION ALL SELECT 'constraint', 'NOT_NULL', 0 FROM information_schema.columns
                  WHERE table_name = '@' AND column_name = 'amount' AND is_nullable = 'NO'
                UNION ALL SELECT 'constraint', constraint_type::text, 0 FROM information_schema.table_constraints
                  WHERE constraint_name IN ('@_check', '@_unique')
                UNION ALL SELECT 'view', '', 0 FROM pg_matviews WHERE matviewname = '@_view' ORDER BY 3
                """.replace("@", name))) {
            List<String> fields = Workload.splitRow(row);
            switch (fields.getFirst()) {
                case "column" -> columns.add(fields.get(1));
                case "constraint" -> constraints.add(Constraint.valueOf(fields.get(1)));
                default -> hasView = true;
            }
        }
        List<String> rows = columns.isEmpty()
                ? List.of()
                : query.apply("SELECT " + String.join(", ", columns) + " FROM " + name + " ORDER BY id");
        return new TableModel(columns, constraints, parseRows(rows), hasView);
    }

    static List<List<Long>> parseRows(List<String> rows) {
        return rows.stream()
                .map(row -> Workload.splitRow(row).stream()
                        .map(field -> field.equals("null") ? null : Long.valueOf(field))
                        .toList())
                .toList();
    }

    List<List<Long>> computeViewRows() {
        return rows.stream().map(row -> row.subList(1, 3)).toList();
    }

    List<Constraint> listViolatedConstraints() {
        List<Long> amounts =
                rows.stream().map(row -> row.get(2)).filter(Objects::nonNull).toList();
        return constraints.stream()
                .filter(constraint -> switch (constraint) {
                    case CHECK -> amounts.stream().anyMatch(amount -> amount > MAX_AMOUNT);
                    case UNIQUE -> Set.copyOf(amounts).size() < amounts.size();
                    case NOT_NULL -> amounts.size() < rows.size();
                })
                .toList();
    }

    /** An added column has its number in its name and as its default. */
    TableModel addColumn(long number) {
        return new TableModel(
                append(columns, "c" + number),
                constraints,
                rows.stream().map(row -> append(row, number)).toList(),
                hasView);
    }

    TableModel dropLastColumn() {
        int count = columns.size() - 1;
        return new TableModel(
                columns.subList(0, count),
                constraints,
                rows.stream().map(row -> row.subList(0, count)).toList(),
                hasView);
    }

    TableModel toggleConstraint(Constraint constraint) {
        return new TableModel(
                columns, new TreeSet<>(Sets.symmetricDifference(constraints, Set.of(constraint))), rows, hasView);
    }

    TableModel insertRow(long key, long id, Long amount) {
        List<Long> row = Lists.newArrayList(key, id, amount);
        columns.stream().skip(row.size()).forEach(column -> row.add(Long.valueOf(column.substring(1))));
        return withRows(append(rows, row));
    }

    TableModel withRows(List<List<Long>> newRows) {
        return new TableModel(columns, constraints, newRows, hasView);
    }

    TableModel withView() {
        return new TableModel(columns, constraints, rows, true);
    }

    private static <T> List<T> append(List<T> elements, T last) {
        return Stream.concat(elements.stream(), Stream.of(last)).toList();
    }
}
