package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.LockingQuery;
import io.lockstep.sql.plan.Optimizer;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.plan.ShardKeyFilter;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns one query with FOR UPDATE into a {@link LockingQuery}. */
final class LockingPlanner {
    private static final Expression NO_BOUND = new Expression.Literal(null, SqlType.BIGINT);

    private final QuerySyntax.Locking syntax;
    private final String resultName;
    private final Plan query;

    /** The query without its LIMIT and OFFSET, with the key columns appended. */
    private final Plan rows;

    private final List<Table> tables;
    private final Plan.@Nullable Limit limit;

    private LockingPlanner(Analysis analysis, QuerySyntax.Locking syntax, Plan query, int id) {
        this.syntax = syntax;
        this.resultName = "locked rows " + id;
        this.query = query;
        limit = query instanceof Plan.Limit node ? node : null;
        LockedKeyColumns keyColumns = new LockedKeyColumns(analysis, syntax.aliases(), this::selectKeyColumns);
        rows = keyColumns.appendTo(limit == null ? query : limit.input());
        tables = keyColumns.getTables();
    }

    /** Adds {@code body} to the locking queries of the statement, and returns the query that reads its result. */
    static BoundQuery bind(Analysis analysis, QuerySyntax.Locking syntax, BoundQuery body) {
        if (Plans.isCorrelated(body.plan())) {
            throw SqlException.unsupported("FOR UPDATE in a correlated subquery");
        }
        List<LockingPlanner> planners = analysis.getLockingPlanners();
        LockingPlanner planner = new LockingPlanner(analysis, syntax, body.plan(), planners.size());
        if (planner.tables.isEmpty()) {
            return body;
        }
        planner.tables.forEach(table -> analysis.getRelations().requireGrant(table.id(), Grant.Operation.UPDATE));
        planners.add(planner);
        return new BoundQuery(
                Plans.scanIntermediateResult(planner.resultName, body.plan().types()), body.columns());
    }

    /** Returns the only lock that the optimized {@code plan} needs, or null unless it reads one named shard key value of one table. */
    static WritePlan.@Nullable Lock findNamedLock(Plan plan) {
        ScanQuery query = ScanQuery.match(plan);
        if (query == null
                && (plan instanceof Plan.Project || plan instanceof Plan.Limit || plan instanceof Plan.Sort)) {
            return findNamedLock(Plans.getInputs(plan).getFirst());
        }
        if (query != null && query.scan() instanceof Plan.TableScan scan) {
            Expression shardKey =
                    ShardKeyFilter.split(scan.table(), query.filter()).value();
            if (shardKey != null && Expressions.isDeterministic(shardKey)) {
                return new WritePlan.Lock(scan.table().id(), shardKey);
            }
        }
        return null;
    }

    LockingQuery createQuery(int parameterCount) {
        Plan optimized = Optimizer.optimizeQuery(query);
        WritePlan.Lock lock = findNamedLock(optimized);
        return lock == null ? planSearch(parameterCount) : planNamedKey(optimized, lock.shardKey(), parameterCount);
    }

    /** A LIMIT counts rows, so it needs to tell them apart. Without one, every row under a locked value counts. */
    private List<Integer> selectKeyColumns(Table table) {
        return limit == null ? List.of(table.getShardKeyColumn()) : table.primaryKey();
    }

    /** The value is the only candidate, so nothing is read before the lock. */
    private LockingQuery planNamedKey(Plan optimized, Expression shardKey, int parameterCount) {
        Plan recheck = new Plan.Project(
                optimized,
                Stream.concat(
                                Plans.getColumnReferences(optimized).stream(),
                                Stream.of(new Expression.Parameter(parameterCount, shardKey.type())))
                        .toList());
        return new LockingQuery(
                resultName,
                syntax.waitPolicy(),
                List.of(new LockingQuery.LockedTable(tables.getFirst(), 0)),
                false,
                planBounds(null),
                new Plan.Project(Plans.SINGLE_ROW, List.of(shardKey)),
                recheck,
                recheck);
    }

    private LockingQuery planSearch(int parameterCount) {
        List<LockingQuery.LockedTable> lockedTables = new ArrayList<>();
        int keyCount = 0;
        for (Table table : tables) {
            lockedTables.add(new LockingQuery.LockedTable(table, keyCount));
            keyCount += selectKeyColumns(table).size();
        }
        List<Expression> keys = Plans.getColumnReferences(rows)
                .subList(query.types().size(), rows.types().size());
        List<Expression> equalities = new ArrayList<>();
        List<Expression> memberships = new ArrayList<>();
        for (int index = 0; index < keyCount; index++) {
            Expression key = keys.get(index);
            equalities.add(new Expression.Comparison(
                    ComparisonOperator.EQUAL, key, new Expression.Parameter(parameterCount + index, key.type())));
            if (!key.type().isArray()) {
                Expression array = new Expression.Parameter(
                        parameterCount + index, key.type().arrayType());
                memberships.add(new Expression.ArrayComparison(ComparisonOperator.EQUAL, key, array, false));
            }
        }
        Plan candidates = new Plan.Limit(
                new Plan.Project(rows, keys), new Expression.Parameter(parameterCount, SqlType.BIGINT), null);
        return new LockingQuery(
                resultName,
                syntax.waitPolicy(),
                lockedTables,
                isSorted(rows),
                planBounds(limit),
                Optimizer.optimizeQuery(candidates),
                Optimizer.optimizeQuery(Plans.addFilter(rows, equalities)),
                Optimizer.optimizeQuery(Plans.addFilter(rows, memberships)));
    }

    private static boolean isSorted(Plan plan) {
        return plan instanceof Plan.Sort || (plan instanceof Plan.Project project && isSorted(project.input()));
    }

    private static Plan planBounds(Plan.@Nullable Limit limit) {
        return Optimizer.optimizeQuery(new Plan.Project(
                Plans.SINGLE_ROW,
                List.of(
                        Objects.requireNonNullElse(limit == null ? null : limit.count(), NO_BOUND),
                        Objects.requireNonNullElse(limit == null ? null : limit.offset(), NO_BOUND))));
    }
}
