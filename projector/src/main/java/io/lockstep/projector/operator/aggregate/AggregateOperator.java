package io.lockstep.projector.operator.aggregate;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.projector.operator.KeyEncoder;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.RowBuffer;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows, and replaces the output row of each changed group once, at the end of the step. An input row holds the
 * group keys and then one argument per aggregate; a null argument is ignored.
 */
public final class AggregateOperator extends Operator {
    private final StepContext context;
    private final Operator input;
    private final int keyCount;
    private final KeyEncoder keyEncoder;
    private final Accumulator[] accumulators;
    private final Group group;
    private final ChangedGroups changedGroups;

    /** The spellings of each group's keys, if equal keys can differ (1.0 and 1.00). */
    private final @Nullable SortedMultiset keyVariants;

    private final ByteWriter keyVariant = new ByteWriter();
    private final RowBatch batch;
    private final RowBuffer newOutput = new RowBuffer();
    private boolean needsInitialRow;
    private boolean isInputComplete;
    private boolean isInsertionPending;

    /** Without keys there is one group, even for no rows; {@code ownsEmptyKey} tells if it is in this partition. */
    public AggregateOperator(
            StepContext context,
            StageState state,
            Operator input,
            List<SqlType> keyTypes,
            List<AggregateCall> calls,
            boolean ownsEmptyKey) {
        this.context = context;
        this.input = input;
        keyCount = keyTypes.size();
        keyEncoder = KeyEncoder.ofLeadingColumns(keyCount);
        GroupLayout layout = new GroupLayout(context, state);
        accumulators = calls.stream().map(layout::createAccumulator).toArray(Accumulator[]::new);
        group = layout.createGroup();
        changedGroups = new ChangedGroups(state);
        keyVariants = keyTypes.stream().allMatch(SqlType::hasUniqueRepresentation) ? null : new SortedMultiset(state);
        batch = new RowBatch(keyEncoder, group.table());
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
            PackedRow ignoredArguments = PackedRow.of(new Object[accumulators.length]);
            loadGroupOf(ignoredArguments);
            accumulateRow(ignoredArguments, 0);
        }
        while (batch.hasRow() || !isInputComplete) {
            if (!batch.hasRow()) {
                isInputComplete = batch.fillFrom(input) == PollResult.END;
                if (!batch.hasRow()) {
                    return isInputComplete;
                }
            } else if (context.shouldYield()) {
                return false;
            }
            group.key.reset();
            group.load(batch.copyKey(group.key));
            accumulateRow(batch.getRow(), batch.getWeight());
            batch.advance();
        }
        return true;
    }

    private void accumulateRow(PackedRow row, long weight) {
        if (!group.isChanged) {
            group.isChanged = true;
            if (hasOutput() && !context.isInitialStep()) {
                writeOutput(row, changedGroups.startGroup(true));
            } else {
                row.copyFields(0, keyCount, changedGroups.startGroup(false));
            }
            changedGroups.finishGroup();
        }
        group.rowCount += weight;
        checkState(group.rowCount >= 0, "weight %s leaves a group with %s rows", weight, group.rowCount);
        for (int i = 0; i < accumulators.length; i++) {
            if (!row.isNull(keyCount + i)) {
                accumulators[i].add(group, row.array(), row.getFieldOffset(keyCount + i), weight);
            }
        }
        if (keyVariants != null) {
            row.copyFields(0, keyCount, keyVariant);
            keyVariants.select(group.key).add(keyVariant, weight);
            keyVariant.resetAndTrim();
        }
        context.countBytes(group.store());
    }

    /** Returns whether the output of the group differs from {@code previousRow}, in which case it emits a change. */
    private boolean replaceOutput(PackedRow previousRow, boolean hadOutput) {
        loadGroupOf(previousRow);
        group.markEmitted();
        if (hasOutput()) {
            writeOutput(previousRow, newOutput.startRow());
            newOutput.finishRow();
        }
        if (hadOutput == hasOutput() && (!hadOutput || newOutput.isIdentical(previousRow))) {
            return false;
        }
        isInsertionPending = hadOutput && hasOutput();
        emit(hadOutput ? previousRow : newOutput.row(), hadOutput ? -1 : 1);
        return true;
    }

    private void loadGroupOf(PackedRow rowWithKeys) {
        group.key.reset();
        keyEncoder.writeKey(group.key, rowWithKeys);
        group.table().shortenKey(group.key, 0);
        group.load(KeyCodec.hash(group.key.array(), 0, group.key.size()));
    }

    private boolean hasOutput() {
        return group.rowCount > 0 || keyCount == 0;
    }

    private void writeOutput(PackedRow rowWithKeys, ByteWriter output) {
        if (keyVariants == null) {
            rowWithKeys.copyFields(0, keyCount, output);
        } else {
            checkState(keyVariants.select(group.key).seekFirst(), "a group of %s rows has no keys", group.rowCount);
            keyVariants.copyElement(output);
        }
        int keyBytes = output.size();
        for (Accumulator accumulator : accumulators) {
            accumulator.writeResult(group, output);
            context.checkValueSize("the aggregates of a group", output.size() - keyBytes);
        }
        context.countBytes(output.size());
    }
}
