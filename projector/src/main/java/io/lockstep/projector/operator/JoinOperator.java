package io.lockstep.projector.operator;

import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateLoader;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An inner or outer equi-join with a residual predicate. It stores both inputs by join key. A step applies the right
 * changes and then the left ones, each against the current state of the other side. An output row is a stored row of the
 * left side followed by one of the right side.
 *
 * <p>Both halves of an update are joined in one pass over their matches, so that the retraction and the insertion of each
 * output row are adjacent, and a view edits it in place.
 */
public final class JoinOperator extends Operator {
    /** How many leaves of matches are loaded for each input row, and then at a time during its fan-out. */
    private static final int FIRST_LEAF_COUNT = 4;

    private static final int FAN_OUT_LEAF_COUNT = 128;

    /**
     * One input.
     *
     * @param storedColumns the columns that appear in the output; the matches of a key are clustered by them, in order
     * @param isPreserved whether rows without a match appear null-extended
     */
    public record Input(Operator operator, int[] keyColumns, int[] storedColumns, boolean isPreserved) {}

    /** {@code matchCounts} is used only for a preserved input with a residual, where the count differs by row. */
    private record Side(Input input, KeyEncoder keyEncoder, SortedMultiset rows, SortedMultiset matchCounts) {
        Side(Input input, StageState state) {
            this(input, KeyEncoder.ofColumns(input.keyColumns()), new SortedMultiset(state), new SortedMultiset(state));
        }
    }

    /** What the next poll does. */
    private enum Phase {
        READ_INPUT,
        /** Reads the change that may be the second half of an update. */
        READ_SECOND_HALF,
        /** Joins the current change with the current stored row of the other side. */
        JOIN_CANDIDATE,
        /** Emits the joined row, after a change of the candidate's null extension. */
        EMIT_MATCH,
        STORE_INPUT
    }

    /** A change of the input that is being joined. */
    private static final class Change {
        PackedRow row = new PackedRow();
        long weight;
        long matchCount;
    }

    private final StepContext context;
    private final boolean interleavesUpdates;
    private final Side left;
    private final Side right;
    private final Operator leftRows;
    private final Operator rightRows;
    private final StateLoader candidateLoader;
    private final ByteWriter requestedKey = new ByteWriter();
    private final ByteWriter requestedRow = new ByteWriter();
    private final @Nullable RowEvaluation<Boolean> residual;
    private final ByteWriter buffer = new ByteWriter();
    private final RowBuffer output;
    private boolean isRightComplete;
    private Phase phase = Phase.READ_INPUT;
    private final RowBuffer firstRow;
    private final Change first = new Change();
    private final Change second = new Change();
    private boolean hasSecond;
    private boolean isAtSecond;
    private boolean hasEnteredLeaf;

    /** A result of the input that was no second half, and has yet to be handled. */
    private @Nullable PollResult deferredResult;

    public JoinOperator(
            StepContext context,
            StageState state,
            Input left,
            Input right,
            @Nullable PackedExpression residual,
            boolean interleavesUpdates) {
        this.interleavesUpdates = interleavesUpdates;
        this.context = context;
        output = new RowBuffer(context);
        firstRow = new RowBuffer(context);
        this.left = new Side(left, state);
        this.right = new Side(right, state);
        leftRows = addReadAhead(this.left, this.right, residual != null);
        rightRows = addReadAhead(this.right, this.left, residual != null);
        candidateLoader = context.createLoader(
                List.of(this.left.rows().table(), this.right.rows().table()));
        this.residual = residual == null ? null : new RowEvaluation<>(context, residual::test);
    }

    @Override
    public PollResult poll() {
        PollResult result;
        do {
            Side side = isRightComplete ? left : right;
            Side other = isRightComplete ? right : left;
            result = switch (phase) {
                case READ_INPUT -> readInput(side, other);
                case READ_SECOND_HALF -> readSecondHalf(side);
                case JOIN_CANDIDATE -> joinCandidate(side, other);
                case EMIT_MATCH -> emitMatch(other, buildRow(true, true));
                case STORE_INPUT -> storeInput(side);
            };
        } while (result == null);
        return result;
    }

