package io.lockstep.protocol.layout;

import com.google.common.collect.Lists;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.plan.UniqueKeys;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a layout with a {@link Grouping}. The spine is an ordinary plan: it counts the rows of each group, joins the groups
 * to the lookups, and gives the joined keys only to the rows of small groups. So a change of a lookup rewrites one
 * entry of a large group.
 */
final class GroupingPlanner {
    /** The layout without the joined keys. */
    private final IndexLayout base;

    private final Grouping grouping;
    private final List<Integer> neededLookups;

    /** The distinct spine columns of the prefix, and then the group columns. */
    private final List<Integer> identityColumns;

    private GroupingPlanner(IndexLayout base, int prefixLength, List<Expression> joinedKeys) {
        this.base = base;
        neededLookups = LookupJoins.listNeededLookups(base, joinedKeys);
        List<Integer> prefixColumns = base.keys().stream()
                .limit(prefixLength)
                .map(SortKey::column)
                .distinct()
                .toList();
        BitSet usedColumns = Expressions.addReferencedColumns(new BitSet(), joinedKeys);
        neededLookups.forEach(
                index -> base.lookups().get(index).referenceColumns().forEach(usedColumns::set));
        prefixColumns.forEach(usedColumns::clear);
        grouping = new Grouping(
                prefixLength,
                joinedKeys,
                usedColumns.get(0, base.spineColumnCount()).stream().boxed().toList());
        identityColumns = Stream.concat(prefixColumns.stream(), grouping.groupColumns().stream())
                .toList();
    }

    /** Returns null if no key after the first comes from a lookup, or if no group can have several rows. */
    static @Nullable IndexLayout planLayout(
            Plan query, List<SortKey> keys, int viewPartitionCount, long minLargeRowCount) {
        IndexLayout unsorted = keys.size() < 2 ? null : planBase(query, keys.subList(0, 1), viewPartitionCount);
        if (unsorted == null) {
            return null;
        }
        List<Integer> joinedPositions = IntStream.range(1, keys.size())
                .filter(position -> LookupJoins.usesLookup(
                        unsorted, unsorted.outputs().get(keys.get(position).column())))
                .boxed()
                .toList();
        if (joinedPositions.isEmpty()) {
            return null;
        }
        List<SortKey> baseKeys = new ArrayList<>(keys);
        List<SortKey> joinedKeys = List.copyOf(keys.subList(joinedPositions.getFirst(), joinedPositions.getLast() + 1));
        baseKeys.subList(joinedPositions.getFirst(), joinedPositions.getLast() + 1)
                .clear();
        IndexLayout base = planBase(query, baseKeys, viewPartitionCount);
        if (base == null) {
            return null;
        }
        var planner = new GroupingPlanner(
                base,
                joinedPositions.getFirst(),
                joinedKeys.stream().map(key -> base.outputs().get(key.column())).toList());
        return planner.isApplicable() ? planner.buildLayout(joinedKeys, minLargeRowCount) : null;
    }

    private static @Nullable IndexLayout planBase(Plan query, List<SortKey> keys, int viewPartitionCount) {
        return IndexLayout.canPlanLookups(query, keys)
                ? LayoutPlanner.planLayout(
                        query, keys, false, viewPartitionCount, LayoutPlanner.FallibleExpressions.STORE_NONE)
                : null;
    }

    private boolean isApplicable() {
        List<Expression> identity = selectIdentity();
        List<Integer> keyColumns = Lists.transform(base.keys(), SortKey::column);
        // The error of a stored column needs the row's index key, which the rows of a large group lack.
        boolean storesFallibleColumn = IntStream.range(0, base.spineColumnCount())
                .anyMatch(column -> !keyColumns.contains(column)
                        && !identityColumns.contains(column)
                        && Expressions.canFail(base.spine().expressions().get(column)));
        return grouping.joinedKeys().stream().anyMatch(key -> LookupJoins.usesLookup(base, key))
                && !storesFallibleColumn
                && identity.stream().map(Expression::type).allMatch(LookupJoins::canGroupBy)
                && !new UniqueKeys().isUnique(base.spine(), identity);
    }

    private List<Expression> selectIdentity() {
        return identityColumns.stream()
                .map(Plans.getColumnReferences(base.spine())::get)
                .toList();
    }

