package io.lockstep.projector.operator;

import com.google.common.primitives.Ints;
import io.lockstep.projector.state.BufferedMultiset;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateLoader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.Plan;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@link Plan.TagLargeGroups}. It stores the counted rows of each group, and emits all of them again when the
 * group crosses the threshold. That waits for the next change, so an update of a group at the threshold rewrites nothing.
 */
public final class GroupTagOperator extends Operator {
    /** What the next poll does. */
    private enum Phase {
        READ_INPUT,
        /** The last change has crossed the threshold, and the next may cross it back. */
        CONFIRM_CROSSING,
        START_REWRITE,
        RETRACT_ROW,
        INSERT_ROW
    }

    private final StepContext context;
    private final Operator input;
    private final Plan.TagLargeGroups node;
    private final int tagColumn;
    private final KeyEncoder keyEncoder;
    private final BufferedMultiset rows;

    /** The rows of the selected group, during its rewrite. */
    private final SortedMultiset sortedRows;

    private final ByteWriter buffer = new ByteWriter();
    private final ByteWriter requestedKey = new ByteWriter();
    private final RowBuffer output;

    /** The summary row of the group that is crossing the threshold. */
    private final RowBuffer summary;

    private Phase phase = Phase.READ_INPUT;

    /** Whether the emitted rows of the selected group have the large tag. */
    private boolean isLarge;

    /** A result of the input that has confirmed a crossing, and has yet to be handled. */
    private @Nullable PollResult deferredResult;

    public GroupTagOperator(StepContext context, StageState state, Operator input, Plan.TagLargeGroups node) {
        this.context = context;
        this.node = node;
        tagColumn = node.types().size() - 1;
        keyEncoder = KeyEncoder.ofColumns(Ints.toArray(node.groupColumns()));
        rows = new BufferedMultiset(state);
        sortedRows = rows.getTree();
        output = new RowBuffer(context);
        summary = new RowBuffer(context);
        this.input = new ReadAheadOperator(context, input, rows.listTables(), this::requestState);
    }

    @Override
    public PollResult poll() {
        PollResult result;
        do {
            result = switch (phase) {
                case READ_INPUT -> readInput();
                case CONFIRM_CROSSING -> confirmCrossing();
                case START_REWRITE -> startRewrite();
                case RETRACT_ROW -> retractRow();
                case INSERT_ROW -> insertRow();
            };
        } while (result == null);
        return result;
    }

    private PollResult readInput() {
        output.clear();
        summary.clear();
        PollResult result = deferredResult != null ? deferredResult : input.poll();
        deferredResult = null;
        if (result != PollResult.CHANGE) {
            return pause(result);
        }
        if (input.row().getLong(tagColumn) != node.countedTag()) {
            return emit(input.row(), input.weight());
        }
        keyEncoder.writeKey(buffer, input.row());
        rows.select(buffer);
        buffer.resetAndTrim();
        isLarge = hasManyRows();
        storeInput();
        if (hasManyRows() != isLarge) {
            buildSummary(input.row());
            phase = Phase.CONFIRM_CROSSING;
        }
        return emitInput();
    }

    /** Like the methods of the later phases, it returns null if the poll continues. */
    private @Nullable PollResult confirmCrossing() {
        PollResult result = input.poll();
        if (result == PollResult.PENDING) {
            return pause(result);
        }
        if (result == PollResult.END || !isInCrossingGroup(input.row())) {
            deferredResult = result;
            phase = Phase.START_REWRITE;
            return null;
        }
        storeInput();
        phase = hasManyRows() == isLarge ? Phase.READ_INPUT : Phase.START_REWRITE;
        return emitInput();
    }

    private @Nullable PollResult startRewrite() {
        rows.flushChanges();
        phase = sortedRows.seekFirst() ? Phase.RETRACT_ROW : Phase.READ_INPUT;
        return node.addsSummary() ? emit(summary.row(), isLarge ? -1 : 1) : null;
    }

    private PollResult retractRow() {
        if (context.shouldYield()) {
            output.clear();
            return pause(PollResult.PENDING);
        }
        phase = Phase.INSERT_ROW;
        return emit(buildStoredRow(isLarge), -sortedRows.getWeight());
    }

    private PollResult insertRow() {
        PackedRow row = buildStoredRow(!isLarge);
        long weight = sortedRows.getWeight();
        phase = sortedRows.seekNext() ? Phase.RETRACT_ROW : Phase.READ_INPUT;
        return emit(row, weight);
    }

    private void requestState(PackedRow row, StateLoader loader) {
        if (row.getLong(tagColumn) == node.countedTag()) {
            requestedKey.reset();
            keyEncoder.writeKey(requestedKey, row);
            copyWithoutTag(row, buffer);
            rows.requestAddition(requestedKey, buffer, loader);
            buffer.reset();
        }
    }

    private boolean hasManyRows() {
        return rows.getTotalWeight() >= node.minRowCount();
    }

    private boolean isInCrossingGroup(PackedRow row) {
        return row.getLong(tagColumn) == node.countedTag()
                && node.groupColumns().stream().allMatch(column -> row.isFieldIdentical(column, summary.row(), column));
    }

    private void storeInput() {
        context.countValue("a row of a join", input.row().length());
        copyWithoutTag(input.row(), buffer);
        rows.add(buffer, input.weight());
        buffer.resetAndTrim();
    }

    private PollResult emitInput() {
        if (!isLarge) {
            return emit(input.row(), input.weight());
        }
        ByteWriter fields = output.startRow();
        copyWithoutTag(input.row(), fields);
        RowCodec.writeLong(fields, node.largeTag());
        return emit(output.finishRow(), input.weight());
    }

    private void copyWithoutTag(PackedRow row, ByteWriter fields) {
        fields.writeBytes(row.array(), row.offset(), row.getFieldOffset(tagColumn) - row.offset());
    }

    private PackedRow buildStoredRow(boolean hasLargeTag) {
        ByteWriter fields = output.startRow();
        sortedRows.copyElement(fields);
        context.countBytes(fields.size());
        RowCodec.writeLong(fields, hasLargeTag ? node.largeTag() : node.countedTag());
        return output.finishRow();
    }

    private void buildSummary(PackedRow row) {
        ByteWriter fields = summary.startRow();
        for (int column = 0; column < tagColumn; column++) {
            if (node.groupColumns().contains(column)) {
                row.copyField(column, fields);
            } else {
                RowCodec.writeValue(fields, null);
            }
        }
        RowCodec.writeLong(fields, Plan.TagLargeGroups.SUMMARY_TAG);
        summary.finishRow();
    }
}
