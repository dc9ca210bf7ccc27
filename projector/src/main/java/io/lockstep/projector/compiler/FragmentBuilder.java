package io.lockstep.projector.compiler;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.lockstep.projector.operator.FanOutBuffer;
import io.lockstep.projector.operator.GroupTagOperator;
import io.lockstep.projector.operator.JoinOperator;
import io.lockstep.projector.operator.KeyEncoder;
import io.lockstep.projector.operator.MapOperator;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.Projection;
import io.lockstep.projector.operator.RankOperator;
import io.lockstep.projector.operator.SingleRowOperator;
import io.lockstep.projector.operator.TopKOperator;
import io.lockstep.projector.operator.UnchangedRowFilter;
import io.lockstep.projector.operator.UnionOperator;
import io.lockstep.projector.operator.UnnestOperator;
import io.lockstep.projector.operator.UpdatePairingOperator;
import io.lockstep.projector.operator.aggregate.AggregateOperator;
import io.lockstep.projector.stage.StageOutput;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Composes operators, and ends a stage with an exchange when the next operator needs its rows partitioned otherwise. */
final class FragmentBuilder {
    /** The rows of one side of a join, whose first {@code columnCount} columns appear in the output. */
    record JoinSide(Fragment rows, List<Integer> keyColumns, int columnCount, List<Integer> storedColumns) {
        JoinSide(Fragment rows, List<Integer> keyColumns) {
            this(rows, keyColumns, rows.columnCount(), Plans.getOrdinals(rows.columnCount()));
        }
    }

    private final int partitionCount;
    private final int shardCount;
    private final boolean interleavesUpdates;
    private final boolean buffersFanOuts;
    private final List<CompiledStage> finishedStages = new ArrayList<>();

    FragmentBuilder(DataflowDefinition definition) {
        partitionCount = definition.projectorPartitions();
        shardCount = definition.startCut().shardCount();
        interleavesUpdates = definition.interleavesJoinedUpdates();
        buffersFanOuts = definition.fanOutBudgetRows() > 0;
    }

    List<CompiledStage> finishedStages() {
        return finishedStages;
    }

    /** Returns the depth of a stage that reads, directly or not, all finished ones. */
    int computeNextDepth() {
        return finishedStages.stream()
                .mapToInt(stage -> stage.depth() + 1)
                .max()
                .orElse(0);
    }

    Fragment createSingleRow() {
        return new Fragment(
                0,
                List.of(),
                List.of(),
                resources -> new SingleRowOperator(resources.context(), ownsEmptyKey(resources)));
    }

    Fragment filter(Fragment input, Expression predicate) {
        PackedExpression compiled = PackedExpression.compile(input.bindToSource(predicate));
        return new Fragment(
                input.depth(),
                input.types(),
                input.partitionColumns(),
                input.selection(),
                resources -> MapOperator.createFilter(
                        resources.context(), input.source().apply(resources), compiled));
    }

    Fragment project(Fragment input, List<Expression> expressions) {
        if (expressions.equals(input.getColumns())) {
            return input;
        }
        List<SqlType> types = expressions.stream().map(Expression::type).toList();
        List<Integer> partitionColumns = findPartitionColumns(input, expressions);
        List<Expression> bound = input.bindAllToSource(expressions);
        if (bound.stream().allMatch(FragmentBuilder::isSelectable)) {
            return new Fragment(input.depth(), types, partitionColumns, bound, input.source());
        }
        Projection projection = Projection.compile(bound);
        return new Fragment(
                input.depth(),
                types,
                partitionColumns,
                resources -> MapOperator.createProjection(
                        resources.context(), input.source().apply(resources), projection));
    }

    /** Replaces each row by its {@code columns} and then its {@code partition}. */
    Fragment appendPartition(Fragment input, List<Integer> columns, ToIntFunction<PackedRow> partition) {
        return new Fragment(
                input.depth(),
                concatenate(Lists.transform(columns, input.types()::get), List.of(SqlType.INTEGER)),
                findPartitionColumns(input, Lists.transform(columns, input::getColumn)),
                resources -> MapOperator.createPartitionAppender(
                        resources.context(), input.createOperator(resources), Ints.toArray(columns), partition));
    }

    Fragment pairUpdates(Fragment input, boolean emitsInsertionFirst) {
        return new Fragment(
                input.depth(),
                input.types(),
                input.partitionColumns(),
                resources -> new UpdatePairingOperator(
                        resources.context(), input.createOperator(resources), emitsInsertionFirst));
    }

    Fragment dropUnchangedRows(Fragment input) {
        return new Fragment(
                input.depth(),
                input.types(),
                input.partitionColumns(),
                resources -> new UnchangedRowFilter(resources.context(), input.createOperator(resources)));
    }

