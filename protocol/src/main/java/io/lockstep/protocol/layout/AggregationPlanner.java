package io.lockstep.protocol.layout;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans a layout with an {@link Aggregation}. */
final class AggregationPlanner {
    private static final int SMALL_TAG = 1;
    private static final int LARGE_TAG = 2;

    /** A plan as projections and filters of {@code aggregate}. Its {@code columns} and {@code conditions} are over that node. */
    private record Unwrapped(Plan.Aggregate aggregate, List<Expression> columns, List<Expression> conditions) {}

    /** The layout in which the groups are flat. It has the lookups that are joined to them. */
    private final IndexLayout outer;

    private final Unwrapped groups;

    /** Each group key in the order of the stored key, as a column of the aggregate. */
    private final List<SortKey> groupKeys;

    /** Over the input of the aggregate. See {@link Aggregation#inputs}. */
    private final List<Expression> inputs = new ArrayList<>();

    private final List<AggregateCall> calls;

    private AggregationPlanner(IndexLayout outer, Unwrapped groups) {
        this.outer = outer;
        this.groups = groups;
        groupKeys = new ArrayList<>(
                Lists.transform(outer.keys(), key -> key.withColumn(findGroupKey(groups, key.column()))));
        List<Integer> indexedKeys = groupKeys.stream().map(SortKey::column).toList();
        IntStream.range(0, groups.aggregate.groupKeys().size())
                .filter(column -> !indexedKeys.contains(column))
                .forEach(column -> groupKeys.add(SortKey.ascending(column)));
        groupKeys.forEach(key -> inputs.add(groups.aggregate.groupKeys().get(key.column())));
        calls = Plans.mapAll(groups.aggregate.aggregates(), this::moveOperandsToInputs);
    }

    /** Returns null unless the index is keyed by group keys of an aggregate that uses a lookup which can fan out. */
    static @Nullable IndexLayout planLayout(
            Plan query, List<SortKey> keys, int viewPartitionCount, long minLargeRowCount) {
        IndexLayout outer = LayoutPlanner.planLayout(
                query, keys, false, viewPartitionCount, LayoutPlanner.FallibleExpressions.STORE_NONE);
        Unwrapped groups = unwrapAggregate(outer.spine());
        boolean isApplicable = groups != null
                && !keys.isEmpty()
                && groups.aggregate.groupKeys().stream().map(Expression::type).allMatch(LookupJoins::canGroupBy)
                && Stream.concat(
                                outer.keys().stream().map(SortKey::column),
                                outer.lookups().stream().flatMap(lookup -> lookup.referenceColumns().stream()))
                        .allMatch(column -> column >= outer.spineColumnCount() || findGroupKey(groups, column) >= 0);
        return isApplicable
                ? new AggregationPlanner(outer, requireNonNull(groups))
                        .planMembers(viewPartitionCount, minLargeRowCount)
                : null;
    }

    private static @Nullable Unwrapped unwrapAggregate(Plan plan) {
        if (plan instanceof Plan.Aggregate aggregate) {
            return new Unwrapped(aggregate, Plans.getColumnReferences(plan), List.of());
        }
        Unwrapped input = plan instanceof Plan.Project || plan instanceof Plan.Filter
                ? unwrapAggregate(Plans.getInputs(plan).getFirst())
                : null;
        if (input == null) {
            return null;
        }
        List<Expression> expressions = Plans.mapAll(
                Plans.getExpressions(plan), expression -> Expressions.substituteColumns(expression, input.columns));
        int maxNodes = Factoriser.MAX_EXPRESSION_NODES;
        if (expressions.stream().anyMatch(expression -> Plans.countNodes(expression, maxNodes) > maxNodes)) {
            return null;
        }
        return plan instanceof Plan.Project
                ? new Unwrapped(input.aggregate, expressions, input.conditions)
                : new Unwrapped(
                        input.aggregate,
                        input.columns,
                        Stream.concat(input.conditions.stream(), expressions.stream())
                                .toList());
    }

    /** Returns the index of the group key that is {@code column} of {@code groups}, or -1. */
    private static int findGroupKey(Unwrapped groups, int column) {
        return groups.columns.get(column) instanceof Expression.Column key
                        && key.index() < groups.aggregate.groupKeys().size()
                ? key.index()
                : -1;
    }

    private AggregateCall moveOperandsToInputs(AggregateCall call) {
        boolean isFiltered = !call.filter().equals(Expressions.TRUE);
        List<Expression> columns = Plans.getColumnReferences(groups.aggregate.input());
        return new AggregateCall(
                call.function(),
                Plans.mapAll(
                        call.arguments(),
                        argument -> addInput(
                                isFiltered
                                        ? LookupJoins.createCase(
                                                call.filter(), argument, LookupJoins.createNull(argument))
                                        : argument)),
                call.isDistinct(),
                isFiltered ? addInput(call.filter()) : Expressions.TRUE,
                Plans.mapAll(
                        call.order(),
                        key -> key.withColumn(
                                addInput(columns.get(key.column())).index())),
                call.type());
    }

    private Expression.Column addInput(Expression input) {
        if (!inputs.contains(input)) {
            inputs.add(input);
        }
        return new Expression.Column(inputs.indexOf(input), input.type());
    }