    private Operator addReadAhead(Side side, Side other, boolean hasResidual) {
        List<StateTable> tables =
                new ArrayList<>(List.of(side.rows().table(), other.rows().table()));
        List<SortedMultiset> matchCounts = Stream.of(side, other)
                .filter(counted -> hasResidual && counted.input().isPreserved())
                .map(Side::matchCounts)
                .toList();
        matchCounts.forEach(counts -> tables.add(counts.table()));
        UnaryOperator<Operator> decorator = rows -> new ReadAheadOperator(
                context, rows, tables, (row, loader) -> requestState(side, other, matchCounts, row, loader));
        if (side.input().operator() instanceof FanOutBuffer fanOuts) {
            fanOuts.decorateInput(decorator);
            return fanOuts;
        }
        return decorator.apply(side.input().operator());
    }

    private void requestState(
            Side side, Side other, List<SortedMultiset> matchCounts, PackedRow row, StateLoader loader) {
        if (side.keyEncoder().hasNull(row)) {
            return;
        }
        requestedKey.reset();
        side.keyEncoder().writeKey(requestedKey, row);
        requestedRow.reset();
        for (int column : side.input().storedColumns()) {
            row.copyField(column, requestedRow);
        }
        side.rows().requestElement(requestedKey, requestedRow, loader);
        other.rows().requestFirstLeaves(requestedKey, FIRST_LEAF_COUNT, loader);
        matchCounts.forEach(counts -> counts.requestFirstLeaves(requestedKey, FIRST_LEAF_COUNT, loader));
    }

    /** Like the methods of the other phases, it returns null if the poll continues. */
    private @Nullable PollResult readInput(Side side, Side other) {
        output.clear();
        firstRow.clear();
        Operator input = isRightComplete ? leftRows : rightRows;
        PollResult result = deferredResult != null ? deferredResult : input.poll();
        deferredResult = null;
        if (result != PollResult.CHANGE) {
            isRightComplete ^= result == PollResult.END;
            return result == PollResult.END && isRightComplete ? null : pause(result);
        }
        startChange(first, input);
        hasSecond = false;
        if (side.keyEncoder().hasNull(input.row())) {
            return side.input().isPreserved() ? emit(buildRow(true, false), input.weight()) : null;
        }
        context.countValue("a row of a join", input.row().length());
        side.keyEncoder().writeKey(buffer, input.row());
        side.rows().select(buffer);
        other.rows().select(buffer);
        if (residual != null) {
            side.matchCounts().select(buffer);
            other.matchCounts().select(buffer);
        }
        buffer.resetAndTrim();
        if (!other.rows().seekFirst()) {
            phase = Phase.STORE_INPUT;
        } else if (input instanceof FanOutBuffer fanOuts && fanOuts.tryBuffer(other.rows())) {
            phase = Phase.READ_INPUT;
        } else if (interleavesUpdates && other.rows().getTotalWeight() > 1) {
            first.row = firstRow.copyRow(first.row);
            phase = Phase.READ_SECOND_HALF;
        } else {
            phase = Phase.JOIN_CANDIDATE;
        }
        return null;
    }

    private @Nullable PollResult readSecondHalf(Side side) {
        Operator input = isRightComplete ? leftRows : rightRows;
        PollResult result = input.poll();
        if (result == PollResult.PENDING) {
            return pause(result);
        }
        hasSecond = result == PollResult.CHANGE && input.weight() == -first.weight;
        for (int column : side.input().keyColumns()) {
            hasSecond = hasSecond && first.row.isFieldIdentical(column, input.row(), column);
        }
        if (hasSecond) {
            context.countValue("a row of a join", input.row().length());
            startChange(second, input);
        } else {
            deferredResult = result;
        }
        phase = Phase.JOIN_CANDIDATE;
        return null;
    }

    private static void startChange(Change change, Operator input) {
        change.row = input.row();
        change.weight = input.weight();
        change.matchCount = 0;
    }

    private Change getChange() {
        return isAtSecond ? second : first;
    }

    /** Moves to the second change and returns true, or back to the first. */
    private boolean advanceChange() {
        isAtSecond = hasSecond && !isAtSecond;
        return isAtSecond;
    }

    private @Nullable PollResult joinCandidate(Side side, Side other) {
        if (residual == null || !residual.isPending()) {
            if (mustAwaitCandidates(other) || context.shouldYield()) {
                output.clear();
                return pause(PollResult.PENDING);
            }
            context.countBytes(buildRow(true, true).length());
        }
        Boolean isMatch = testResidual(other);
        if (isMatch == null) {
            return pause(PollResult.PENDING);
        }
        if (!isMatch) {
            seekNextCandidate(other);
            return null;
        }
        getChange().matchCount += other.rows().getWeight();
        int extensionSign = other.input().isPreserved() ? countMatchOfCandidate(side, other) : 0;
        if (extensionSign == 0) {
            return emitMatch(other, output.row());
        }
        phase = Phase.EMIT_MATCH;
        return emit(buildRow(false, true), extensionSign * other.rows().getWeight());
    }