    Fragment union(List<Fragment> inputs) {
        return new Fragment(
                findMaxDepth(inputs),
                inputs.getFirst().types(),
                null,
                resources -> new UnionOperator(inputs.stream()
                        .map(input -> input.createOperator(resources))
                        .toList()));
    }

    /** The rows of {@code input} are {@code keyCount} group keys and then the argument of each call. */
    Fragment aggregate(Fragment input, int keyCount, List<AggregateCall> calls) {
        Fragment rows = collocate(input, Plans.getOrdinals(keyCount));
        List<SqlType> keyTypes = input.types().subList(0, keyCount);
        return new Fragment(
                rows.depth(),
                concatenate(keyTypes, Lists.transform(calls, AggregateCall::type)),
                rows.partitionColumns(),
                resources -> new AggregateOperator(
                        resources.context(),
                        resources.state(),
                        createAggregateInput(rows, keyCount, resources),
                        keyTypes,
                        calls,
                        ownsEmptyKey(resources)));
    }

    Fragment selectTopK(Fragment input, TopKOperator.Window window) {
        Fragment rows = collocate(input, Ints.asList(window.groupColumns()));
        return new Fragment(
                rows.depth(),
                input.types(),
                rows.partitionColumns(),
                resources -> new TopKOperator(
                        resources.context(), resources.state(), rows.createOperator(resources), window));
    }

    /** Keeps the rows of {@code input} whose rank in {@code window} is at most {@code maxRank}, and appends that rank. */
    Fragment rank(Fragment input, Plan.Window window, long maxRank) {
        Fragment rows = collocate(input, window.partitionColumns());
        return new Fragment(
                rows.depth(),
                window.types(),
                rows.partitionColumns(),
                resources -> new RankOperator(
                        resources.context(), resources.state(), rows.createOperator(resources), window, maxRank));
    }

    Fragment tagLargeGroups(Fragment input, Plan.TagLargeGroups node) {
        Fragment rows = collocate(input, node.groupColumns());
        return new Fragment(
                rows.depth(),
                input.types(),
                rows.partitionColumns(),
                resources -> new GroupTagOperator(
                        resources.context(), resources.state(), rows.createOperator(resources), node));
    }

    /** The last column of {@code input} is the array. */
    Fragment unnest(Fragment input, List<SqlType> outputTypes) {
        int arrayColumn = input.columnCount() - 1;
        return new Fragment(
                input.depth(),
                outputTypes,
                findPartitionColumns(input, input.getColumns().subList(0, arrayColumn)),
                resources -> new UnnestOperator(resources.context(), input.createOperator(resources), arrayColumn));
    }

    Fragment join(Plan.JoinKind kind, JoinSide left, JoinSide right, Expression residual) {
        List<Integer> keyIndexes = choosePartitionKeys(List.of(left, right));
        List<Integer> leftColumns =
                keyIndexes.stream().map(left.keyColumns()::get).toList();
        Fragment leftRows = partitionBy(left.rows(), leftColumns);
        Fragment rightRows = partitionBy(
                right.rows(), keyIndexes.stream().map(right.keyColumns()::get).toList());
        List<SqlType> types = concatenate(
                leftRows.types().subList(0, left.columnCount()),
                rightRows.types().subList(0, right.columnCount()));
        List<Integer> outputColumns = Stream.concat(
                        left.storedColumns().stream(),
                        right.storedColumns().stream().map(column -> left.columnCount() + column))
                .toList();
        List<Expression> selection = Fragment.selectFields(
                types,
                IntStream.range(0, types.size()).map(outputColumns::indexOf).toArray());
        PackedExpression predicate = residual.equals(Expressions.TRUE)
                ? null
                : PackedExpression.compile(Expressions.substituteColumns(residual, selection));
        return new Fragment(
                findMaxDepth(List.of(leftRows, rightRows)),
                types,
                kind == Plan.JoinKind.FULL || leftColumns.stream().anyMatch(column -> column >= left.columnCount())
                        ? null
                        : leftColumns,
                selection,
                resources -> new JoinOperator(
                        resources.context(),
                        resources.state(),
                        createJoinInput(
                                left, leftRows, kind != Plan.JoinKind.INNER, kind == Plan.JoinKind.FULL, resources),
                        createJoinInput(
                                right, rightRows, kind == Plan.JoinKind.FULL, kind != Plan.JoinKind.INNER, resources),
                        predicate,
                        interleavesUpdates));
    }

    /** Brings the rows of all {@code inputs} that are equal in their first {@code keyCount} columns to one partition. */
    List<Fragment> collocateAll(List<Fragment> inputs, int keyCount) {
        List<Integer> keyColumns =
                choosePartitionKeys(Lists.transform(inputs, rows -> new JoinSide(rows, Plans.getOrdinals(keyCount))));
        return inputs.stream().map(input -> partitionBy(input, keyColumns)).toList();
    }

