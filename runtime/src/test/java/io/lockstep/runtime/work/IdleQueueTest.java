package io.lockstep.runtime.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.reflect.Reflection;
import io.lockstep.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleQueueTest {
    private static final long SLICE_NANOS = 1_000_000;
    private static final long TURN_NANOS = 250_000;
    private static final long EMPTY_ITERATION_NANOS = 5_000;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final EventLoop loop = Reflection.newProxy(EventLoop.class, (_, method, arguments) -> {
        if (method.getName().equals("nowNanos")) {
            return this.nowNanos;
        }
        return tasks.add((Runnable) arguments[0]);
    });
    private final IdleQueue<String> queue = new IdleQueue<>(loop, this::runSlice);
    private long nowNanos;
    private long jobNanos;

    /** The clients get one bounded turn per iteration, as in the dispatch of their messages. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0.3, 0.7", "0.6, 0.4", "2, 0.25"})
    void jobGetsWhatClientsLeaveAndAtLeastAQuarter(double clientDemand, double expectedShare) {
        long clientNanos = 0;
        queue.add("build");
        while (nowNanos < 1000 * SLICE_NANOS) {
            long turnNanos = Math.min(TURN_NANOS, (long) (clientDemand * nowNanos) - clientNanos);
            clientNanos += turnNanos;
            nowNanos += turnNanos + EMPTY_ITERATION_NANOS;
            tasks.remove().run();
        }
        assertThat((double) jobNanos / nowNanos).isCloseTo(expectedShare, within(0.03));
    }

    private void runSlice(String job) {
        nowNanos += SLICE_NANOS;
        jobNanos += SLICE_NANOS;
        queue.add(job);
    }
}
