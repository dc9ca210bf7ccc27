package io.lockstep.sql.executor;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.packed.PackedContext;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ScanFragment;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ScanFragment} on the stored rows of one page. It never waits, so any thread may run it. */
public final class FragmentExecution {
    private static final int MAX_RESULT_BYTES = 256 << 10;
    private static final int MAX_GROUP_BYTES = 1 << 20;

    private final EvaluationContext context;
    private final ColumnDecoder decoder;
    private final Evaluator filter;
    private final Reducer reducer;
    private final ByteWriter scratch = new ByteWriter();
    private final ByteWriter output = new ByteWriter();
    private int outputRowCount;

    public FragmentExecution(ScanFragment fragment) {
        context = fragment.context().startExecution();
        decoder = new ColumnDecoder(fragment.decodedColumns(), fragment.missingValues());
        filter = ExpressionCompiler.compile(fragment.filter());
        reducer = switch (fragment.reduction()) {
            case ScanFragment.FirstRows first -> new ColumnSelector(first);
            case ScanFragment.TopRows top -> new TopRowSelector(top);
            case ScanFragment.Projection projection -> new OutputWriter(projection, fragment.missingValues());
            case ScanFragment.Groups groups -> new PartialAggregator(groups);
        };
    }

    /** Consumes the row in a range of {@code bytes}. May throw {@link SqlException}. */
    public void addRow(byte[] bytes, int start, int length) {
        Object[] row = decodeRow(bytes, start, length);
        if (filter.test(row, context)) {
            reducer.addRow(row, bytes, start, length);
        }
    }

    /** Returns whether the row passes the filter, without consuming it. May throw {@link SqlException}. */
    public boolean matchesRow(byte[] bytes, int start, int length) {
        return filter.test(decodeRow(bytes, start, length), context);
    }

    private Object[] decodeRow(byte[] bytes, int start, int length) {
        Object[] row = decoder.decodeRow(bytes, start, length);
        // Decoding a long numeric records work, which takes effect only at a charge.
        WorkMeter.chargeWork(0);
        return row;
    }

    /** Returns whether the page must end before the next row. */
    public boolean isFull() {
        return reducer.isFull();
    }

    /** Returns the result as {@link PackedRows}. */
    public byte[] finishPage() {
        reducer.flushRows();
        return output.toByteArray();
    }

    public int getOutputRowCount() {
        return outputRowCount;
    }

    private void writeRow(byte[] bytes, int start, int length) {
        output.writeLengthPrefixed(bytes, start, length);
        outputRowCount++;
    }

    private interface Reducer {
        void addRow(Object[] row, byte[] bytes, int start, int length);

        boolean isFull();

        default void flushRows() {}
    }

    private final class ColumnSelector implements Reducer {
        private final BitSet columns = new BitSet();
        private final long rowLimit;

        ColumnSelector(ScanFragment.FirstRows definition) {
            definition.columns().forEach(columns::set);
            rowLimit = definition.rowLimit();
        }

        @Override
        public void addRow(Object[] row, byte[] bytes, int start, int length) {
            scratch.reset();
            int columnCount = columns.length();
            int runStart = start;
            int offset = start;
            for (int column = 0; column < columnCount && offset < start + length; column++) {
                int fieldEnd = RowCodec.skipField(bytes, offset);
                if (!columns.get(column)) {
                    scratch.writeBytes(bytes, runStart, offset - runStart);
                    RowCodec.writeValue(scratch, null);
                    runStart = fieldEnd;
                }
                offset = fieldEnd;
            }
            scratch.writeBytes(bytes, runStart, offset - runStart);
            writeRow(scratch.array(), 0, scratch.size());
        }

        @Override
        public boolean isFull() {
            return outputRowCount >= rowLimit || output.size() >= MAX_RESULT_BYTES;
        }
    }

    private final class OutputWriter implements Reducer {
        private final PackedExpression[] outputs;
        private final PackedRow missingValues;
        private final PackedRow storedRow = new PackedRow();
        private final PackedContext packedContext = new PackedContext();

        OutputWriter(ScanFragment.Projection projection, @Nullable Object[] missingValues) {
            ValueCosts.chargeRow(missingValues);
            this.outputs = PackedExpression.compileAll(projection.outputs());
            this.missingValues = PackedRow.of(missingValues);
        }

        @Override
        public void addRow(Object[] row, byte[] bytes, int start, int length) {
            storedRow.wrap(bytes, start, length, missingValues);
            ValueCosts.chargeEncodedRow(storedRow.length() - length);
            int lengthOffset = PackedRows.startRow(output);
            for (PackedExpression expression : outputs) {
                expression.writeField(storedRow, packedContext, output);
            }
            PackedRows.finishRow(output, lengthOffset);
            outputRowCount++;
        }

        @Override
        public boolean isFull() {
            return output.size() >= MAX_RESULT_BYTES;
        }
    }

    private final class TopRowSelector implements Reducer {
        private record Entry(byte[] key, byte[] row) {}

        private final ScanFragment.TopRows definition;
        private final PriorityQueue<Entry> lastFirst =
                new PriorityQueue<>((left, right) -> Arrays.compareUnsigned(right.key(), left.key()));
        private long byteCount;

        TopRowSelector(ScanFragment.TopRows definition) {
            this.definition = definition;
        }

        @Override
        public void addRow(Object[] row, byte[] bytes, int start, int length) {
            scratch.reset();
            Rows.writeSortKey(scratch, row, definition.order());
            if (!lastFirst.isEmpty() && lastFirst.size() >= definition.rowLimit()) {
                byte[] lastKey = lastFirst.element().key();
                if (Arrays.compareUnsigned(scratch.array(), 0, scratch.size(), lastKey, 0, lastKey.length) >= 0) {
                    return;
                }
                byteCount -= lastFirst.remove().row().length;
            }
            lastFirst.add(new Entry(scratch.toByteArray(), Arrays.copyOfRange(bytes, start, start + length)));
            byteCount += length;
        }

        @Override
        public boolean isFull() {
            return byteCount >= MAX_RESULT_BYTES;
        }

        @Override
        public void flushRows() {
            lastFirst.forEach(entry -> writeRow(entry.row(), 0, entry.row().length));
        }
    }

    private final class PartialAggregator implements Reducer {
        private final Evaluator[] inputs;
        private final GroupTable groups;
        private long byteCount;

        PartialAggregator(ScanFragment.Groups reduction) {
            var definition = AggregateDefinition.of(
                    new Plan.Aggregate(Plans.SINGLE_ROW, reduction.keys(), reduction.aggregates()));
            inputs = ExpressionCompiler.compileAll(definition.inputs());
            groups = new GroupTable(definition, TieBreaking.INPUT_ORDER);
        }

        @Override
        public void addRow(Object[] row, byte[] bytes, int start, int length) {
            Object[] arguments = Evaluator.evaluateAll(inputs, row, context);
            ValueCosts.chargeRow(arguments);
            GroupTable.Group group = groups.findGroup(arguments);
            if (group == null) {
                group = groups.addGroup(arguments);
                byteCount += Values.estimateRowBytes(arguments);
            }
            byteCount += groups.accumulateUnordered(group, arguments);
        }

        @Override
        public boolean isFull() {
            return byteCount >= MAX_GROUP_BYTES;
        }

        @Override
        public void flushRows() {
            for (; outputRowCount < groups.size(); outputRowCount++) {
                PackedRows.append(output, groups.getGroup(outputRowCount).computeResult());
            }
        }
    }
}
