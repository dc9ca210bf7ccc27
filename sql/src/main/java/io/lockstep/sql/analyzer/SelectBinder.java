package io.lockstep.sql.analyzer;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.syntax.SortItem;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Binds the clauses of one SELECT that follow FROM, and its ORDER BY. */
final class SelectBinder {
    private final Analysis analysis;
    private final QuerySyntax.Select select;
    private final Scope scope;
    private final DerivedColumns derivedColumns;
    private final TermBinder terms;
    private final SelectList selectList;

    /** The select list, followed by the further expressions of ORDER BY and DISTINCT ON. */
    private final List<Expression> outputs;

    private final Map<Expression, Integer> itemIndexesByGroupKey = new HashMap<>();

    /** {@code scope} names the columns of {@code input}, the plan of the FROM clause. */
    SelectBinder(
            Analysis analysis, QuerySyntax.Select select, Plan input, Scope scope, IntFunction<SqlType> unknownTypes) {
        this.analysis = analysis;
        this.select = select;
        this.scope = scope;
        Expression where = new TermBinder(analysis, scope, "WHERE").bindCondition(select.where());
        derivedColumns = new DerivedColumns(
                analysis.getFactory(),
                Plans.addFilter(input, Expressions.splitConjuncts(where)),
                WindowBinder.resolveAll(select.windows()));
        terms = new TermBinder(analysis, scope, "SELECT", derivedColumns);
        if (select.from() == null
                && scope.fields().isEmpty()
                && select.items().stream()
                        .anyMatch(item -> item.term() instanceof Term.Star star && star.qualifier() == null)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
        }
        selectList = SelectList.bind(select.items(), scope, terms, unknownTypes);
        outputs = new ArrayList<>(selectList.values());
    }

