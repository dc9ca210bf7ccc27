package io.lockstep.projector.operator;

import io.lockstep.projector.state.MultisetTable;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.function.Consumer;
import java.util.function.Function;

/** Replaces the changes of each step by their net effect: first the retractions, then the insertions. */
public final class ConsolidateOperator extends Operator {
    private static final byte[] RETRACTIONS_KEY = {0};
    private static final byte[] INSERTIONS_KEY = {1};

    private final StepContext context;
    private final Operator input;
    private final MultisetTable netChanges;
    private final Consumer<EncodedChange> sink;
    private final EncodedChange output = new EncodedChange();
    private final ByteWriter buffer = new ByteWriter();
    private boolean isInputComplete;

    /** {@code inputFactory} creates the operator that passes its changes to the given sink. */
    public ConsolidateOperator(
            StepContext context,
            StageState state,
            Function<Consumer<EncodedChange>, Operator> inputFactory,
            Consumer<EncodedChange> sink) {
        this.context = context;
        this.sink = sink;
        input = inputFactory.apply(this::addChange);
        netChanges = new MultisetTable(state);
    }

    @Override
    public PollResult poll() {
        isInputComplete = isInputComplete || input.poll() == PollResult.END;
        while (isInputComplete && !context.shouldYield()) {
            int sign = getChanges(-1).totalWeight() > 0 ? -1 : 1;
            SortedMultiset.Cursor first = getChanges(sign).findFirst();
            if (first == null) {
                isInputComplete = false;
                return PollResult.END;
            }
            byte[] row = first.element();
            long copyCount = first.weight();
            getChanges(sign).add(row, -copyCount);
            ChangeReader reader = new ChangeReader(row);
            reader.next();
            output.readFrom(reader);
            output.setWeight(sign * copyCount);
            sink.accept(output);
            output.trim();
        }
        return PollResult.PENDING;
    }

    private void addChange(EncodedChange change) {
        long weight = change.weight();
        change.setWeight(0);

        change.writeTo(buffer, true);
        change.setWeight(weight);
        byte[] row = buffer.takeBytes();
        long cancelledCount = Math.min(Math.abs(weight), getChanges(-weight).getWeight(row));
        if (cancelledCount > 0) {
            getChanges(-weight).add(row, -cancelledCount);
        }
        if (Math.abs(weight) > cancelledCount) {
            getChanges(weight).add(row, Math.abs(weight) - cancelledCount);
        }
    }

    private SortedMultiset getChanges(long sign) {
        return netChanges.get(sign < 0 ? RETRACTIONS_KEY : INSERTIONS_KEY);
    }
}
