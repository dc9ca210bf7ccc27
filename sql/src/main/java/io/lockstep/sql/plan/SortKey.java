package io.lockstep.sql.plan;

/** One column of an ordering or of an index key. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {
    public static SortKey ascending(int column) {
        return new SortKey(column, false, false);
    }

    public SortKey reverse() {
        return new SortKey(column, !descending, !nullsFirst);
    }

    public SortKey withColumn(int newColumn) {
        return new SortKey(newColumn, descending, nullsFirst);
    }
}
