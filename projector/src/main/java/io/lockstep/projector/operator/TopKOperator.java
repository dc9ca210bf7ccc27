package io.lockstep.projector.operator;

import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateLoader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import java.util.List;
import java.util.stream.Stream;

/**
 * ORDER BY with LIMIT and OFFSET within each group; ties break on the whole row, ascending. It stores all input rows and
 * the positions of both ends of the window, so a change costs O(log n) whatever the limit.
 */
public final class TopKOperator extends Operator {
    /** Selects the rows of each group whose zero-based rank in {@code order} is in {@code [offset, end)}. */
    public record Window(int[] groupColumns, List<SortKey> order, long offset, long end) {}

    /** One row can enter and one can leave at each end of the window. */
    private static final int MAX_CHANGE_COUNT = 4;

    /** These hold the ends of a usual window. */
    private static final int WINDOW_LEAF_COUNT = 2;

    private final StepContext context;
    private final Operator input;
    private final KeyEncoder groupEncoder;
    private final KeyEncoder order;
    private final SortedMultiset rows;
    private final RankBoundary offsetBoundary;
    private final RankBoundary endBoundary;
    private final ByteWriter groupKey = new ByteWriter();
    private final ByteWriter element = new ByteWriter();

    /** How the last copy of an input row changed the window. A weight becomes 0 when it is emitted. */
    private final RowBuffer[] changedRows;

    private final int[] changeWeights = new int[MAX_CHANGE_COUNT];
    private int changeCount;
    private long remainingWeight;

    public TopKOperator(StepContext context, StageState state, Operator input, Window window) {
        this.context = context;
        changedRows = Stream.generate(() -> new RowBuffer(context))
                .limit(MAX_CHANGE_COUNT)
                .toArray(RowBuffer[]::new);
        groupEncoder = KeyEncoder.ofColumns(window.groupColumns());
        order = new KeyEncoder(window.order());
        rows = new SortedMultiset(state);
        // The window is the first `end` rows minus the first `offset` rows.
        offsetBoundary =
                new RankBoundary(state, window.offset(), (changed, weight) -> addWindowChange(changed, -weight));
        endBoundary = new RankBoundary(state, window.end(), this::addWindowChange);
        this.input = new ReadAheadOperator(
                context, input, List.of(rows.table(), offsetBoundary.table(), endBoundary.table()), this::requestState);
    }

    @Override
    public PollResult poll() {
        while (!tryEmitChange(-1) && !tryEmitChange(1)) {
            while (changeCount > 0) {
                changedRows[--changeCount].clear();
            }
            if (remainingWeight == 0) {
                PollResult result = input.poll();
                if (result != PollResult.CHANGE) {
                    return pause(result);
                }
                remainingWeight = input.weight();
            } else if (context.shouldYield()) {
                return pause(PollResult.PENDING);
            }
            int sign = Long.signum(remainingWeight);
            remainingWeight -= sign;
            applyOneCopy(input.row(), sign);
        }
        return PollResult.CHANGE;
    }

    private void applyOneCopy(PackedRow row, int sign) {
        // An element holds the row as a tie-breaking key and as its value.
        long elementBytes = order.estimateBytes(row) + 2L * row.length();
        context.countValue("a sorted row", elementBytes);
        element.reserve((int) elementBytes);
        encodeRow(row);
        rows.select(groupKey).add(element, sign);
        endBoundary.update(groupKey, rows, element, sign);
        offsetBoundary.update(groupKey, rows, element, sign);
        groupKey.reset();
        element.resetAndTrim();
    }

    private void requestState(PackedRow row, StateLoader loader) {
        encodeRow(row);
        rows.requestElement(groupKey, element, loader);
        rows.requestFirstLeaves(groupKey, WINDOW_LEAF_COUNT, loader);
        offsetBoundary.requestBoundary(groupKey, loader);
        endBoundary.requestBoundary(groupKey, loader);
        groupKey.reset();
        element.resetAndTrim();
    }

    private void encodeRow(PackedRow row) {
        order.writeKey(element, row);
        for (int column = 0; column < row.fieldCount(); column++) {
            KeyCodec.writeField(element, row, column);
        }
        SortedElements.appendRow(element, row.array(), row.offset(), row.length());
        groupEncoder.writeKey(groupKey, row);
    }

    private void addWindowChange(ByteWriter changed, int weight) {
        RowBuffer added = changedRows[changeCount];
        added.startRow()
                .writeBytes(
                        changed.array(), SortedElements.getRowOffset(changed), SortedElements.getRowLength(changed));
        PackedRow row = added.finishRow();
        for (int i = 0; i < changeCount; i++) {
            if (changedRows[i].isIdentical(row)) {
                changeWeights[i] += weight;
                added.clear();
                return;
            }
        }
        changeWeights[changeCount++] = weight;
    }

    private boolean tryEmitChange(int sign) {
        for (int i = 0; i < changeCount; i++) {
            if (Integer.signum(changeWeights[i]) == sign) {
                emit(changedRows[i].row(), changeWeights[i]);
                changeWeights[i] = 0;
                return true;
            }
        }
        return false;
    }
}
