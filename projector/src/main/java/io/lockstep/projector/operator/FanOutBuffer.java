package io.lockstep.projector.operator;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Precedes one input of a join. From the first change with many matches on, it collects the net changes of that input, and
 * emits them at the end of the step that {@link FanOutPolicy} chooses. A row that changed many times then causes one fan-out.
 */
public final class FanOutBuffer extends Operator {
    /** An element is the hash of the join key, a byte that orders the two halves of an update, and the row. */
    private static final int ROW_OFFSET = Long.BYTES + 1;

    private final StepContext context;
    private final KeyEncoder keyEncoder;

    /** The other columns are stored as null, because a table's source omits the updates that change only those. */
    private final BitSet usedColumns = new BitSet();

    private final boolean emitsInsertionFirst;
    private final SortedMultiset changes;
    private final ByteWriter element;
    private final PackedRow bufferedRow = new PackedRow();

    /** Null until the stored state has been read. */
    private @Nullable Boolean hasChanges;

    private Operator input;

    private boolean isInputComplete;

    /** See {@link UpdatePairingOperator} for {@code emitsInsertionFirst}. */
    public FanOutBuffer(StepContext context, StageState state, JoinOperator.Input input, boolean emitsInsertionFirst) {
        this.context = context;
        this.input = input.operator();
        this.emitsInsertionFirst = emitsInsertionFirst;
        keyEncoder = KeyEncoder.ofColumns(input.keyColumns());
        Arrays.stream(input.keyColumns()).forEach(usedColumns::set);
        Arrays.stream(input.storedColumns()).forEach(usedColumns::set);
        element = context.createBuffer();
        element.writeByte(0);
        changes = new SortedMultiset(state).select(element);
    }

    @Override
    public PollResult poll() {
        while (!isInputComplete) {
            PollResult result = input.poll();
            if (result == PollResult.PENDING) {
                return pause(result);
            } else if (result == PollResult.END) {
                isInputComplete = true;
            } else if (hasChanges()) {
                addChange(input.row(), input.weight());
            } else {
                return emit(input.row(), input.weight());
            }
        }
        bufferedRow.clear();
        element.resetAndTrim();
        if (!hasChanges()) {
            return endStep();
        }
        return switch (context.getFanOutPolicy().decide()) {
            case APPLY -> context.shouldYield() ? pause(PollResult.PENDING) : emitFirstChange();
            case DEFER -> endStep();
            case WAIT -> pause(PollResult.PENDING);
        };
    }

    /** Inserts an operator before this one, which must stay next to its join. */
    void decorateInput(UnaryOperator<Operator> decorator) {
        input = decorator.apply(input);
    }

    /** Takes back the current change, whose join key has {@code matches}, and returns true if it is to be joined later. */
    boolean tryBuffer(SortedMultiset matches) {
        FanOutPolicy policy = context.getFanOutPolicy();
        if (!policy.isLargeFanOut(matches.getTotalWeight())) {
            return false;
        }
        if (isInputComplete) {
            policy.addExpectedRows(matches.estimateElementCount());
        } else {
            addChange(row(), weight());
        }
        return !isInputComplete;
    }

    private boolean hasChanges() {
        if (hasChanges == null) {
            hasChanges = changes.getTotalWeight() > 0;
        }
        return hasChanges;
    }

    private void addChange(PackedRow row, long weight) {
        context.countValue("a row of a join", row.length());
        element.reset();
        keyEncoder.writeKey(element, row);
        long keyHash = KeyCodec.hash(element.array(), 0, element.size());
        element.reset();
        element.writeLong(keyHash);
        element.writeByte(getOrder(-weight));
        for (int column = 0; column < usedColumns.length(); column++) {
            if (usedColumns.get(column)) {
                row.copyField(column, element);
            } else {
                RowCodec.writeValue(element, null);
            }
        }
        long cancelledCount = Math.min(Math.abs(weight), changes.findWeight(element.array(), element.size()));
        if (cancelledCount > 0) {
            changes.add(element, -cancelledCount);
        }
        if (Math.abs(weight) > cancelledCount) {
            element.array()[Long.BYTES] = getOrder(weight);
            changes.add(element, Math.abs(weight) - cancelledCount);
        }
        element.resetAndTrim();
        hasChanges = null;
    }

    private PollResult emitFirstChange() {
        checkState(changes.seekFirst(), "the buffer has a weight but no element");
        long copyCount = changes.getWeight();
        changes.copyElement(element);
        changes.add(element, -copyCount);
        hasChanges = null;
        return emit(
                bufferedRow.wrapLazily(element.array(), ROW_OFFSET, element.size() - ROW_OFFSET),
                element.array()[Long.BYTES] == getOrder(1) ? copyCount : -copyCount);
    }

    private PollResult endStep() {
        isInputComplete = false;
        return pause(PollResult.END);
    }

    private byte getOrder(long weight) {
        return (byte) ((weight > 0) == emitsInsertionFirst ? 0 : 1);
    }
}
