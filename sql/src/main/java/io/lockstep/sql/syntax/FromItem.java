package io.lockstep.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. */
public sealed interface FromItem {
    record Named(RelationName name, @Nullable TableAlias alias) implements FromItem {}

    record Derived(
            QuerySyntax query, boolean isLateral, @Nullable TableAlias alias) implements FromItem {}

    record TableFunction(
            Term.Call call, boolean hasOrdinality, @Nullable TableAlias alias) implements FromItem {}

    /** A cross join is an inner join without a condition. */
    enum JoinType {
        INNER,
        LEFT,
        RIGHT,
        FULL
    }

    record Joined(
            JoinType type,
            FromItem left,
            FromItem right,
            @Nullable Term condition,
            List<String> usingColumns,
            boolean isNatural)
            implements FromItem {}
}
