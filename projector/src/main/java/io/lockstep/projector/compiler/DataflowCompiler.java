package io.lockstep.projector.compiler;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.lockstep.projector.operator.ConsolidateOperator;
import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.projector.operator.KeyEncoder;
import io.lockstep.projector.operator.LookupEncoder;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.SpineEncoder;
import io.lockstep.projector.operator.TopKOperator;
import io.lockstep.projector.operator.UnionOperator;
import io.lockstep.projector.operator.lookup.LookupDistributor;
import io.lockstep.projector.stage.StageOutput;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.PackedRow;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Compiles the spine and the lookups of an index, and routes their changes to the view partitions. */
public final class DataflowCompiler {
    /** Rows together with the view partition that stores each. */
    private record RoutedRows(Fragment rows, ToIntFunction<PackedRow> viewPartition) {}

    /** Creates an operator that passes changes of the view to {@code sink}. */
    private interface Encoder {
        Operator create(OperatorResources resources, Consumer<EncodedChange> sink);

        default Operator createRoot(OperatorResources resources) {
            return create(resources, resources.viewOutput());
        }
    }

    private final IndexLayout layout;
    private final int partitionCount;
    private final int viewPartitionCount;
    private final boolean truncatesLongKeys;
    private final boolean reordersInitialStep;
    private final FragmentBuilder builder;
    private final PlanCompiler plans;

    private DataflowCompiler(DataflowDefinition definition) {
        layout = definition.planLayout();
        truncatesLongKeys = definition.truncatesLongKeys();
        reordersInitialStep = definition.reordersInitialStep();
        partitionCount = definition.projectorPartitions();
        viewPartitionCount = definition.viewPartitions();
        builder = new FragmentBuilder(definition);
        plans = new PlanCompiler(builder);
    }

    public static List<CompiledStage> compile(DataflowDefinition definition) {
        return new DataflowCompiler(definition).compileStages(definition.isChangeFeed());
    }

    private List<CompiledStage> compileStages(boolean isChangeFeed) {
        Fragment spineInput = plans.compileInputOf(layout.spine(), Lists.transform(layout.keys(), SortKey::column));
        List<Encoder> encoders = new ArrayList<>(List.of(encodeSpine(spineInput)));
        Map<List<Integer>, List<Integer>> lookupsByReferenceColumns = new LinkedHashMap<>();
        for (int index = 0; index < layout.lookups().size(); index++) {
            IndexLayout.Lookup lookup = layout.lookups().get(index);
            if (lookup.source() != null) {
                continue;
            }
            if (lookup.distribution() == IndexLayout.Distribution.REFERENCED) {
                lookupsByReferenceColumns
                        .computeIfAbsent(lookup.referenceColumns(), _ -> new ArrayList<>())
                        .add(index);
            } else {
                encoders.add(encodeLookup(index, routeLookupRows(lookup)));
            }
        }
        lookupsByReferenceColumns.values().forEach(indexes -> encoders.add(encodeReferencedLookups(indexes)));
        Encoder union = (resources, sink) -> new UnionOperator(encoders.stream()
                .map(encoder -> encoder.create(resources, sink))
                .toList());
        Encoder gathered = partitionCount > 1 ? relayToViewStage(union) : union;
        Encoder changes = isChangeFeed
                ? consolidate(gathered)
                : needsInitialSort(spineInput) ? sortInitialChanges(gathered) : gathered;
        List<CompiledStage> stages = new ArrayList<>(builder.finishedStages());
        stages.add(new CompiledStage(
                StreamId.VIEW_STAGE,
                builder.computeNextDepth(),
                getViewStagePartitionCount(),
                this::routeToViewPartitions,
                changes::createRoot));
        return stages;
    }

    /**
     * Rows that are partitioned by the leading index key already arrive in runs. A flat join can have any number of rows, and
     * only the view's limits stop it early.
     */
    private boolean needsInitialSort(Fragment spineInput) {
        return reordersInitialStep
                && !layout.keys().isEmpty()
                && !layout.hasFlatJoin()
                && !(layout.spine().expressions().get(getPartitionColumn()) instanceof Expression.Column leadingKey
                        && spineInput.partitionColumns() != null
                        && spineInput.partitionColumns().equals(List.of(leadingKey.index())));
    }