    private @Nullable IndexLayout planMembers(int viewPartitionCount, long minLargeRowCount) {
        IndexLayout members = FilterLifter.planLayout(
                new Plan.Project(groups.aggregate.input(), List.copyOf(inputs)),
                IntStream.range(0, groupKeys.size())
                        .mapToObj(i -> groupKeys.get(i).withColumn(i))
                        .toList(),
                viewPartitionCount);
        if (members == null) {
            return null;
        }
        List<Integer> keyColumns =
                members.keys().stream().map(SortKey::column).distinct().toList();
        List<Expression> joined = Stream.concat(members.outputs().stream(), Stream.of(members.filter()))
                .toList();
        BitSet usedColumns = Expressions.addReferencedColumns(new BitSet(), joined);
        boolean changesManyGroups = IntStream.range(0, members.lookups().size())
                .anyMatch(index -> !usedColumns
                                .get(members.getLookupOffset(index), members.getLookupOffset(index + 1))
                                .isEmpty()
                        && LookupJoins.canFanOut(members, index)
                        && !members.lookups().get(index).referenceColumns().containsAll(keyColumns));
        if (!changesManyGroups) {
            return null;
        }
        // If whole groups can be discarded, a read of one first key must still skip few rows.
        boolean discardsGroups =
                !groups.conditions.isEmpty() || !members.filter().equals(Expressions.TRUE);
        return buildLayout(
                members,
                new Plan.TagLargeGroups(
                        LookupJoins.appendColumn(members.spine(), LookupJoins.createTag(SMALL_TAG)),
                        discardsGroups ? List.of(keyColumns.getFirst()) : keyColumns,
                        minLargeRowCount,
                        SMALL_TAG,
                        LARGE_TAG,
                        /* addsSummary= */ false));
    }

    private IndexLayout buildLayout(IndexLayout members, Plan taggedRows) {
        int memberWidth = members.spineColumnCount();
        int addedCount = calls.size() + 1;
        IntUnaryOperator shift = column -> column < memberWidth ? column : column + addedCount;
        UnaryOperator<Expression> shiftColumns = expression -> Expressions.remapColumns(expression, shift);
        IntUnaryOperator locateGroupColumn = column -> locateInSpine(members, column);
        List<Expression> outerRow = new ArrayList<>(
                Lists.transform(groups.columns, column -> Expressions.remapColumns(column, locateGroupColumn)));
        int lookupColumn = members.getLookupOffset(members.lookups().size()) + addedCount;
        for (IndexLayout.Lookup lookup : outer.lookups()) {
            for (SqlType type : Iterables.skip(
                    lookup.plan().types(), lookup.referenceColumns().size())) {
                outerRow.add(new Expression.Column(lookupColumn++, type));
            }
        }
        Plan spine = new Plan.UnionAll(List.of(planSmallGroups(taggedRows), planLargeGroups(members, taggedRows)));
        return new IndexLayout(
                new Plan.Project(spine, Plans.getColumnReferences(spine)),
                members.keys(),
                Stream.concat(
                                members.lookups().stream().map(lookup -> lookup.remapReferences(shift)),
                                outer.lookups().stream()
                                        .map(lookup -> lookup.remapReferences(
                                                column -> ((Expression.Column) outerRow.get(column)).index())))
                        .toList(),
                Plans.mapAll(outer.outputs(), output -> Expressions.substituteColumns(output, outerRow)),
                Expressions.remapColumns(LookupJoins.combineInOrder(groups.conditions), locateGroupColumn),
                members.spine(),
                /* grouping= */ null,
                new Aggregation(
                        members.lookups().size(),
                        shiftColumns.apply(members.filter()),
                        Plans.mapAll(members.outputs(), shiftColumns),
                        calls));
    }

    /** Returns the spine column of an output {@code column} of the aggregate. */
    private int locateInSpine(IndexLayout members, int column) {
        int keyCount = groups.aggregate.groupKeys().size();
        return column < keyCount
                ? members.keys()
                        .get(Lists.transform(groupKeys, SortKey::column).indexOf(column))
                        .column()
                : members.spineColumnCount() + column - keyCount;
    }

    private Plan planSmallGroups(Plan taggedRows) {
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(taggedRows));
        columns.removeLast();
        calls.forEach(call -> columns.add(new Expression.Literal(null, call.type())));
        columns.add(Expressions.TRUE);
        return new Plan.Project(selectRows(taggedRows, SMALL_TAG), columns);
    }

    private Plan planLargeGroups(IndexLayout members, Plan taggedRows) {
        var joins = new LookupJoins(members, selectRows(taggedRows, LARGE_TAG));
        IntStream.range(0, members.lookups().size()).forEach(joins::joinLookup);
        Plan rows = new Plan.Project(
                new Plan.Filter(joins.getPlan(), joins.resolve(members.filter())),
                Plans.mapAll(members.outputs(), joins::resolve));
        Plan aggregate = new Plan.Aggregate(
                rows, List.copyOf(Plans.getColumnReferences(rows).subList(0, groupKeys.size())), calls);
        List<Expression> results = Plans.getColumnReferences(aggregate);
        List<Expression> columns =
                new ArrayList<>(Lists.transform(members.spine().expressions(), LookupJoins::createNull));
        for (int i = 0; i < groupKeys.size(); i++) {
            columns.set(members.keys().get(i).column(), results.get(i));
        }
        columns.addAll(results.subList(groupKeys.size(), results.size()));
        columns.add(Expressions.FALSE);
        return new Plan.Filter(
                new Plan.Project(aggregate, columns),
                Expressions.remapColumns(
                        LookupJoins.combineInOrder(groups.conditions), column -> locateInSpine(members, column)));
    }

    private static Plan selectRows(Plan taggedRows, int tag) {
        return new Plan.Filter(taggedRows, LookupJoins.compareTag(taggedRows, ComparisonOperator.EQUAL, tag));
    }
}
