package io.lockstep.projector.operator;

import io.lockstep.projector.state.MultisetTable;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import org.jspecify.annotations.Nullable;

/**
 * An inner or outer equi-join with a residual predicate. It stores both inputs by join key. A step applies the right
 * changes and then the left ones, each against the current state of the other side.
 */
public final class JoinOperator extends BufferingOperator {
    /**
     * One input.
     *
     * @param columnCount how many leading columns appear in the output; computed keys may follow them
     * @param storedColumns the output columns that are used; the matches of a key are clustered by them, in order
     * @param isPreserved whether rows without a match appear null-extended
     */
    public record Input(
            Operator operator, int[] keyColumns, int columnCount, int[] storedColumns, boolean isPreserved) {}

    /** {@code matchCounts} is used only for a preserved input with a residual, where the count differs by row. */
    private record Side(Input input, MultisetTable rows, MultisetTable matchCounts, int outputOffset) {}

    private final StepContext context;
    private final Side left;
    private final Side right;
    private final @Nullable RowEvaluation<Boolean> residual;
    private final int columnCount;
    private final ByteWriter buffer = new ByteWriter();
    private boolean isRightComplete;
    private @Nullable Probe probe;

    public JoinOperator(StepContext context, StageState state, Input left, Input right, @Nullable Evaluator residual) {
        this.context = context;
        this.left = new Side(left, new MultisetTable(state), new MultisetTable(state), 0);
        this.right = new Side(right, new MultisetTable(state), new MultisetTable(state), left.columnCount());
        this.residual = residual == null
                ? null
                : new RowEvaluation<>(context, joined -> residual.test(joined, EvaluationContext.EMPTY));
        this.columnCount = left.columnCount() + right.columnCount();
    }

    @Override
    protected PollResult advance() {
        if (probe != null) {
            if (context.shouldYield()) {
                return PollResult.PENDING;
            }
            if (!probe.joinNextCandidate()) {
                probe.finish();
                probe = null;
            }
            return residual != null && residual.isPending() ? PollResult.PENDING : PollResult.CHANGE;
        }
        Side side = isRightComplete ? left : right;
        Operator input = side.input().operator();
        PollResult result = input.poll();
        if (result == PollResult.CHANGE) {
            startProbe(side, isRightComplete ? right : left, input.row(), input.weight());
        } else if (result == PollResult.END) {
            isRightComplete = !isRightComplete;
            return isRightComplete ? PollResult.CHANGE : PollResult.END;
        }
        return result;
    }

    private void startProbe(Side side, Side other, Object[] row, long weight) {
        for (int column : side.input().keyColumns()) {
            if (row[column] == null) {
                if (side.input().isPreserved()) {
                    enqueue(extendWithNulls(side, row), weight);
                }
                return;
            }
        }
        context.countValue("a row of a join", Values.estimateRowBytes(row));
        probe = new Probe(side, other, row, weight);
    }

    private Object[] extendWithNulls(Side side, Object[] row) {
        Object[] extended = new Object[columnCount];
        System.arraycopy(row, 0, extended, side.outputOffset(), side.input().columnCount());
        return extended;
    }

    private byte[] encodeStoredRow(Side side, Object[] row) {

        for (int column : side.input().storedColumns()) {
            RowCodec.writeValue(buffer, row[column]);
        }
        return buffer.takeBytes();
    }

    private static Object[] decodeStoredRow(Side side, SortedMultiset.Cursor cursor, Object[] output) {
        byte[] stored = cursor.elementArray();
        int offset = cursor.elementOffset();
        for (int column : side.input().storedColumns()) {
            output[side.outputOffset() + column] = RowCodec.readValue(stored, offset);
            offset = RowCodec.skipField(stored, offset);
        }
        return output;
    }

    /** Returns null if the operator has to wait for the result. */
    private @Nullable Boolean testResidual(Object[] joined, long weight) {
        try {
            return residual == null ? Boolean.TRUE : residual.tryEvaluate(joined);
        } catch (SqlException e) {
            context.emitError(e.error(), weight);
            return false;
        }
    }

    /** One input change being joined with the stored rows of the other side, possibly over many slices. */
    private final class Probe {
        private final Side side;
        private final Side other;
        private final Object[] row;
        private final long weight;
        private final byte[] key;
        private final long ownSideWeight;
        private SortedMultiset.@Nullable Cursor candidate;
        private long matchCount;

        Probe(Side side, Side other, Object[] row, long weight) {
            this.side = side;
            this.other = other;
            this.row = row;
            this.weight = weight;
            key = KeyCodec.encodeColumns(row, side.input().keyColumns());
            ownSideWeight = other.input().isPreserved() ? side.rows().get(key).totalWeight() : 0;
            candidate = other.rows().get(key).findFirst();
        }

        boolean joinNextCandidate() {
            if (candidate == null) {
                return false;
            }
            long otherWeight = candidate.weight();
            Object[] joined = decodeStoredRow(other, candidate, extendWithNulls(side, row));
            long joinedWeight = Math.multiplyExact(weight, otherWeight);
            Boolean isMatch = testResidual(joined, joinedWeight);
            if (isMatch == null) {
                return true;
            }
            if (isMatch) {
                matchCount += otherWeight;
                if (other.input().isPreserved()) {
                    updateNullExtension(candidate);
                }
                enqueue(joined, joinedWeight);
            }
            candidate = candidate.advance();
            return true;
        }

        private void updateNullExtension(SortedMultiset.Cursor match) {
            long oldMatchCount = ownSideWeight;
            if (residual != null) {
                byte[] otherBytes = match.element();
                SortedMultiset matchCounts = other.matchCounts().get(key);
                oldMatchCount = matchCounts.getWeight(otherBytes);
                matchCounts.add(otherBytes, weight);
            }
            if (oldMatchCount == 0) {
                enqueue(decodeStoredRow(other, match, new Object[columnCount]), -match.weight());
            } else if (oldMatchCount + weight == 0) {
                enqueue(decodeStoredRow(other, match, new Object[columnCount]), match.weight());
            }
        }

        void finish() {
            byte[] rowBytes = encodeStoredRow(side, row);
            SortedMultiset rows = side.rows().get(key);
            rows.add(rowBytes, weight);
            if (!side.input().isPreserved()) {
                return;
            }
            if (matchCount == 0) {
                enqueue(extendWithNulls(side, row), weight);
            } else if (residual != null) {
                long multiplicity = rows.getWeight(rowBytes);
                if (multiplicity == 0 || multiplicity == weight) {
                    side.matchCounts().get(key).add(rowBytes, multiplicity == 0 ? -matchCount : matchCount);
                }
            }
        }
    }
}
