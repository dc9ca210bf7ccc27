package io.lockstep.projector.operator.aggregate;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.projector.operator.BufferingOperator;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.MultisetTable;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateTable;
import io.lockstep.sql.plan.AggregateCall;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows, and replaces the output row of each changed group once, at the end of the step. An input row holds the
 * group keys and then one argument per aggregate; a null argument is ignored.
 */
public final class AggregateOperator extends BufferingOperator {
    private static final int BATCH_SIZE = 32;

    private final StepContext context;
    private final Operator input;
    private final int[] keyColumns;
    private final Accumulator[] accumulators;
    private final StateTable<Group> groups;
    private final ChangedGroups changedGroups;

    /** The spellings of each group's keys, if equal keys can differ (1.0 and 1.00). */
    private final @Nullable MultisetTable keyVariants;

    private final List<byte[]> batchKeys = new ArrayList<>(BATCH_SIZE);
    private final Object[][] batchRows = new Object[BATCH_SIZE][];
    private final long[] batchWeights = new long[BATCH_SIZE];
    private boolean needsInitialRow;
    private boolean isInputComplete;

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
        keyColumns = IntStream.range(0, keyTypes.size()).toArray();
        GroupLayout layout = new GroupLayout(context, state);
        accumulators = calls.stream().map(layout::createAccumulator).toArray(Accumulator[]::new);
        groups = state.createTable(layout::createGroup);
        changedGroups = new ChangedGroups(state, groups, keyColumns);
        keyVariants = keyTypes.stream().allMatch(SqlType::hasUniqueRepresentation) ? null : new MultisetTable(state);
        needsInitialRow = keyTypes.isEmpty() && ownsEmptyKey && context.isInitialStep();
    }

    @Override
    protected PollResult advance() {
        if (needsInitialRow) {
            needsInitialRow = false;
            accumulate(new byte[0], new Object[accumulators.length], 0);
        }
        while (!isInputComplete) {
            PollResult result = accumulateBatch();
            if (result == PollResult.PENDING) {
                return result;
            }
            isInputComplete = result == PollResult.END;
        }
        if (context.shouldYield()) {
            return PollResult.PENDING;
        }
        ChangedGroups.ChangedGroup changed = changedGroups.poll();
        if (changed == null) {
            isInputComplete = false;
            return PollResult.END;
        }
        replaceOutput(changed);
        return PollResult.CHANGE;
    }

    /** Reads several rows before it updates their groups, so that the groups can be prefetched together. */
    private PollResult accumulateBatch() {
        PollResult result = PollResult.CHANGE;
        while (batchKeys.size() < BATCH_SIZE && (result = input.poll()) == PollResult.CHANGE) {
            batchRows[batchKeys.size()] = input.row();
            batchWeights[batchKeys.size()] = input.weight();
            batchKeys.add(KeyCodec.encodeColumns(input.row(), keyColumns));
        }
        groups.prefetch(batchKeys);
        for (int i = 0; i < batchKeys.size(); i++) {
            accumulate(batchKeys.get(i), batchRows[i], batchWeights[i]);
            batchRows[i] = null;
        }
        batchKeys.clear();
        return result;
    }

    private void accumulate(byte[] key, Object[] row, long weight) {
        Group group = groups.get(key);
        if (!group.isChanged) {
            group.isChanged = true;
            boolean hadOutput = hasOutput(group) && !context.isInitialStep();
            changedGroups.add(
                    new ChangedGroups.ChangedGroup(group, hadOutput ? computeOutput(group, row) : row, hadOutput));
        }
        group.rowCount += weight;
        checkState(group.rowCount >= 0, "weight %s leaves a group with %s rows", weight, group.rowCount);
        for (int i = 0; i < accumulators.length; i++) {
            Object argument = row[keyColumns.length + i];
            if (argument != null) {
                accumulators[i].add(group, argument, weight);
            }
        }
        if (keyVariants != null) {
            keyVariants.get(group.keyBytes()).add(RowCodec.encode(Arrays.copyOf(row, keyColumns.length)), weight);
        }
        group.markDirty();
    }

    private void replaceOutput(ChangedGroups.ChangedGroup changed) {
        Group group = changed.group();
        group.isChanged = false;
        group.markDirty();
        Object[] before = changed.hadOutput() ? changed.previousRow() : null;
        Object[] after = hasOutput(group) ? computeOutput(group, changed.previousRow()) : null;
        if (Arrays.deepEquals(before, after)) {
            return;
        }
        if (before != null) {
            enqueue(before, -1);
        }
        if (after != null) {
            enqueue(after, 1);
        }
    }

    private boolean hasOutput(Group group) {
        return group.rowCount > 0 || keyColumns.length == 0;
    }

    private Object[] computeOutput(Group group, Object[] rowWithKeys) {
        Object[] keys = keyVariants == null
                ? rowWithKeys
                : RowCodec.decode(
                        requireNonNull(keyVariants.get(group.keyBytes()).findFirst())
                                .element());
        Object[] output = Arrays.copyOf(keys, keyColumns.length + accumulators.length);
        long textBytes = 0;
        for (int i = 0; i < accumulators.length; i++) {
            Object result = accumulators[i].getResult(group);
            output[keyColumns.length + i] = result;
            if (!(result instanceof Number)) {
                textBytes += Values.estimateValueBytes(result);
                context.countValue("the aggregates of a group", textBytes);
            }
        }
        return output;
    }
}
