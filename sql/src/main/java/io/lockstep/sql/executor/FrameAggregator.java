package io.lockstep.sql.executor;

import static java.util.Objects.requireNonNull;

import io.lockstep.sql.function.AggregateFunction;
import io.lockstep.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes one aggregate for the frames of one partition in their order. Each range of a frame only advances, so it is a queue
 * whose result takes constant time per row. An aggregate whose parts cannot be combined exactly starts again when its frame loses a row.
 */
final class FrameAggregator {
    private final ExecutionTask task;
    private final WindowPartition partition;
    private final WindowCall call;
    private final AggregateFunction function;
    private final boolean canCombineParts;
    private final List<MovingRange> ranges = new ArrayList<>();

    /** Without {@link #canCombineParts}, it has the rows of {@link #frame} before {@link #nextRow}. */
    private Accumulator accumulator;

    private int[] frame = {};
    private int nextRow;
    private boolean hasResult;
    private @Nullable Object result;

    FrameAggregator(ExecutionTask task, WindowPartition partition, WindowCall call) {
        this.task = task;
        this.partition = partition;
        this.call = call;
        function = requireNonNull(call.aggregate());
        canCombineParts = switch (function) {
            case COUNT, MIN, MAX, BOOL_AND, BOOL_OR -> true;
            case SUM -> !call.type().isFloatingPoint();
            case AVG, STRING_AGG, ARRAY_AGG, JSONB_AGG -> false;
        };
        accumulator = createAccumulator(function);
    }

    /** Returns the aggregate of the {@link WindowPartition#listFrameRanges ranges} in {@code bounds}. May suspend. */
    @Nullable
    Object compute(int[] bounds) {
        if (!Arrays.equals(bounds, frame)) {
            int last = bounds.length - 1;
            if (frame.length == 0 || !Arrays.equals(bounds, 0, last, frame, 0, last) || bounds[last] < frame[last]) {
                accumulator = createAccumulator(function);
                nextRow = 0;
            }
            frame = bounds;
            hasResult = false;
        }
        if (!hasResult) {
            result = canCombineParts ? combineRanges() : accumulateFrame();
            hasResult = true;
        }
        return result;
    }

    private @Nullable Object accumulateFrame() {
        for (int i = 0; i < frame.length; i += 2) {
            for (nextRow = Math.max(nextRow, frame[i]); nextRow < frame[i + 1]; nextRow++) {
                task.chargeWork();
                addRow(accumulator, nextRow);
            }
        }
        // The accumulator goes on appending to its list.
        Object value = accumulator.getResult();
        return value instanceof List<?> list ? new ArrayList<>(list) : value;
    }

    private @Nullable Object combineRanges() {
        Object total = null;
        for (int i = 0; i < frame.length / 2; i++) {
            if (i == ranges.size()) {
                ranges.add(new MovingRange());
            }
            total = combineResults(total, ranges.get(i).compute(frame[2 * i], frame[2 * i + 1]));
        }
        return total;
    }

    private void addRow(Accumulator target, int index) {
        Object[] row = partition.getRow(index);
        if (row[call.argumentColumns().getFirst()] instanceof Boolean isAccepted && isAccepted) {
            target.addArguments(row, call.argumentColumns().get(1));
        }
    }

    private @Nullable Object combineResults(@Nullable Object first, @Nullable Object second) {
        if (first == null || second == null) {
            return first == null ? second : first;
        }
        Accumulator total = createAccumulator(function == AggregateFunction.COUNT ? AggregateFunction.SUM : function);
        Object[] parts = {first, second};
        total.addArguments(parts, 0);
        total.addArguments(parts, 1);
        return total.getResult();
    }

    private Accumulator createAccumulator(AggregateFunction kind) {
        return Accumulators.create(kind, call.type(), task.tieBreaking());
    }

    /** The rows from {@link #middle} on are in one accumulator, and it knows the result of each suffix of those before. */
    private final class MovingRange {
        /** Element i is the result of the i + 1 rows before {@link #middle}. */
        private final List<@Nullable Object> suffixResults = new ArrayList<>();

        private Accumulator tail = createAccumulator(function);
        private int middle;
        private int tailEnd;

        @Nullable
        Object compute(int start, int end) {
            if (start > middle || end < tailEnd) {
                middle = end;
                tailEnd = end;
                suffixResults.clear();
                tail = createAccumulator(function);
            }
            for (; tailEnd < end; tailEnd++) {
                task.chargeWork();
                addRow(tail, tailEnd);
            }
            while (suffixResults.size() < middle - start) {
                task.chargeWork();
                Accumulator first = createAccumulator(function);
                addRow(first, middle - 1 - suffixResults.size());
                suffixResults.add(
                        combineResults(first.getResult(), suffixResults.isEmpty() ? null : suffixResults.getLast()));
            }
            return combineResults(start == middle ? null : suffixResults.get(middle - start - 1), tail.getResult());
        }
    }
}
