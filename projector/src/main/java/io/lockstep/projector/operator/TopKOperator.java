package io.lockstep.projector.operator;

import com.google.common.primitives.Bytes;
import io.lockstep.projector.state.MultisetTable;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateTable;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * ORDER BY with LIMIT and OFFSET within each group; ties break on the whole row, ascending. It stores all input rows and
 * the positions of both ends of the window, so a change costs O(log n) whatever the limit.
 */
public final class TopKOperator extends BufferingOperator {
    /** Selects the rows of each group whose zero-based rank in {@code order} is in {@code [offset, end)}. */
    public record Window(int[] groupColumns, List<SortKey> order, long offset, long end) {}

    private final StepContext context;
    private final Operator input;
    private final Window window;
    private final SortKeyEncoder order;
    private final MultisetTable rows;
    private final StateTable<RankBoundary> offsetBoundaries;
    private final StateTable<RankBoundary> endBoundaries;
    private final Map<ByteKey, Long> windowChanges = new LinkedHashMap<>();
    private long remainingWeight;

    public TopKOperator(StepContext context, StageState state, Operator input, Window window) {
        this.context = context;
        this.input = input;
        this.window = window;
        order = new SortKeyEncoder(window.order());
        rows = new MultisetTable(state);
        offsetBoundaries = state.createTable(RankBoundary::new);
        endBoundaries = state.createTable(RankBoundary::new);
    }

    @Override
    protected PollResult advance() {
        if (remainingWeight == 0) {
            PollResult result = input.poll();
            if (result != PollResult.CHANGE) {
                return result;
            }
            remainingWeight = input.weight();
        } else if (context.shouldYield()) {
            return PollResult.PENDING;
        }
        int sign = Long.signum(remainingWeight);
        remainingWeight -= sign;
        applyOneCopy(input.row(), sign);
        return PollResult.CHANGE;
    }

    private void applyOneCopy(Object[] row, int sign) {
        // An element holds the row as a tie-breaking key and as its value.
        context.countValue("a sorted row", order.estimateBytes(row) + 2 * Values.estimateRowBytes(row));
        byte[] groupKey = KeyCodec.encodeColumns(row, window.groupColumns());
        byte[] element = SortedElements.encode(Bytes.concat(order.encode(row), KeyCodec.encode(row)), row);
        SortedMultiset group = rows.get(groupKey);
        group.add(element, sign);

        // The window is the first `end` rows minus the first `offset` rows.
        if (window.end() > 0) {
            endBoundaries.get(groupKey).update(group, window.end(), element, sign, this::addWindowChange);
        }
        if (window.offset() > 0) {
            offsetBoundaries
                    .get(groupKey)
                    .update(
                            group,
                            window.offset(),
                            element,
                            sign,
                            (changed, weight) -> addWindowChange(changed, -weight));
        }
        enqueueWindowChanges(-1);
        enqueueWindowChanges(1);
        windowChanges.clear();
    }

    private void addWindowChange(byte[] element, long weight) {
        windowChanges.merge(new ByteKey(element), weight, Long::sum);
    }

    private void enqueueWindowChanges(int sign) {
        windowChanges.forEach((element, weight) -> {
            if (Long.signum(weight) == sign) {
                enqueue(SortedElements.decodeRow(element.bytes()), weight);
            }
        });
    }
}
