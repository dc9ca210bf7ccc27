package io.lockstep.projector.operator.aggregate;

import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.state.SortedMultiset;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StateTable;
import io.lockstep.sql.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;

/** Creates the accumulators of one operator, and assigns them the slots of a {@link Group}. */
final class GroupLayout {
    private final StepContext context;
    private final StageState state;
    private final List<StateTable> multisetTables = new ArrayList<>();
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
            case MIN, BOOL_AND -> new ExtremumAccumulator(context, createMultiset(), false);
            case MAX, BOOL_OR -> new ExtremumAccumulator(context, createMultiset(), true);
            case STRING_AGG, ARRAY_AGG, JSONB_AGG -> new ListAccumulator(context, createMultiset(), call);
        };
        return call.isDistinct() ? new DistinctAccumulator(context, createMultiset(), accumulator) : accumulator;
    }

    /** Returns the tables of the accumulators' multisets. */
    List<StateTable> listMultisetTables() {
        return multisetTables;
    }

    private SortedMultiset createMultiset() {
        var multiset = new SortedMultiset(state);
        multisetTables.add(multiset.table());
        return multiset;
    }

    private Accumulator createSum(AggregateCall call) {
        return call.arguments().getFirst().type().isInteger()
                ? new IntegerSumAccumulator(this, !call.type().isInteger())
                : new NumericSumAccumulator(context, this, state);
    }
}
