package io.lockstep.audit.plan;

import com.google.common.collect.Iterables;
import io.lockstep.protocol.audit.Fragment;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.AggregateSplit;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts queries into fragments. Before a join or an aggregation, an exchange sends each row to the partition of the shard
 * of its key, unless the row is there already. A fragment that scans a table reads nothing else, so that all such
 * fragments can share one scan. Equal fragments of different queries are computed once.
 */
final class FragmentPlanner {
    /**
     * A fragment, whose id is its index in {@link #listFragments}.
     *
     * @param inputIds the fragment that each input reads
     */
    record PlannedFragment(Fragment fragment, List<Integer> inputIds, Parallelism parallelism) {}

    /** A plan whose rows are in the partition that the value of each of {@code keyColumns} selects. */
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

    private record FragmentKey(ByteKey plan, Fragment.Exchange output, Parallelism parallelism) {}

    private final List<PlannedFragment> fragments = new ArrayList<>();
    private final Map<FragmentKey, Integer> idsByKey = new HashMap<>();

    /** Returns the id of the fragment whose rows, in all partitions together, are those of {@code query}. */
    int addQuery(Plan query, Fragment.Digest output) {
        Plan root = distribute(LimitTies.breakTies(query)).plan();
        return addFragment(root, output, chooseParallelism(root));
    }

    /** Returns the fragments, each after its inputs. */
    List<PlannedFragment> listFragments() {
        return fragments;
    }

    private Partitioned distribute(Plan plan) {
        return switch (plan) {
            case Plan.TableScan scan -> {
                int keyColumn = scan.table().hasPrimaryKey()
                        ? scan.columns().indexOf(scan.table().getShardKeyColumn())
                        : -1;
                yield new Partitioned(scan, keyColumn < 0 ? List.of() : List.of(keyColumn));
            }
            case Plan.Values _ -> computeOnce(plan);
            // Every limit is above a sort, which has gathered its input.
            case Plan.Filter _, Plan.Unnest _, Plan.Limit _ -> {
                Partitioned input = distribute(Plans.getInputs(plan).getFirst());
                yield new Partitioned(Plans.mapInputs(plan, _ -> input.plan()), input.keyColumns());
            }
            case Plan.Project node -> {
                Partitioned input = distribute(node.input());
                yield new Partitioned(
                        new Plan.Project(input.plan(), node.expressions()), input.findKeyIndexes(node.expressions()));
            }
            case Plan.Window node -> {
                List<Expression> keys = node.partitionColumns().stream()
                        .map(Plans.getColumnReferences(node)::get)
                        .toList();
                Partitioned input = partitionBy(distribute(node.input()), keys, 0);
                yield new Partitioned(Plans.mapInputs(plan, _ -> input.plan()), input.keyColumns());
            }
            case Plan.Join node -> distributeJoin(node);
            case Plan.Aggregate node -> distributeAggregate(node);
            case Plan.Distinct(Plan input) ->
                distributeAggregate(new Plan.Aggregate(input, Plans.getColumnReferences(input), List.of()));
            case Plan.UnionAll _ ->
                new Partitioned(
                        Plans.mapInputs(
                                plan, input -> separateScan(distribute(input)).plan()),
                        List.of());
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
        left = separateScan(partitionBy(left, join.leftKeys(), keyIndex));
        right = separateScan(partitionBy(right, join.rightKeys(), keyIndex));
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
                                hasKeys ? Plans.getColumnReferences(node).getFirst() : null,
                                chooseParallelism(input.plan()))
                        .plan());
        return hasKeys ? new Partitioned(result, List.of(0)) : computeOnce(result);
    }

    private Partitioned partitionBy(Partitioned input, List<Expression> keys, int keyIndex) {
        Expression key = keys.isEmpty() ? null : keys.get(keyIndex);
        return key != null && input.isPartitionedBy(key) ? input : addExchange(input.plan(), key);
    }

    private Partitioned addExchange(Plan input, @Nullable Expression key) {
        return addExchange(input, key, chooseParallelism(input));
    }

    /** Without {@code key}, all rows go to the first partition. */
    private Partitioned addExchange(Plan input, @Nullable Expression key, Parallelism parallelism) {
        int columnCount = input.types().size();
        if (key instanceof Expression.Column column) {
            return new Partitioned(storeRows(input, columnCount, column.index(), parallelism), List.of(column.index()));
        }
        if (key == null) {
            return new Partitioned(
                    storeRows(input, columnCount, Fragment.Exchange.FIRST_PARTITION, parallelism), List.of());
        }
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(input));
        columns.add(key);
        return new Partitioned(
                storeRows(new Plan.Project(input, columns), columnCount, columnCount, parallelism), List.of());
    }

    /** Ends the fragment of {@code input} if it scans a table. Its rows stay in their partition. */
    private Partitioned separateScan(Partitioned input) {
        Plan plan = input.plan();
        return findTableScan(plan) == null
                ? input
                : new Partitioned(
                        storeRows(plan, plan.types().size(), Fragment.Exchange.SAME_PARTITION, Parallelism.PARTITIONS),
                        input.keyColumns());
    }

    /** Runs {@code plan}, which produces rows without any input, only for the first partition. */
    private Partitioned computeOnce(Plan plan) {
        return addExchange(plan, null, Parallelism.NONE);
    }

    /** Returns a leaf that reads the first {@code columnCount} columns of {@code input}, and has the id of its fragment as index. */
    private Plan storeRows(Plan input, int columnCount, int keyColumn, Parallelism parallelism) {
        var output = new Fragment.Exchange(columnCount, keyColumn);
        int id = idsByKey.computeIfAbsent(
                new FragmentKey(new ByteKey(Plans.computeFingerprint(input)), output, parallelism),
                _ -> addFragment(input, output, parallelism));
        return Fragment.scanInput(id, input.types().subList(0, columnCount));
    }

    private int addFragment(Plan plan, Fragment.Output output, Parallelism parallelism) {
        List<Integer> inputIds = new ArrayList<>();
        fragments.add(new PlannedFragment(new Fragment(numberInputs(plan, inputIds), output), inputIds, parallelism));
        return fragments.size() - 1;
    }

    /** Numbers the inputs of {@code plan} from left to right, and adds the ids of their fragments to {@code inputIds}. */
    private static Plan numberInputs(Plan plan, List<Integer> inputIds) {
        if (plan instanceof Plan.SystemScan scan) {
            inputIds.add(Fragment.getInputIndex(scan));
            return Fragment.scanInput(inputIds.size() - 1, scan.types());
        }
        return Plans.mapInputs(plan, input -> numberInputs(input, inputIds));
    }

    private static Parallelism chooseParallelism(Plan plan) {
        return switch (plan) {
            case Plan.SystemScan _ -> Parallelism.FIRST_INPUT_ROWS;
            case Plan.Filter _, Plan.Project _, Plan.Unnest _ ->
                chooseParallelism(Plans.getInputs(plan).getFirst());
            case Plan.Join join when join.kind() != Plan.JoinKind.FULL -> chooseParallelism(join.left());
            default -> Parallelism.PARTITIONS;
        };
    }

    static Plan.@Nullable TableScan findTableScan(Plan plan) {
        return Iterables.getFirst(Iterables.filter(Plans.getScans(plan), Plan.TableScan.class), null);
    }
}
