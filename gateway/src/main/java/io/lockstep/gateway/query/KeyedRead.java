package io.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.executor.ScanProvider;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.packed.MeteredRows;
import io.lockstep.sql.plan.ConditionalBranches;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.plan.ShardKeyFilter;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A query in which every scan names one shard key value. If the values are equal, one request reads all scans from the
 * shard's leader, atomically and linearizably, and the gateway computes the rest of the plan from their results.
 */
final class KeyedRead {
    private static final String RESULT_PREFIX = "shard result ";

    private final List<Evaluator> shardKeys = new ArrayList<>();
    private final Set<Expression> distinctKeyExpressions = new HashSet<>();
    private final List<ShardPlan> scans = new ArrayList<>();
    private final Plan remainder;

    /** Replaces this read if the shard fails, maybe in a subquery whose branch is not taken. It transfers more rows. */
    private final @Nullable KeyedRead fallback;

    KeyedRead(Catalog catalog, Plan plan) {
        this(catalog, plan, /* isFallback= */ false);
    }

    private KeyedRead(Catalog catalog, Plan plan, boolean isFallback) {
        remainder = replaceScanQueries(plan, isFallback, query -> {
            Expression shardKey = query.scan() instanceof Plan.TableScan scan
                    ? ShardKeyFilter.split(scan.table(), query.filter()).value()
                    : null;
            if (shardKey == null) {
                return null;
            }
            shardKeys.add(ExpressionCompiler.compile(shardKey));
            distinctKeyExpressions.add(shardKey);
            scans.add(ShardPlan.ofQuery(catalog, query));
            return Plans.scanIntermediateResult(
                    RESULT_PREFIX + (scans.size() - 1), Lists.transform(query.outputs(), Expression::type));
        });
        KeyedRead candidate = !isFallback && hasFallibleBranch(plan) ? new KeyedRead(catalog, plan, true) : null;
        fallback = candidate != null && candidate.scanCount() == scanCount() ? candidate : null;
    }

    /**
     * Replaces each largest subtree that reads one relation, unless {@code replacer} returns null. Correlated
     * subqueries are left alone, since their keys vary by row.
     */
    static Plan replaceScanQueries(Plan node, Function<ScanQuery, @Nullable Plan> replacer) {
        return replaceScanQueries(node, /* isFallback= */ false, replacer);
    }

    private static Plan replaceScanQueries(
            Plan node, boolean isFallback, Function<ScanQuery, @Nullable Plan> replacer) {
        ScanQuery query = ScanQuery.match(node);
        if (query != null) {
            return Objects.requireNonNullElse(replacer.apply(query), node);
        }
        return replaceInSubqueries(
                Plans.mapInputs(node, input -> replaceScanQueries(input, isFallback, replacer)), isFallback, replacer);
    }

    private static Plan replaceInSubqueries(
            Plan node, boolean isFallback, Function<ScanQuery, @Nullable Plan> replacer) {
        return Plans.mapExpressions(
                node,
                root -> Expressions.rewrite(
                        root,
                        expression -> expression instanceof Expression.Subquery subquery
                                        && subquery.arguments().isEmpty()
                                ? subquery.withPlan(
                                        isFallback
                                                ? replaceInfallibleScans(subquery.plan(), replacer)
                                                : replaceInSubquery(subquery, replacer))
                                : expression));
    }

    /** The shard runs every scan. So the gateway computes a value that could fail, in case its branch is not taken. */
    private static Plan replaceInSubquery(Expression.Subquery subquery, Function<ScanQuery, @Nullable Plan> replacer) {
        return subquery.kind() == Expression.SubqueryKind.SCALAR
                        && subquery.plan() instanceof Plan.Project project
                        && project.expressions().stream().anyMatch(Expressions::canFail)
                ? replaceInSubqueries(
                        Plans.mapInputs(project, input -> replaceScanQueries(input, replacer)),
                        /* isFallback= */ false,
                        replacer)
                : replaceScanQueries(subquery.plan(), replacer);
    }