    BoundQuery bind(List<SortItem> orderBy) {
        int visibleCount = outputs.size();
        List<SortKey> order = orderBy.stream()
                .map(item -> item.toSortKey(getOutputIndex(item.term(), "ORDER BY")))
                .toList();
        List<Integer> distinctColumns = select.distinctOn().stream()
                .map(term -> getOutputIndex(term, "DISTINCT ON"))
                .distinct()
                .toList();
        Expression having = terms.bindCondition(select.having());
        if (!select.groupBy().isEmpty() || select.having() != null || derivedColumns.hasAggregates()) {
            derivedColumns.group(bindGroupKeys(having), having);
        }
        Plan.Project projection = derivedColumns.project(outputs);
        List<Integer> keyColumns = Stream.concat(
                        distinctColumns.stream(), order.stream().map(SortKey::column))
                .toList();
        List<Expression> results =
                new ArrayList<>(Plans.getColumnReferences(projection).subList(0, visibleCount));
        boolean comparesWholeRows = select.isDistinct() && distinctColumns.isEmpty();
        Plan plan = order.isEmpty() || comparesWholeRows
                ? projection
                : postponeVolatileItems(projection, keyColumns, results);
        if (!distinctColumns.isEmpty()) {
            rejectSetAfterDistinct(keyColumns, order);
            plan = keepFirstRows(plan, distinctColumns, order);
        } else if (select.isDistinct()) {
            KeyTypes.requireGroupable(plan.types(), "DISTINCT");
            if (!Lists.transform(selectList.values(), Expressions::trimPadding)
                    .containsAll(outputs.subList(visibleCount, outputs.size()))) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
            }
            plan = KeyTypes.removeDuplicates(plan);
        }
        if (!order.isEmpty()) {
            plan = new Plan.Sort(plan, order);
        }
        if (plan.types().size() > visibleCount) {
            plan = new Plan.Project(plan, List.copyOf(results));
        }
        return new BoundQuery(plan, selectList.columns());
    }

    /**
     * Moves the volatile items that are not keys to {@code results}, so that they run in the sorted order and only up to a
     * LIMIT. Returns the projection of the other items, followed by the columns that the moved ones may read.
     */
    private static Plan postponeVolatileItems(
            Plan.Project projection, List<Integer> keyColumns, List<Expression> results) {
        List<Expression> items = new ArrayList<>(projection.expressions());
        int itemCount = items.size();
        for (int i = 0; i < results.size(); i++) {
            Expression item = items.get(i);
            if (!keyColumns.contains(i) && Expressions.isVolatile(item)) {
                // As in PostgreSQL, an item that equals a key has the key's value.
                results.set(
                        i,
                        keyColumns.stream()
                                .filter(key -> items.get(key).equals(item))
                                .<Expression>map(key -> new Expression.Column(key, item.type()))
                                .findFirst()
                                .orElseGet(() -> Expressions.remapColumns(item, column -> itemCount + column)));
                items.set(i, new Expression.Literal(null, item.type()));
            }
        }
        if (items.equals(projection.expressions())) {
            return projection;
        }
        items.addAll(Plans.getColumnReferences(projection.input()));
        return new Plan.Project(projection.input(), items);
    }

    /** PostgreSQL would expand such a set after it has chosen the rows, and this plan does so before. */
    private void rejectSetAfterDistinct(List<Integer> keyColumns, List<SortKey> order) {
        if (!order.isEmpty()
                && outputs.stream().anyMatch(derivedColumns::returnsSet)
                && keyColumns.stream().map(outputs::get).noneMatch(derivedColumns::returnsSet)) {
            throw SqlException.unsupported("a set-returning function in the select list of an ordered DISTINCT ON")
                    .withHint("Move DISTINCT ON into a subquery.");
        }
    }

    private static Plan keepFirstRows(Plan input, List<Integer> distinctColumns, List<SortKey> order) {
        if (!order.stream()
                .map(SortKey::column)
                .distinct()
                .limit(distinctColumns.size())
                .allMatch(distinctColumns::contains)) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
        return Plans.keepFirstRows(input, distinctColumns, order);
    }

    private int getOutputIndex(Term term, String clause) {
        int index = findSelectedIndex(term, clause);
        Expression value =
                KeyTypes.toSortValue(analysis.getFactory(), index >= 0 ? outputs.get(index) : bindKey(term), clause);
        if (index >= 0 && Expressions.isVolatile(value)) {
            analysis.recordDifferenceFromLiterals();
            return index; // An equal expression elsewhere in the select list has another value.
        }
        if (!outputs.contains(value)) {
            outputs.add(value);
        }
        return outputs.indexOf(value);
    }

    private Expression bindKey(Term term) {
        return recordKey(derivedColumns.bindKey(() -> terms.bindStandalone(term)));
    }

    /** A volatile key has the value of an equal select item, and equal literals would be distinct parameters. */
    private Expression recordKey(Expression key) {
        if (Expressions.isVolatile(key)) {
            analysis.recordDifferenceFromLiterals();
        }
        return key;
    }

    /** Returns the index of the select item that {@code term} names by position or output name, or -1. */
    private int findSelectedIndex(Term term, String clause) {
        int count = selectList.values().size();
        if (term instanceof Term.Constant(Expression.Literal literal, boolean _)) {
            if (!(literal.value() instanceof Long position)) {
                throw new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clause);
            }
            if (position < 1 || position > count) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE, clause + " position " + position + " is not in select list");
            }
            return position.intValue() - 1;
        }
        if (!(term instanceof Term.ColumnName name) || name.qualifier() != null) {
            return -1;
        }
        // COLLATE makes the name an expression, which reads the input column.
        if (name.hasCollation() && scope.findLocalColumn(name) != null) {

            return -1;
        }
        List<Integer> matches = IntStream.range(0, count)
                .filter(i -> selectList.columns().get(i).name().equals(name.name()))
                .boxed()
                .toList();
        if (matches.stream().map(outputs::get).distinct().count() > 1) {
            throw new SqlException(SqlState.AMBIGUOUS_COLUMN, clause + " \"" + name.name() + "\" is ambiguous");
        }
        return matches.isEmpty() ? -1 : matches.getFirst();
    }

    private List<Expression> bindGroupKeys(Expression having) {
        Set<Expression> keys = new LinkedHashSet<>();
        for (Term term : select.groupBy()) {
            (term instanceof Term.RowValue row ? row.fields() : List.of(term))
                    .forEach(key -> keys.add(bindGroupKey(key)));
        }
        Stream.of(outputs, List.of(having), derivedColumns.getOperandsAfterGrouping())
                .flatMap(List::stream)
                .forEach(expression -> addDependentKeys(expression, keys));
        return List.copyOf(keys);
    }

    private Expression bindGroupKey(Term term) {
        // Unlike in ORDER BY, an input column's name wins over an output name.
        int index = term instanceof Term.ColumnName name && scope.findLocalColumn(name) != null
                ? -1
                : findSelectedIndex(term, "GROUP BY");
        Expression key = index < 0 ? bindKey(term) : groupBySelectItem(index);
        if (derivedColumns.isDerived(key)) {
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "aggregate, window and set-returning functions are not allowed in GROUP BY");
        }
        KeyTypes.requireGroupable(List.of(key.type()), "GROUP BY");
        return key;
    }

    /** Equal volatile items that are both keys have separate values, so a no-op makes their expressions differ. */
    private Expression groupBySelectItem(int index) {
        Expression key = recordKey(outputs.get(index));
        if (Expressions.isVolatile(key) && itemIndexesByGroupKey.computeIfAbsent(key, _ -> index) != index) {
            Expression marker = new Expression.IsNull(new Expression.Literal((long) index, SqlType.INTEGER));
            outputs.set(
                    index,
                    new Expression.Case(
                            List.of(marker), List.of(new Expression.Literal(null, key.type())), key, key.type()));
        }
        return outputs.get(index);
    }

    /** Adds the ungrouped columns of {@code expression} to {@code keys}; their table's primary key must be grouped. */
    private void addDependentKeys(Expression expression, Set<Expression> keys) {
        if (keys.contains(expression)) {
            return;
        }
        if (!(expression instanceof Expression.Column) || derivedColumns.isDerived(expression)) {
            Expressions.getChildren(expression).forEach(child -> addDependentKeys(child, keys));
            return;
        }
        Scope.Field field = scope.fields().reversed().stream()
                .filter(candidate -> candidate.value().equals(expression))
                .findFirst()
                .orElseThrow();
        Table table = FromBinder.findBaseTable(analysis, scope, select.from(), field.qualifier());
        if (table == null
                || !table.hasDeclaredKey()
                || !scope.expandStar(field.qualifier()).stream()
                        .filter(sibling ->
                                table.primaryKey().contains(sibling.column().attributeNumber() - 1))
                        .allMatch(keyField -> keys.contains(keyField.value()))) {
            String name = (field.qualifier() == null ? "" : field.qualifier() + ".")
                    + field.column().name();
            throw new SqlException(
                    SqlState.GROUPING_ERROR,
                    "column \"" + name + "\" must appear in the GROUP BY clause or be used in an aggregate function");
        }
        keys.add(expression);
    }
}
