package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.table.IndexTables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Iterates over a range of an index with an {@link Aggregation}. No bound of the range may lie within the rows of a group. */
final class GroupAggregator implements EntrySource {
    private static final byte[] EMPTY = {};

    /** A stored row. {@code inputs} is null unless it is a member that counts. */
    private record JoinedRow(
            IndexEntry entry, boolean isMember, @Nullable Object @Nullable [] inputs, long byteCount) {}

    private final EntryEvaluator evaluator;
    private final ReadProgram program;
    private final IndexTables tables;
    private final long cut;
    private final List<AggregateCall> calls;
    private final EntryRun storedRows;
    private final List<IndexEntry> unjoinedRows = new ArrayList<>();
    private final ArrayDeque<JoinedRow> joinedRows = new ArrayDeque<>();

    /** {@code program} computes {@link Aggregation#inputs}. */
    GroupAggregator(
            RangeCopier copier,
            EntryEvaluator evaluator,
            ReadProgram program,
            IndexTables tables,
            ReadRequest request,
            long cut) {
        this.evaluator = evaluator;
        this.program = program;
        this.tables = tables;
        this.cut = cut;
        calls = requireNonNull(tables.getLayout().aggregation()).calls();
        storedRows = copier.openRun(request.from(), request.to(), 0, EMPTY, 2 * RowBatch.CAPACITY);
    }

    @Override
    public long getSeekWorkBytes() {
        return 0;
    }

    @Override
    public @Nullable IndexEntry pollEntry() {
        if (!hasJoinedRow()) {
            return null;
        }
        JoinedRow first = joinedRows.getFirst();
        if (!first.isMember) {
            return joinedRows.removeFirst().entry;
        }
        List<SmallAggregates.Member> members = new ArrayList<>();
        long byteCount = 0;
        while (hasJoinedRow() && first.entry.hasSamePrefix(joinedRows.getFirst().entry, first.entry.keyLength())) {
            JoinedRow row = joinedRows.removeFirst();
            byteCount += row.byteCount;
            if (row.inputs != null) {
                members.add(new SmallAggregates.Member(row.inputs, row.entry.weight()));
            }
        }
        if (storedRows.copier.hasMissed()) {
            return null;
        }
        var bytes = new ByteWriter();
        bytes.writeBytes(first.entry.bytes(), 0, first.entry.keyLength());
        evaluator.runMetered(program, () -> writeSpineRow(members, bytes));
        storedRows.copier.addHeldBytes(-byteCount);
        return new IndexEntry(bytes.toByteArray(), first.entry.keyLength(), members.isEmpty() ? 0 : 1);
    }

    private void writeSpineRow(List<SmallAggregates.Member> members, ByteWriter output) {
        IndexLayout layout = tables.getLayout();
        @Nullable Object[] row = new Object[layout.spineColumnCount()];
        for (int i = 0; i < layout.keys().size() && !members.isEmpty(); i++) {
            row[layout.keys().get(i).column()] = members.getFirst().inputs()[i];
        }
        for (int i = 0; i < calls.size(); i++) {
            row[row.length - 1 - calls.size() + i] = SmallAggregates.compute(calls.get(i), members);
        }
        for (Object value : row) {
            RowCodec.writeValue(output, value);
        }
    }

    private boolean hasJoinedRow() {
        if (joinedRows.isEmpty() && (!unjoinedRows.isEmpty() || storedRows.hasEntry())) {
            while (unjoinedRows.size() < RowBatch.CAPACITY && !storedRows.entries.isEmpty()) {
                unjoinedRows.add(storedRows.removeEntry());
            }
            unjoinedRows
                    .subList(0, evaluator.joinRows(program, tables, cut, unjoinedRows, this::addJoinedRow))
                    .clear();
        }
        return !joinedRows.isEmpty() && !storedRows.copier.hasMissed();
    }

    private void addJoinedRow(int row) {
        IndexEntry entry = unjoinedRows.get(row);
        boolean isMember =
                evaluator.readSpineValue(tables.getLayout().spineColumnCount() - 1, row) instanceof Boolean flag
                        && flag;
        @Nullable
        Object[] inputs = isMember && !storedRows.copier.hasMissed() ? evaluator.evaluateRow(program, row) : null;
        long byteCount = 0;
        for (int i = 0; inputs != null && i < inputs.length; i++) {
            // A list repeats the arguments of a member that has several copies.
            byteCount += Values.estimateValueBytes(inputs[i]) * entry.weight();
        }
        storedRows.copier.addHeldBytes(byteCount);
        joinedRows.add(new JoinedRow(entry, isMember, inputs, byteCount));
    }
}
