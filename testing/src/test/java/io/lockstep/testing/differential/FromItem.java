package io.lockstep.testing.differential;

import java.util.List;

/** A table, view or parenthesized query. {@code scanCount} counts its table scans, which bounds its size. */
record FromItem(String sql, List<TypedSql> columns, int scanCount) {
    List<TypedSql> qualifyColumns(String alias) {
        return columns.stream()
                .map(column -> new TypedSql(alias + "." + column.sql(), column.type()))
                .toList();
    }
}
