package io.lockstep.gateway.activity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.EventLoop;

/** A wall clock that lags by up to 10 ms, and costs a busy event loop only a field read. */
public final class CoarseClock {
    private static final long RESOLUTION_NANOS = MILLISECONDS.toNanos(10);
    private static final long EXPIRED = 0;

    private final EventLoop loop;
    private long micros = EXPIRED;

    public CoarseClock(EventLoop loop) {
        this.loop = loop;
    }

    public long getMicros() {
        if (micros == EXPIRED) {
            micros = loop.wallClockMicros();
            var _ = loop.schedule(RESOLUTION_NANOS, () -> micros = EXPIRED);
        }
        return micros;
    }
}
