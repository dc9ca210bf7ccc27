package io.lockstep.bench.driver;

/** Queues requests until a connection can take them. */
interface RequestPool {
    void submit(Request request);

    /** Sends what the connections have capacity for, and fails the requests that have timed out. */
    void dispatch(long nowNanos);

    boolean hasBacklog();
}
