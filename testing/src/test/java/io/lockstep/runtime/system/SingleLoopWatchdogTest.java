package io.lockstep.runtime.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.system.transport.ComputeThreads;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import io.lockstep.runtime.work.TaskOwner;
import io.lockstep.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

/** What a node with one event loop tells about a long task. */
class SingleLoopWatchdogTest {
    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final SystemEventLoop loop = new SystemEventLoop(
            "loop", Runnable::run, Runnable::run, new ComputeThreads(1, new MemoryPool("test", 1)), failures::add);

    @TempDir
    private Path directory;

    /** Without a report, the next leader runs the request that is blocking a node's only event loop. */
    @Test
    void longTaskIsReportedWhileItRuns() throws IOException {
        AtomicInteger reportCount = new AtomicInteger();
        AtomicInteger reportCountAtEnd = new AtomicInteger();
        loop.taskTracker().setLongTaskListener(_ -> reportCount.incrementAndGet());

        runWatchedTask(2 * LoopWatchdog.CHECK_INTERVAL_NANOS, () -> reportCountAtEnd.set(reportCount.get()));

        knownBug.expectFailure("reports of the task");
        assertThat(reportCountAtEnd.get()).as("reports of the task").isPositive();
    }

    /** LargeCatalogIT searches the logs for this message. */
    @ParameterizedTest
    @CsvSource({"50, 0", "1500, 1"})
    void taskOfOverOneSecondIsLoggedOnce(long cpuMillis, int expectedCount) throws IOException {
        var logger = (Logger) LoggerFactory.getLogger(LoopWatchdog.class);
        var appender = new ListAppender<ILoggingEvent>();
        appender.start();
        logger.addAppender(appender);

        runWatchedTask(MILLISECONDS.toNanos(cpuMillis), () -> logger.detachAppender(appender));

        assertThat(appender.list)
                .map(ILoggingEvent::getMessage)
                .isEqualTo(Collections.nCopies(expectedCount, "A task delays its event loop"));
    }

    private void runWatchedTask(long cpuNanos, Runnable onEnd) throws IOException {
        var watchdog = new LoopWatchdog(
                List.of(loop), new SystemDisk(directory), LoopWatchdog.MAX_TASK_CPU_NANOS, failures::add);
        Runnable task = () -> {
            long endCpuNanos = loop.cpuNanos() + cpuNanos;
            while (loop.cpuNanos() < endCpuNanos) {
                watchdog.checkLoops();
            }
            onEnd.run();
        };
        loop.start();
        try {
            CompletableFuture.runAsync(
                            () -> loop.taskTracker().runForOwner(new TaskOwner.ShardRequest(1, 2, 3), task), loop)
                    .join();
        } finally {
            loop.stop();
        }
        assertThat(failures).isEmpty();
    }
}
