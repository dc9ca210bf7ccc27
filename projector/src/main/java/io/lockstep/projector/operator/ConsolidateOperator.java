package io.lockstep.projector.operator;

import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.function.Consumer;
import java.util.function.Function;

/** Replaces the changes of each step by their net effect: first the retractions, then the insertions. */
public final class ConsolidateOperator extends Operator {
    private final StepContext context;
    private final Operator input;

    /** The retractions have the key 0, and the insertions 1. */
    private final SortedMultiset netChanges;

    private final ByteWriter key = new ByteWriter();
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
        netChanges = new SortedMultiset(state);
    }

    @Override
    public PollResult poll() {
        isInputComplete = isInputComplete || input.poll() == PollResult.END;
        while (isInputComplete && !context.shouldYield()) {
            int sign = selectChanges(-1).getTotalWeight() > 0 ? -1 : 1;
            if (!selectChanges(sign).seekFirst()) {
                isInputComplete = false;
                return PollResult.END;
            }
            long copyCount = netChanges.getWeight();
            netChanges.copyElement(buffer);
            netChanges.add(buffer, -copyCount);
            ChangeReader reader = new ChangeReader(buffer.array());
            reader.next();
            output.readFrom(reader);
            buffer.resetAndTrim();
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
        long cancelledCount =
                Math.min(Math.abs(weight), selectChanges(-weight).findWeight(buffer.array(), buffer.size()));
        if (cancelledCount > 0) {
            selectChanges(-weight).add(buffer, -cancelledCount);
        }
        if (Math.abs(weight) > cancelledCount) {
            selectChanges(weight).add(buffer, Math.abs(weight) - cancelledCount);
        }
        buffer.resetAndTrim();
    }

    private SortedMultiset selectChanges(long sign) {
        key.reset();
        key.writeBoolean(sign > 0);
        return netChanges.select(key);
    }
}