    /** Leaves each step that can fail on a row to the gateway, which runs a subquery only when its value is needed. */
    private static Plan replaceInfallibleScans(Plan node, Function<ScanQuery, @Nullable Plan> replacer) {
        ScanQuery query = ScanQuery.match(node);
        if (query != null
                && isInfallible(query.filter())
                && query.outputs().stream().allMatch(KeyedRead::isInfallible)) {
            return Objects.requireNonNullElse(replacer.apply(query), node);
        }
        if (query != null && node instanceof Plan.Filter filter && !isInfallible(filter.predicate())) {
            Map<Boolean, List<Expression>> conjuncts = Expressions.splitConjuncts(filter.predicate()).stream()
                    .collect(Collectors.partitioningBy(KeyedRead::isInfallible));
            return Plans.addFilter(
                    replaceInfallibleScans(
                            Plans.addFilter(filter.input(), requireNonNull(conjuncts.get(true))), replacer),
                    requireNonNull(conjuncts.get(false)));
        }
        return replaceInSubqueries(
                Plans.mapInputs(node, input -> replaceInfallibleScans(input, replacer)),
                /* isFallback= */ true,
                replacer);
    }

    private static boolean isInfallible(Expression expression) {
        return Expressions.splitConjuncts(expression).stream()
                .allMatch(conjunct -> Expressions.isSafeOnAnyRow(conjunct) || !Expressions.canFail(conjunct));
    }

    private static boolean hasFallibleBranch(Plan plan) {
        return Plans.containsExpression(
                plan,
                node -> ConditionalBranches.maySkip(
                        node,
                        operand -> operand instanceof Expression.Subquery subquery
                                && Plans.containsExpression(subquery.plan(), Expressions::canFail)));
    }

    int scanCount() {
        return scans.size();
    }

    /** Returns whether the values are equal for all parameters. */
    boolean hasOneKeyExpression() {
        return distinctKeyExpressions.size() == 1;
    }

    /** Evaluates the shard key value, which is absent if the scans name different ones. */
    LoopFuture<Optional<ByteKey>> evaluateKey(StatementContext context) {
        return context.evaluate(() -> {
            ByteKey key = context.encodeShardKey(shardKeys.getFirst());
            for (int i = 1; i < shardKeys.size(); i++) {
                if (!context.encodeShardKey(shardKeys.get(i)).equals(key)) {
                    return Optional.empty();
                }
            }
            return Optional.of(key);
        });
    }

    LoopFuture<RowSource> open(StatementContext context, ByteKey key) {
        KeyedRead replacement = fallback;
        return replacement == null
                ? openShardRead(context, key)
                : RecoverableRead.execute(
                        context.session(), () -> openShardRead(context, key), _ -> replacement.open(context, key));
    }

    private LoopFuture<RowSource> openShardRead(StatementContext context, ByteKey key) {
        Session session = context.session();
        LoopFuture<byte[]> packing = SessionWork.compute(session, () -> MeteredRows.encodeRow(context.parameters()));
        return packing.thenCompose(parameters -> readScans(session, key, parameters))
                .thenApply(results -> {
                    if (remainder instanceof Plan.SystemScan) {
                        return RowSource.of(results.getFirst().decodeRowsLazily());
                    }
                    ScanProvider provider = query -> {
                        String name = query.scan().name();
                        return name.startsWith(RESULT_PREFIX)
                                ? RowSource.of(results.get(Integer.parseInt(name.substring(RESULT_PREFIX.length())))
                                        .decodeRowsLazily())
                                : RowSources.openSystemView(context, name);
                    };
                    return RowSources.holdMemory(
                            context.session(),
                            StatementResult.sumPackedBytes(results),
                            "the rows under a shard key value",
                            () -> ClusterScans.execute(remainder, context, provider));
                });
    }

    private LoopFuture<List<StatementResult>> readScans(Session session, ByteKey key, byte[] parameters) {
        List<ShardCall> calls = List.copyOf(Lists.transform(scans, scan -> ShardCall.ofQuery(scan, parameters)));
        Transaction transaction = session.transaction();
        if (transaction.isolation().locksReads()
                || session.coordinator().rows().getLockedKeys().contains(key)) {

            calls.forEach(call -> transaction.enqueue(key, call));
            return session.coordinator().rows().flush().thenApply(_ -> Lists.transform(calls, ShardCall::getResult));
        }
        transaction.isolation().recordReadWithoutLock();
        return session.callShard(
                        () -> session.lane().shards().read(key.bytes(), calls, transaction.createStatementOptions()))
                .thenApply(ShardResult::statements);
    }
}
