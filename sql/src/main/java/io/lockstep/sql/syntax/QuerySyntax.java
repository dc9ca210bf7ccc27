package io.lockstep.sql.syntax;

import io.lockstep.sql.plan.LockingQuery.WaitPolicy;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query expression. */
public sealed interface QuerySyntax {
    /** {@code from} joins the items of the FROM list. {@code distinctOn} is empty for a plain DISTINCT. */
    record Select(
            boolean isDistinct,
            List<Term> distinctOn,
            List<SelectItem> items,
            @Nullable FromItem from,
            @Nullable Term where,
            List<Term> groupBy,
            @Nullable Term having,
            Map<String, WindowSyntax> windows)
            implements QuerySyntax {
        /** Returns {@code SELECT * FROM from}. */
        public static Select selectAll(@Nullable FromItem from) {
            return new Select(
                    false,
                    List.of(),
                    List.of(new SelectItem(new Term.Star(null), null)),
                    from,
                    null,
                    List.of(),
                    null,
                    Map.of());
        }
    }

    record ValuesList(List<List<Term>> rows) implements QuerySyntax {}

    /** The operator of a {@link SetOperation}. */
    enum SetOperator {
        UNION,
        INTERSECT,
        EXCEPT
    }

    record SetOperation(SetOperator operator, boolean isAll, QuerySyntax left, QuerySyntax right)
            implements QuerySyntax {}

    record Ordered(QuerySyntax body, List<SortItem> order) implements QuerySyntax {}

    record Limited(
            QuerySyntax body,
            @Nullable Term count,
            @Nullable Term offset) implements QuerySyntax {}

    /** FOR UPDATE or one of its weaker forms, with the names after OF. */
    record Locking(QuerySyntax body, List<String> aliases, WaitPolicy waitPolicy) implements QuerySyntax {}

    /** A common table expression. If {@code mayRecurse}, its definition can refer to it. */
    record NamedQuery(TableAlias alias, boolean mayRecurse, Materialization materialization, QuerySyntax definition) {}

    /** Whether a {@link NamedQuery} has no option, MATERIALIZED or NOT MATERIALIZED. */
    enum Materialization {
        DEFAULT,
        ALWAYS,
        NEVER
    }

    /** Each of {@code commonTables} is visible in the later ones and in {@code body}. */
    record With(List<NamedQuery> commonTables, QuerySyntax body) implements QuerySyntax {}
}
