package io.lockstep.projector.operator.aggregate;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.projector.operator.KeyEncoder;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.ReadAheadOperator;
import io.lockstep.projector.operator.RowBuffer;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateLoader;
import io.lockstep.projector.state.StateTable;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows, and replaces the output row of each changed group once, at the end of the step.
 */
public final class AggregateOperator extends Operator {
    /** The rows to group, and their fields that hold the keys and the argument of each aggregate. A null argument is ignored. */
    public record Input(Operator operator, int[] keyFields, int[] argumentFields) {
        public static final int ALWAYS_NULL = -1;

        /** The argument of {@code count(*)}. */
        public static final int ALWAYS_TRUE = -2;
    }

    private final StepContext context;
    private final int keyCount;
    private final KeyEncoder keyEncoder;
    private final Accumulator[] accumulators;
    private final Group group;
    private final ChangedGroups changedGroups;

    /** The spellings of each group's keys, if equal keys can differ (1.0 and 1.00). */
    private final @Nullable SortedMultiset keyVariants;

    private final ByteWriter keyVariant = new ByteWriter();
    private final ByteWriter requestedKey = new ByteWriter();
    private final RowBatch batch;
    private final RowBuffer newOutput;
    private boolean needsInitialRow;
    private boolean isInputComplete;
    private boolean isInsertionPending;

    /** Without keys there is one group, even for no rows; {@code ownsEmptyKey} tells if it is in this partition. */
    public AggregateOperator(
            StepContext context,
            StageState state,
            Input input,
            List<SqlType> keyTypes,
            List<AggregateCall> calls,
            boolean ownsEmptyKey) {
        this.context = context;
        newOutput = new RowBuffer(context);
        keyCount = keyTypes.size();
        keyEncoder = KeyEncoder.ofLeadingColumns(keyCount);
        GroupLayout layout = new GroupLayout(context, state);
        accumulators = calls.stream().map(layout::createAccumulator).toArray(Accumulator[]::new);
        group = layout.createGroup();
        changedGroups = new ChangedGroups(state);
        keyVariants = keyTypes.stream().allMatch(SqlType::hasUniqueRepresentation) ? null : new SortedMultiset(state);
        List<StateTable> tables = new ArrayList<>(layout.listMultisetTables());
        tables.add(group.table());
        if (keyVariants != null) {
            tables.add(keyVariants.table());
        }
        KeyEncoder inputKeyEncoder = KeyEncoder.ofColumns(input.keyFields());
        var rows = new ReadAheadOperator(
                context,
                input.operator(),
                tables,
                (row, loader) -> requestState(row, inputKeyEncoder, input.argumentFields(), loader));
        batch = new RowBatch(context, new Input(rows, input.keyFields(), input.argumentFields()), group.table());
        needsInitialRow = keyTypes.isEmpty() && ownsEmptyKey && context.isInitialStep();
    }

    @Override
    public PollResult poll() {
        if (isInsertionPending) {
            isInsertionPending = false;
            return emit(newOutput.row(), 1);
        }
        newOutput.clear();
        if (!accumulateInput()) {
            return pause(PollResult.PENDING);
        }
        while (!context.shouldYield()) {
            if (!changedGroups.poll()) {
                isInputComplete = false;
                newOutput.clear();
                return pause(PollResult.END);
            }
            if (replaceOutput(changedGroups.row(), changedGroups.hadOutput())) {
                return PollResult.CHANGE;
            }
        }
        return pause(PollResult.PENDING);
    }

    /** Returns whether the groups reflect the whole input of the step. */
    private boolean accumulateInput() {
        if (needsInitialRow) {
            needsInitialRow = false;
            moveToGroupOf(new PackedRow());
            markChanged();
        }
        while (batch.hasRow() || !isInputComplete) {
            if (!batch.hasRow()) {
                isInputComplete = batch.fill() == PollResult.END;
                if (!batch.hasRow()) {
                    return isInputComplete;
                }
            } else if (context.shouldYield()) {
                return false;
            }
            group.key.reset();
            group.moveToKey(batch.copyKey(group.key));
            accumulateRow(batch.getWeight());
            batch.advance();
        }
        return true;
    }