    /** Loads the next leaves of a large fan-out in one batch, once the leaf after the current one is not cached. */
    private boolean mustAwaitCandidates(Side other) {
        if (hasEnteredLeaf && candidateLoader.isNeeded()) {
            other.rows().requestFollowingLeaves(2, candidateLoader);
            if (candidateLoader.hasKeys()) {
                other.rows().requestFollowingLeaves(FAN_OUT_LEAF_COUNT, candidateLoader);
                candidateLoader.startLoading();
            }
        }
        hasEnteredLeaf = false;
        return candidateLoader.isLoading();
    }

    /** Returns null if the operator has to wait for the result. */
    private @Nullable Boolean testResidual(Side other) {
        try {
            return residual == null ? Boolean.TRUE : residual.tryEvaluate(output.row());
        } catch (SqlException e) {
            context.emitError(e.error(), computeJoinedWeight(other));
            return false;
        }
    }

    /** Returns -1 if the candidate gains its first match, 1 if it loses its last, and otherwise 0. */
    private int countMatchOfCandidate(Side side, Side other) {
        long weight = getChange().weight;
        long newCount = side.rows().getTotalWeight() + (isAtSecond ? first.weight : 0) + weight;
        if (residual != null) {
            other.rows().copyElement(buffer);
            newCount = other.matchCounts().add(buffer, weight);
            buffer.resetAndTrim();
        }
        return newCount == weight ? -1 : newCount == 0 ? 1 : 0;
    }

    private PollResult emitMatch(Side other, PackedRow joinedRow) {
        long weight = computeJoinedWeight(other);
        seekNextCandidate(other);
        return emit(joinedRow, weight);
    }

    private void seekNextCandidate(Side other) {
        if (advanceChange()) {
            phase = Phase.JOIN_CANDIDATE;
        } else if (other.rows().seekNext()) {
            context.getFanOutPolicy().countJoinedRow();
            hasEnteredLeaf = other.rows().isAtLeafStart();
            phase = Phase.JOIN_CANDIDATE;
        } else {
            phase = Phase.STORE_INPUT;
        }
    }

    private @Nullable PollResult storeInput(Side side) {
        output.clear();
        long matchCount = getChange().matchCount;
        long weight = getChange().weight;
        writeInputRow(side, buffer);
        long multiplicity = side.rows().add(buffer, weight);
        boolean isPreserved = side.input().isPreserved();
        if (isPreserved && matchCount > 0 && residual != null && (multiplicity == 0 || multiplicity == weight)) {
            side.matchCounts().add(buffer, multiplicity == 0 ? -matchCount : matchCount);
        }
        buffer.resetAndTrim();
        PollResult result = isPreserved && matchCount == 0 ? emit(buildRow(true, false), weight) : null;
        phase = advanceChange() ? Phase.STORE_INPUT : Phase.READ_INPUT;
        return result;
    }

    /** Builds an output row from the input's row and the candidate, with nulls for the one that is not included. */
    private PackedRow buildRow(boolean includesInput, boolean includesCandidate) {
        ByteWriter fields = output.startRow();
        writeSide(left, isRightComplete, isRightComplete ? includesInput : includesCandidate, fields);
        writeSide(right, !isRightComplete, isRightComplete ? includesCandidate : includesInput, fields);
        return output.finishRow();
    }

    private void writeSide(Side side, boolean isInput, boolean isIncluded, ByteWriter fields) {
        if (!isIncluded) {
            for (int i = 0; i < side.input().storedColumns().length; i++) {
                RowCodec.writeValue(fields, null);
            }
        } else if (isInput) {
            writeInputRow(side, fields);
        } else {
            side.rows().copyElement(fields);
        }
    }

    private void writeInputRow(Side side, ByteWriter fields) {
        for (int column : side.input().storedColumns()) {
            getChange().row.copyField(column, fields);
        }
    }

    private long computeJoinedWeight(Side other) {
        return Math.multiplyExact(getChange().weight, other.rows().getWeight());
    }
}