    private static Encoder sortInitialChanges(Encoder input) {
        return (resources, sink) -> resources.sortInitialChanges(inputSink -> input.create(resources, inputSink), sink);
    }

    private Encoder relayToViewStage(Encoder input) {
        int stageIndex = builder.finishStage(builder.computeNextDepth(), input::createRoot, _ -> routeToViewStage());
        return (resources, sink) -> resources.openRelay(stageIndex, sink);
    }

    /** A view replica publishes whole cuts, but a subscriber would see the rows that exist only within a step. */
    private static Encoder consolidate(Encoder input) {
        return (resources, sink) -> new ConsolidateOperator(
                resources.context(), resources.state(), inputSink -> input.create(resources, inputSink), sink);
    }

    private Encoder encodeSpine(Fragment rows) {
        boolean isFilteredByLookups =
                layout.aggregation() == null && !layout.filter().equals(Expressions.TRUE);
        Fragment input = isFilteredByLookups ? builder.dropUnchangedRows(rows) : rows;
        ToIntFunction<PackedRow> viewPartition = routeByColumn(layout.keys().isEmpty() ? 0 : getPartitionColumn());
        return (resources, sink) -> new SpineEncoder(
                resources.context(),
                input.source().apply(resources),
                input.bindAllToSource(layout.spine().expressions()),
                layout.keys(),
                layout.grouping(),
                truncatesLongKeys && layout.grouping() == null,
                viewPartition,
                sink);
    }

    private Encoder encodeLookup(int index, RoutedRows routed) {
        IndexLayout.Lookup lookup = layout.lookups().get(index);
        return (resources, sink) -> new LookupEncoder(
                resources.context(),
                routed.rows().createOperator(resources),
                index,
                lookup,
                routed.viewPartition(),
                sink);
    }

    /** Encodes the lookups {@code indexes}, which have the same reference columns. */
    private Encoder encodeReferencedLookups(List<Integer> indexes) {
        List<IndexLayout.Lookup> lookups = Lists.transform(indexes, layout.lookups()::get);
        int keyCount = lookups.getFirst().referenceColumns().size();
        List<Fragment> sources = new ArrayList<>();
        lookups.forEach(lookup -> sources.add(compileLookupRows(lookup)));
        sources.add(compileReferences(lookups.getFirst()));
        List<Fragment> inputs = builder.collocateAll(sources, keyCount);
        return (resources, sink) -> {
            List<LookupDistributor.Input> encoded = new ArrayList<>();
            for (int index : indexes) {
                Encoder encoder = encodeLookup(
                        index, new RoutedRows(inputs.get(encoded.size()), _ -> EncodedChange.ALL_PARTITIONS));
                encoded.add(new LookupDistributor.Input(
                        ChangeFormat.FIRST_LOOKUP_CHANNEL + index,
                        lookupSink -> encoder.create(resources, lookupSink)));
            }
            Operator references = inputs.getLast().createOperator(resources);
            return new LookupDistributor(resources.context(), resources.state(), encoded, references, keyCount, sink);
        };
    }

    /** Returns the rows of {@code lookup}, of which at most one has a given key at any point of a step. */
    private Fragment compileLookupRows(IndexLayout.Lookup lookup) {
        List<Integer> keyColumns = Plans.getOrdinals(lookup.referenceColumns().size());
        Fragment rows = plans.compile(lookup.plan());
        if (!isUniqueWithinSteps(lookup.plan(), rows.getColumns().subList(0, keyColumns.size()))) {
            rows = builder.selectTopK(rows, new TopKOperator.Window(Ints.toArray(keyColumns), List.of(), 0, 1));
        }
        return rows;
    }

