package io.lockstep.bench.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.bench.workload.Probe;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Sends a {@link Probe} to each host in turn. A failed probe is not an error of the workload, and is dropped. */
final class Prober {
    private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(5);
    private static final int DEPTH = 16;

    private final SessionPool sessions;
    private final LongConsumer onSuccess;
    private long nextSendNanos = System.nanoTime();

    /** @param onSuccess receives the time at which the probe was sent */
    Prober(ClientContext context, LongConsumer onSuccess) {
        this.sessions = new SessionPool(
                IntStream.range(0, context.url().hosts().size())
                        .mapToObj(hostIndex -> ClientSession.connectInBackground(context, hostIndex))
                        .toList(),
                DEPTH);
        this.onSuccess = onSuccess;
    }

    void sendIfDue(long nowNanos) {
        if (nowNanos >= nextSendNanos && sessions.isConnected()) {
            nextSendNanos = nowNanos + INTERVAL_NANOS;
            sessions.submit(new Request(new Probe(), nowNanos, outcome -> {
                if (outcome.error() == null) {
                    onSuccess.accept(nowNanos);
                }
            }));
            sessions.dispatch(nowNanos);
        }
    }
}
