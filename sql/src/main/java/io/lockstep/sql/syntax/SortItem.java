package io.lockstep.sql.syntax;

import io.lockstep.sql.plan.SortKey;

/** An item of ORDER BY or of an index key. */
public record SortItem(Term term, boolean descending, boolean nullsFirst) {
    public SortKey toSortKey(int column) {
        return new SortKey(column, descending, nullsFirst);
    }
}
