package io.lockstep.audit;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.AggregateSplit;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of a view query. A table scan reads only the worker's shards. Before a join or an aggregation, an
 * exchange sends each row to the worker that scans the shard of its key, unless the row is there already. The results
 * of all workers add up to the query's.
 */
final class DistributedPlan {
    private static final String EXCHANGE_PREFIX = "exchange ";

    /** Sends the rows of {@code input} to the worker of {@code key}, or to worker 0 if {@code key} is null. */
    record Exchange(Plan input, @Nullable Expression key) {}

    /** A plan whose rows are on the worker that the value of each of {@code keyColumns} selects. */
    private record Partitioned(Plan plan, List<Integer> keyColumns) {
        boolean isPartitionedBy(Expression key) {
            return key instanceof Expression.Column column && keyColumns.contains(column.index());
        }

        List<Integer> findKeyIndexes(List<Expression> expressions) {
            return IntStream.range(0, expressions.size())
                    .filter(i -> isPartitionedBy(expressions.get(i)))
                    .boxed()
                    .toList();
        }
    }

    private final List<Exchange> exchanges = new ArrayList<>();
    private final int workerIndex;
    private final Plan root;

    DistributedPlan(Plan query, int workerIndex) {
        this.workerIndex = workerIndex;
        this.root = distribute(LimitTies.breakTies(query)).plan();
    }

    Plan root() {
        return root;
    }

    /** Returns the exchanges, which have the same indexes on every worker. */
    List<Exchange> exchanges() {
        return exchanges;
    }

    /** Returns the index of the exchange that a scan other than a table scan reads. */
    static int getExchangeIndex(Plan.Scan scan) {
        return Integer.parseInt(scan.name().substring(EXCHANGE_PREFIX.length()));
    }

    private Partitioned distribute(Plan plan) {
        return switch (plan) {
            case Plan.TableScan scan -> {
                int keyColumn = scan.table().hasPrimaryKey()
                        ? scan.columns().indexOf(scan.table().getShardKeyColumn())
                        : -1;
                yield new Partitioned(scan, keyColumn < 0 ? List.of() : List.of(keyColumn));
            }
            case Plan.Values _ -> keepOnFirstWorker(plan);
            // Every limit is above a sort, which has gathered its input.
            case Plan.Filter _, Plan.Limit _ -> {
                Partitioned input = distribute(Plans.getInputs(plan).getFirst());
                yield new Partitioned(Plans.mapInputs(plan, _ -> input.plan()), input.keyColumns());
            }
            case Plan.Project node -> {
                Partitioned input = distribute(node.input());
                yield new Partitioned(
                        new Plan.Project(input.plan(), node.expressions()), input.findKeyIndexes(node.expressions()));
            }
            case Plan.Join node -> distributeJoin(node);
            case Plan.Aggregate node -> distributeAggregate(node);
            case Plan.Distinct(Plan input) ->
                distributeAggregate(new Plan.Aggregate(input, Plans.getColumnReferences(input), List.of()));
            case Plan.UnionAll _ ->
                new Partitioned(Plans.mapInputs(plan, input -> distribute(input).plan()), List.of());
            default ->
                new Partitioned(
                        Plans.mapInputs(
                                plan,
                                input -> addExchange(distribute(input).plan(), null)
                                        .plan()),
                        List.of());
        };
    }

    private Partitioned distributeJoin(Plan.Join join) {
        Partitioned left = distribute(join.left());
        Partitioned right = distribute(join.right());
        // The left input is usually the larger one, so it stays where it is if it can.
        int keyIndex = Stream.concat(
                        left.findKeyIndexes(join.leftKeys()).stream(), right.findKeyIndexes(join.rightKeys()).stream())
                .findFirst()
                .orElse(0);
        left = partitionBy(left, join.leftKeys(), keyIndex);
        right = partitionBy(right, join.rightKeys(), keyIndex);
        List<Integer> keyColumns = new ArrayList<>(left.keyColumns());
        if (join.kind() == Plan.JoinKind.INNER) {
            right.keyColumns()
                    .forEach(column -> keyColumns.add(join.left().types().size() + column));
        }
        return new Partitioned(
                new Plan.Join(
                        join.kind(), left.plan(), right.plan(), join.leftKeys(), join.rightKeys(), join.residual()),
                join.kind() == Plan.JoinKind.FULL ? List.of() : keyColumns);
    }

    private Partitioned distributeAggregate(Plan.Aggregate node) {
        Partitioned input = distribute(node.input());
        Plan.Aggregate local = new Plan.Aggregate(input.plan(), node.groupKeys(), node.aggregates());
        List<Integer> keyColumns = input.findKeyIndexes(node.groupKeys());
        if (!keyColumns.isEmpty()) {
            return new Partitioned(local, keyColumns);
        }
        boolean hasKeys = !node.groupKeys().isEmpty();
        AggregateSplit split = AggregateSplit.trySplit(local);
        Plan result = split == null
                ? Plans.mapInputs(
                        node, _ -> partitionBy(input, node.groupKeys(), 0).plan())
                : split.merge(addExchange(
                                split.partial(),
                                hasKeys ? Plans.getColumnReferences(node).getFirst() : null)
                        .plan());
        return hasKeys ? new Partitioned(result, List.of(0)) : keepOnFirstWorker(result);
    }

    private Partitioned partitionBy(Partitioned input, List<Expression> keys, int keyIndex) {
        Expression key = keys.isEmpty() ? null : keys.get(keyIndex);
        return key != null && input.isPartitionedBy(key) ? input : addExchange(input.plan(), key);
    }

    private Partitioned addExchange(Plan input, @Nullable Expression key) {
        exchanges.add(new Exchange(input, key));
        return new Partitioned(
                Plans.scanIntermediateResult(EXCHANGE_PREFIX + (exchanges.size() - 1), input.types()),
                key instanceof Expression.Column column ? List.of(column.index()) : List.of());
    }

    /** Discards the rows that {@code plan} produces without any input on the other workers. */
    private Partitioned keepOnFirstWorker(Plan plan) {
        return new Partitioned(workerIndex == 0 ? plan : new Plan.Filter(plan, Expressions.FALSE), List.of());
    }
}
