package io.lockstep.audit.worker;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.audit.AuditJob;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.layout.ChecksumTerm;
import io.lockstep.protocol.layout.TermHasher;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.executor.ColumnDecoder;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Computes from row images what log entries add to the checksums of view partitions. It uses the batch executor's evaluator,
 * and no code of the projector. Immutable.
 */
final class ChangeSummer {
    /** A wider row is not decoded. Its views probably store it outside their checksum too. */
    private static final int MAX_IMAGE_BYTES = 64 << 10;

    /** Each dataflow has a counter of the rows that were not evaluated, a sum for all partitions, and one for each. */
    private static final int SKIPPED_ROWS_SLOT = 0;

    private static final int ALL_PARTITIONS_SLOT = 1;
    private static final int FIRST_PARTITION_SLOT = 2;

    /** The payload of an entry whose changes belong to {@code cut}. */
    record CutEntry(long cut, byte[] payload) {}

    /** What some entries add to each interval. The sum of one with skipped rows is meaningless. */
    record Sums(long[] sums, long[] skippedRowCounts) {
        Sums(int intervalCount) {
            this(new long[intervalCount], new long[intervalCount]);
        }

        void add(Sums other) {
            for (int index = 0; index < sums.length; index++) {
                sums[index] += other.sums[index];
                skippedRowCounts[index] += other.skippedRowCounts[index];
            }
        }
    }

    /** Once the entries up to {@code cut} are summed, the running sums count for an interval with {@code sign}. */
    private record Boundary(long cut, int intervalIndex, int sign) {}

    private final List<AuditJob.ChecksumInterval> intervals;
    private final List<Boundary> boundaries = new ArrayList<>();
    private final Long2IntMap firstSlotsByDataflowId = new Long2IntOpenHashMap();
    private final Long2ObjectMap<List<CompiledTerm>> termsByStorageId = new Long2ObjectOpenHashMap<>();
    private int slotCount;

    /** {@code dataflows} has those of all {@code intervals}. */
    ChangeSummer(List<AuditJob.ChecksumInterval> intervals, Map<Long, Dataflow> dataflows) {
        this.intervals = intervals;
        for (int index = 0; index < intervals.size(); index++) {
            AuditJob.ChecksumInterval interval = intervals.get(index);
            boundaries.add(new Boundary(interval.afterCut(), index, -1));
            boundaries.add(new Boundary(interval.lastCut(), index, 1));
            if (!firstSlotsByDataflowId.containsKey(interval.dataflowId())) {
                addDataflow(requireNonNull(dataflows.get(interval.dataflowId())).definition());
            }
        }
        boundaries.sort(Comparator.comparingLong(Boundary::cut));
    }

    /** {@code entries} are in the order of their cuts. Charges the {@link WorkMeter}. */
    Sums sumEntries(List<CutEntry> entries) {
        long[] slots = new long[slotCount];
        var result = new Sums(intervals.size());
        var change = new RowChangeCursor();
        int entryIndex = 0;
        for (Boundary boundary : boundaries) {
            for (; entryIndex < entries.size() && entries.get(entryIndex).cut() <= boundary.cut(); entryIndex++) {
                change.wrapCutEntry(entries.get(entryIndex).payload());
                addChanges(change, slots);
            }
            AuditJob.ChecksumInterval interval = intervals.get(boundary.intervalIndex());
            int firstSlot = firstSlotsByDataflowId.get(interval.dataflowId());
            result.sums()[boundary.intervalIndex()] += boundary.sign()
                    * (slots[firstSlot + ALL_PARTITIONS_SLOT]
                            + slots[firstSlot + FIRST_PARTITION_SLOT + interval.partition()]);
            result.skippedRowCounts()[boundary.intervalIndex()] +=
                    boundary.sign() * slots[firstSlot + SKIPPED_ROWS_SLOT];
        }
        return result;
    }

    private void addDataflow(DataflowDefinition definition) {
        firstSlotsByDataflowId.put(definition.id(), slotCount);
        for (ChecksumTerm term : ChecksumTerm.listTerms(definition.planLayout(), definition.viewPartitions())) {
            Table table = ((Plan.TableScan) term.source().scan()).table();
            termsByStorageId
                    .computeIfAbsent(table.storageId(), _ -> new ArrayList<>())
                    .add(new CompiledTerm(term, table, slotCount, definition.viewPartitions()));
        }
        slotCount += FIRST_PARTITION_SLOT + definition.viewPartitions();
    }

    private void addChanges(RowChangeCursor change, long[] slots) {
        while (change.next()) {
            for (CompiledTerm term : termsByStorageId.getOrDefault(change.storageId(), List.of())) {
                if (change.hasBefore()) {
                    term.addImage(change.bytes(), change.beforeOffset(), change.beforeLength(), -1, slots);
                }
                if (change.hasAfter()) {
                    term.addImage(change.bytes(), change.afterOffset(), change.afterLength(), 1, slots);
                }
            }
        }
    }

    private static final class CompiledTerm {
        private final TermHasher hasher;
        private final ColumnDecoder decoder;
        private final Evaluator filter;
        private final Evaluator[] outputs;
        private final int firstSlot;
        private final int partitionCount;

        /** The output that selects the partition, or -1 for all. */
        private final int partitionOutput;

        CompiledTerm(ChecksumTerm term, Table table, int firstSlot, int partitionCount) {
            this.firstSlot = firstSlot;
            this.partitionCount = partitionCount;
            ScanQuery source = term.source();
            hasher = new TermHasher(term);
            decoder = new ColumnDecoder(
                    Expressions.addReferencedColumns(
                                    Expressions.getReferencedColumns(source.filter()), source.outputs())
                            .stream()
                            .boxed()
                            .toList(),
                    table.columns().stream().map(TableColumn::missingValue).toArray());
            filter = ExpressionCompiler.compile(source.filter());
            outputs = ExpressionCompiler.compileAll(source.outputs());
            partitionOutput = term.identifyingColumns().indexOf(term.partitionColumn());
        }

        void addImage(byte[] bytes, int offset, int length, int weight, long[] slots) {
            WorkMeter.getCurrent().startStep();
            if (length > MAX_IMAGE_BYTES || !tryAddRow(decoder.decodeRow(bytes, offset, length), weight, slots)) {
                slots[firstSlot + SKIPPED_ROWS_SLOT]++;
            }
        }

        private boolean tryAddRow(Object[] row, int weight, long[] slots) {
            Object[] values = new Object[outputs.length];
            try {
                if (!filter.test(row, EvaluationContext.EMPTY)) {
                    return true;
                }
                for (int index = 0; index < values.length; index++) {
                    values[index] = outputs[index].evaluate(row, EvaluationContext.EMPTY);
                }
            } catch (SqlException _) {
                return false;
            }
            int slot = partitionOutput < 0
                    ? ALL_PARTITIONS_SLOT
                    : FIRST_PARTITION_SLOT + KeyCodec.partitionOfValue(values[partitionOutput], partitionCount);
            slots[firstSlot + slot] += weight * hasher.hashSourceRow(values);
            return true;
        }
    }
}
