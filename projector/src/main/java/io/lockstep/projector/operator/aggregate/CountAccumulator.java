package io.lockstep.projector.operator.aggregate;

/** {@code count}. */
final class CountAccumulator implements Accumulator {
    private final int countSlot;

    CountAccumulator(GroupLayout layout) {
        countSlot = layout.reserveCounter();
    }

    @Override
    public void add(Group group, Object value, long weight) {
        group.counters[countSlot] += weight;
    }

    @Override
    public Long getResult(Group group) {
        return group.counters[countSlot];
    }
}
