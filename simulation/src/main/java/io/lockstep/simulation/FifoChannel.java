package io.lockstep.simulation;

/** Schedules tasks with individual delays, without letting one overtake an earlier one. */
final class FifoChannel {
    private final Simulation simulation;
    private long lastTimeNanos;

    FifoChannel(Simulation simulation) {
        this.simulation = simulation;
    }

    void schedule(long delayNanos, Runnable task) {
        lastTimeNanos = Math.max(lastTimeNanos, simulation.nowNanos() + delayNanos);
        simulation.schedule(lastTimeNanos - simulation.nowNanos(), task);
    }
}