    /** Returns each row of {@code lookup} once for every view partition that stores it. */
    private RoutedRows routeLookupRows(IndexLayout.Lookup lookup) {
        Fragment rows = compileLookupRows(lookup);
        return switch (lookup.distribution()) {
            case REPLICATED -> new RoutedRows(rows, _ -> EncodedChange.ALL_PARTITIONS);
            case CO_PARTITIONED ->
                new RoutedRows(rows, routeByColumn(lookup.referenceColumns().indexOf(getPartitionColumn())));
            case REFERENCED -> {
                List<Integer> keyColumns =
                        Plans.getOrdinals(lookup.referenceColumns().size());
                Fragment references = builder.aggregate(compileReferences(lookup), keyColumns.size() + 1, List.of());
                Fragment joined = builder.join(
                        Plan.JoinKind.INNER,
                        new FragmentBuilder.JoinSide(builder.pairUpdates(rows, false), keyColumns),
                        new FragmentBuilder.JoinSide(references, keyColumns),
                        Expressions.TRUE);
                yield new RoutedRows(joined, row -> (int) row.getLong(row.fieldCount() - 1));
            }
        };
    }

    /** Returns the key and the view partition of every row that references {@code lookup}. */
    private Fragment compileReferences(IndexLayout.Lookup lookup) {
        List<Integer> references = lookup.referenceColumns();
        int parentIndex = layout.findLookupOf(references.getFirst());
        RoutedRows source;
        List<Integer> sourceColumns;
        if (parentIndex < 0) {
            List<Expression> columns = new ArrayList<>(
                    Lists.transform(references, layout.getReferencingRows().expressions()::get));
            layout.keys().stream()
                    .limit(1)
                    .forEach(key -> columns.add(
                            layout.getReferencingRows().expressions().get(key.column())));
            source = new RoutedRows(
                    plans.compile(new Plan.Project(layout.getReferencingRows().input(), columns)),
                    routeByColumn(references.size()));
            sourceColumns = Plans.getOrdinals(references.size());
        } else {
            IndexLayout.Lookup parent = layout.lookups().get(parentIndex);
            source = routeLookupRows(parent);
            int shift = parent.referenceColumns().size() - layout.getLookupOffset(parentIndex);
            sourceColumns = Lists.transform(references, column -> column + shift);
        }
        return builder.appendPartition(source.rows(), sourceColumns, source.viewPartition());
    }

    /**
     * Returns whether the old row of a key is always retracted before the new one is inserted. Other plans are unique
     * only at the end of a step, for example when a row moves between partitions.
     */
    private static boolean isUniqueWithinSteps(Plan plan, List<Expression> keys) {
        return switch (plan) {
            case Plan.TableScan _ -> true;
            case Plan.Filter filter -> isUniqueWithinSteps(filter.input(), keys);
            case Plan.Project project ->
                isUniqueWithinSteps(
                        project.input(),
                        Lists.transform(keys, key -> Expressions.substituteColumns(key, project.expressions())));
            case Plan.Aggregate aggregate ->
                keys.containsAll(Plans.getColumnReferences(plan)
                        .subList(0, aggregate.groupKeys().size()));
            default -> false;
        };
    }

    private int getPartitionColumn() {
        return layout.keys().getFirst().column();
    }

    private ToIntFunction<PackedRow> routeByColumn(int column) {
        return viewPartitionCount == 1 || layout.keys().isEmpty()
                ? _ -> 0
                : KeyEncoder.ofColumns(column).createPartitioner(viewPartitionCount);
    }

    private int getViewStagePartitionCount() {
        return Math.min(partitionCount, viewPartitionCount);
    }

    private StageOutput.Routing routeToViewStage() {
        return StageOutput.Routing.ofViewChanges(
                IntStream.range(0, getViewStagePartitionCount()).toArray(),
                viewPartitionCount,
                viewPartition -> viewPartition % partitionCount);
    }

    private StageOutput.Routing routeToViewPartitions(int partition) {
        int[] viewPartitions = IntStream.range(0, viewPartitionCount)
                .filter(viewPartition -> viewPartition % partitionCount == partition)
                .toArray();
        return StageOutput.Routing.ofViewChanges(
                viewPartitions, viewPartitionCount, viewPartition -> viewPartition / partitionCount);
    }
}