    private IndexLayout buildLayout(List<SortKey> joinedKeys, long minLargeRowCount) {
        int baseWidth = base.spineColumnCount();
        IntUnaryOperator shift = column -> column < baseWidth ? column : column + joinedKeys.size() + 1;
        UnaryOperator<Expression> shiftColumns = expression -> Expressions.remapColumns(expression, shift);
        List<SortKey> keys = new ArrayList<>(base.keys());
        for (int i = 0; i < joinedKeys.size(); i++) {
            keys.add(grouping.prefixLength() + i, joinedKeys.get(i).withColumn(baseWidth + i));
        }
        List<IndexLayout.Lookup> lookups = base.lookups().stream()
                .map(lookup -> new IndexLayout.Lookup(
                        lookup.plan(),
                        lookup.referenceColumns().stream()
                                .map(shift::applyAsInt)
                                .toList(),
                        lookup.isInner(),
                        lookup.distribution()))
                .toList();
        Plan groups = LookupJoins.classifyGroups(base.spine(), selectIdentity(), minLargeRowCount);
        Plan spine = new Plan.UnionAll(List.of(planRows(groups), planGroupEntries(groups)));
        return new IndexLayout(
                new Plan.Project(spine, Plans.getColumnReferences(spine)),
                List.copyOf(keys),
                lookups,
                base.outputs().stream().map(shiftColumns).toList(),
                Expressions.TRUE,
                base.spine(),
                new Grouping(
                        grouping.prefixLength(),
                        grouping.joinedKeys().stream().map(shiftColumns).toList(),
                        grouping.groupColumns()));
    }

    /** A large group has null for its joined keys, so that the join with its rows does not see them change. */
    private Plan planRows(Plan groups) {
        LookupJoins joins = joinLookups(groups);
        List<Expression> groupColumns = Plans.getColumnReferences(groups);
        Expression isLarge = groupColumns.getLast();
        List<Expression> attributes = new ArrayList<>();
        for (Expression key : Lists.transform(grouping.joinedKeys(), joins::resolve)) {
            attributes.add(LookupJoins.createCase(new Expression.Not(isLarge), key, LookupJoins.createNull(key)));
        }
        attributes.add(LookupJoins.createCase(
                isLarge, createKind(Grouping.RowKind.GROUP_ROW), createKind(Grouping.RowKind.FLAT_ROW)));
        int attributeCount = attributes.size();
        groupColumns.stream()
                .limit(identityColumns.size())
                .map(LookupJoins::createNullSafeKey)
                .forEach(attributes::add);
        Plan right = new Plan.Project(joins.getPlan(), attributes);
        Plan joined = new Plan.Join(
                Plan.JoinKind.INNER,
                base.spine(),
                right,
                selectIdentity().stream().map(LookupJoins::createNullSafeKey).toList(),
                Plans.getColumnReferences(right).stream().skip(attributeCount).toList(),
                Expressions.TRUE);
        return new Plan.Project(
                joined,
                Plans.getColumnReferences(joined).stream()
                        .limit(base.spineColumnCount() + attributeCount)
                        .toList());
    }

    private Plan planGroupEntries(Plan groups) {
        List<Expression> groupColumns = Plans.getColumnReferences(groups);
        LookupJoins joins = joinLookups(new Plan.Filter(groups, groupColumns.getLast()));
        List<Expression> columns =
                new ArrayList<>(Lists.transform(base.spine().expressions(), LookupJoins::createNull));
        for (int i = 0; i < identityColumns.size(); i++) {
            columns.set(identityColumns.get(i), groupColumns.get(i));
        }
        columns.addAll(Lists.transform(grouping.joinedKeys(), joins::resolve));
        columns.add(createKind(Grouping.RowKind.GROUP_ENTRY));
        return new Plan.Project(joins.getPlan(), columns);
    }

    private LookupJoins joinLookups(Plan groups) {
        var joins = new LookupJoins(base, groups, identityColumns);
        neededLookups.forEach(joins::joinLookup);
        return joins;
    }

    private static Expression createKind(Grouping.RowKind kind) {
        return new Expression.Literal((long) kind.getCode(), SqlType.INTEGER);
    }
}