    /** Adds a stage that runs on every partition, and returns its index. */
    int finishStage(
            int depth, Function<OperatorResources, Operator> rootFactory, IntFunction<StageOutput.Routing> routing) {
        int stageIndex = finishedStages.size() + 1;
        finishedStages.add(new CompiledStage(stageIndex, depth, partitionCount, routing, rootFactory));
        return stageIndex;
    }

    /** Returns the positions of the partition columns of {@code input} in {@code expressions}, or null if one is missing. */
    private static @Nullable List<Integer> findPartitionColumns(Fragment input, List<Expression> expressions) {
        if (input.partitionColumns() == null) {
            return null;
        }
        List<Integer> positions = input.partitionColumns().stream()
                .map(column -> expressions.indexOf(input.getColumn(column)))
                .toList();
        return positions.contains(-1) ? null : positions;
    }

    private static int findMaxDepth(List<Fragment> inputs) {
        return inputs.stream().mapToInt(Fragment::depth).max().orElse(0);
    }

    private static boolean isSelectable(Expression expression) {
        return expression instanceof Expression.Column
                || (expression instanceof Expression.Literal literal
                        && (literal.value() == null || literal.equals(Expressions.TRUE)));
    }

    /** Prefers the keys by which one side is partitioned already, which saves its exchange. */
    private static List<Integer> choosePartitionKeys(List<JoinSide> sides) {
        for (JoinSide side : sides) {
            List<Integer> columns = side.rows().partitionColumns();
            if (columns != null && !columns.isEmpty() && side.keyColumns().containsAll(columns)) {
                return columns.stream().map(side.keyColumns()::indexOf).toList();
            }
        }
        return Plans.getOrdinals(sides.getFirst().keyColumns().size());
    }

    /** Reads through the selection of {@code rows}, unless a key is a constant. */
    private static AggregateOperator.Input createAggregateInput(
            Fragment rows, int keyCount, OperatorResources resources) {
        List<Expression> selected = rows.bindAllToSource(rows.getColumns());
        boolean readsSource = selected.subList(0, keyCount).stream().allMatch(Expression.Column.class::isInstance);
        int[] fields = (readsSource ? selected : rows.getColumns())
                .stream()
                        .mapToInt(expression -> expression instanceof Expression.Column column
                                ? column.index()
                                : expression.equals(Expressions.TRUE)
                                        ? AggregateOperator.Input.ALWAYS_TRUE
                                        : AggregateOperator.Input.ALWAYS_NULL)
                        .toArray();
        return new AggregateOperator.Input(
                readsSource ? rows.source().apply(resources) : rows.createOperator(resources),
                Arrays.copyOf(fields, keyCount),
                Arrays.copyOfRange(fields, keyCount, fields.length));
    }

    private JoinOperator.Input createJoinInput(
            JoinSide side, Fragment rows, boolean isPreserved, boolean isNullExtended, OperatorResources resources) {
        var input = new JoinOperator.Input(
                rows.createOperator(resources),
                Ints.toArray(side.keyColumns()),
                Ints.toArray(side.storedColumns()),
                isPreserved);
        return buffersFanOuts
                ? new JoinOperator.Input(
                        new FanOutBuffer(resources.context(), resources.state(), input, isNullExtended),
                        input.keyColumns(),
                        input.storedColumns(),
                        isPreserved)
                : input;
    }

    /** Brings the rows that are equal in {@code columns} to one partition. */
    private Fragment collocate(Fragment input, List<Integer> columns) {
        return input.partitionColumns() != null && columns.containsAll(input.partitionColumns())
                ? input
                : partitionBy(input, columns);
    }

    private Fragment partitionBy(Fragment input, List<Integer> columns) {
        if (partitionCount == 1 || columns.equals(input.partitionColumns())) {
            return input;
        }
        int[] keyColumns = Ints.toArray(columns);
        int[] consumers = IntStream.range(0, partitionCount).toArray();
        ToIntFunction<PackedRow> shard = KeyEncoder.ofColumns(keyColumns).createPartitioner(shardCount);
        ToIntFunction<PackedRow> destination = row -> getPartitionOf(shard.applyAsInt(row));
        int stageIndex = finishStage(
                input.depth(),
                input::createOperator,
                partition -> StageOutput.Routing.ofRows(consumers, destination, partition));
        return new Fragment(input.depth() + 1, input.types(), columns, resources -> resources.openExchange(stageIndex));
    }

    /** Rows are routed through the shard of their key, so that a table is partitioned by its shard key without an exchange. */
    private int getPartitionOf(int shardId) {
        return shardId % partitionCount;
    }

    private boolean ownsEmptyKey(OperatorResources resources) {
        return resources.partition() == getPartitionOf(KeyCodec.partitionOf(new byte[0], shardCount));
    }

    private static List<SqlType> concatenate(List<SqlType> first, List<SqlType> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
