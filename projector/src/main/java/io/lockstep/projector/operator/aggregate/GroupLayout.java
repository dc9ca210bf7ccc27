package io.lockstep.projector.operator.aggregate;

import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.sql.plan.AggregateCall;

/** Creates the accumulators of one operator, and assigns them the slots of a {@link Group}. */
final class GroupLayout {
    private final StepContext context;
    private final StageState state;
    private int counterCount;
    private int sumCount;

    GroupLayout(StepContext context, StageState state) {
        this.context = context;
        this.state = state;
    }

    int reserveCounter() {
        return counterCount++;
    }

    int reserveSum() {
        return sumCount++;
    }

    Group createGroup() {
        return new Group(state, counterCount, sumCount);
    }

    Accumulator createAccumulator(AggregateCall call) {
        Accumulator accumulator = switch (call.function()) {
            case COUNT -> new CountAccumulator(this);
            case SUM -> createSum(call);
            case AVG -> new AverageAccumulator(createSum(call), new CountAccumulator(this));
            case MIN, BOOL_AND -> new ExtremumAccumulator(context, new SortedMultiset(state), false);
            case MAX, BOOL_OR -> new ExtremumAccumulator(context, new SortedMultiset(state), true);
            case STRING_AGG, ARRAY_AGG, JSONB_AGG -> new ListAccumulator(context, new SortedMultiset(state), call);
        };
        return call.isDistinct()
                ? new DistinctAccumulator(context, new SortedMultiset(state), accumulator)
                : accumulator;
    }

    private Accumulator createSum(AggregateCall call) {
        return call.arguments().getFirst().type().isInteger()
                ? new IntegerSumAccumulator(this, !call.type().isInteger())
                : new NumericSumAccumulator(context, this, state);
    }
}
