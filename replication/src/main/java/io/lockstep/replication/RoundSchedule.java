package io.lockstep.replication;

/** When a {@link ReplicationHost} next sends proposals to its peers. It affects only latency and cost. */
public interface RoundSchedule {
    /** Returns 0 while proposals are sent at once. */
    long intervalNanos();

    long computeRoundDelayNanos(long nowNanos);
}