    private void requestState(PackedRow row, KeyEncoder inputKeyEncoder, int[] argumentFields, StateLoader loader) {
        requestedKey.reset();
        inputKeyEncoder.writeKey(requestedKey, row);
        loader.addKey(group.table(), requestedKey);
        if (keyVariants != null) {
            keyVariants.requestFirstLeaves(requestedKey, 1, loader);
        }
        for (int i = 0; i < accumulators.length; i++) {
            if (argumentFields[i] >= 0 && !row.isNull(argumentFields[i])) {
                accumulators[i].requestState(requestedKey, row.array(), row.getFieldOffset(argumentFields[i]), loader);
            }
        }
    }

    private void markChanged() {
        group.setChanged(true);
        boolean hasOutput = hasOutput() && !context.isInitialStep();
        ByteWriter previousRow = changedGroups.startGroup(hasOutput);
        if (keyCount > 0 && (keyVariants == null || !hasOutput)) {
            batch.copyKeyFields(previousRow);
        }
        if (hasOutput) {
            writeStoredOutput(previousRow);
        }
        changedGroups.finishGroup();
    }

    private void accumulateRow(long weight) {
        if (!group.isChanged()) {
            markChanged();
        }
        group.addRows(weight);
        for (int i = 0; i < accumulators.length; i++) {
            int offset = batch.getArgumentOffset(i);
            if (offset != RowBatch.NULL_ARGUMENT) {
                accumulators[i].add(group, batch.array(), offset, weight);
            }
        }
        if (keyVariants != null) {
            batch.copyKeyFields(keyVariant);
            keyVariants.select(group.key).add(keyVariant, weight);
            keyVariant.resetAndTrim();
        }
    }

    /** Returns whether the output of the group differs from {@code previousRow}, in which case it emits a change. */
    private boolean replaceOutput(PackedRow previousRow, boolean hadOutput) {
        moveToGroupOf(previousRow);
        checkState(group.isChanged(), "a group of %s rows was emitted twice", group.getRowCount());
        group.setChanged(false);
        boolean hasOutput = hasOutput();
        if (hasOutput) {
            ByteWriter fields = newOutput.startRow();
            previousRow.copyFields(0, keyVariants == null ? keyCount : 0, fields);
            writeStoredOutput(fields);
            newOutput.finishRow();
        }
        if (group.getRowCount() == 0) {
            group.delete();
        }
        if (hadOutput == hasOutput && (!hadOutput || newOutput.isIdentical(previousRow))) {
            return false;
        }
        isInsertionPending = hadOutput && hasOutput;
        emit(hadOutput ? previousRow : newOutput.row(), hadOutput ? -1 : 1);
        return true;
    }

    private void moveToGroupOf(PackedRow rowWithKeys) {
        group.key.reset();
        keyEncoder.writeKey(group.key, rowWithKeys);
        group.table().shortenKey(group.key, 0);
        group.moveToKey(KeyCodec.hash(group.key.array(), 0, group.key.size()));
    }

    private boolean hasOutput() {
        return group.getRowCount() > 0 || keyCount == 0;
    }

    /** Appends the results of the group, after its keys if they have variants. */
    private void writeStoredOutput(ByteWriter output) {
        if (keyVariants != null) {
            checkState(
                    keyVariants.select(group.key).seekFirst(), "a group of %s rows has no keys", group.getRowCount());
            keyVariants.copyElement(output);
        }
        int resultsOffset = output.size();
        for (Accumulator accumulator : accumulators) {
            accumulator.writeResult(group, output);
            context.checkValueSize("the aggregates of a group", output.size() - resultsOffset);
        }
        context.countBytes(output.size() - resultsOffset);
    }
}
