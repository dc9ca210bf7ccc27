package io.lockstep.projector.operator;

import java.util.List;

/** Concatenates the changes of its inputs in each step. */
public final class UnionOperator extends Operator {
    private final Operator[] inputs;
    private int inputIndex;

    public UnionOperator(List<Operator> inputs) {
        this.inputs = inputs.toArray(Operator[]::new);
    }

    @Override
    public PollResult poll() {
        for (; inputIndex < inputs.length; inputIndex++) {
            Operator input = inputs[inputIndex];
            PollResult result = input.poll();
            if (result != PollResult.END) {
                return result == PollResult.CHANGE ? emit(input.row(), input.weight()) : pause(result);
            }
        }
        inputIndex = 0;
        return pause(PollResult.END);
    }
}
