package io.lockstep.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.system.transport.ComputeThreads;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import io.lockstep.runtime.work.TaskOwner;
import io.lockstep.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Without a report, the next leader runs the request that is blocking a node's only event loop. */
class SingleLoopWatchdogTest {
    @RegisterExtension
    final KnownBug knownBug = new KnownBug();

    @Test
    void longTaskIsReportedWhileItRuns(@TempDir Path directory) throws IOException {
        List<Throwable> failures = new CopyOnWriteArrayList<>();
        var loop = new SystemEventLoop(
                "loop", Runnable::run, Runnable::run, new ComputeThreads(1, new MemoryPool("test", 1)), failures::add);
        var watchdog = new LoopWatchdog(
                List.of(loop), new SystemDisk(directory), LoopWatchdog.MAX_TASK_CPU_NANOS, failures::add);
        AtomicInteger reportCount = new AtomicInteger();
        AtomicInteger reportCountAtEnd = new AtomicInteger();
        loop.taskTracker().setLongTaskListener(_ -> reportCount.incrementAndGet());
        Runnable task = () -> {
            long endCpuNanos = loop.cpuNanos() + 2 * LoopWatchdog.CHECK_INTERVAL_NANOS;
            while (loop.cpuNanos() < endCpuNanos) {
                watchdog.checkLoops();
            }
            reportCountAtEnd.set(reportCount.get());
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

        knownBug.expectFailure("reports of the task");
        assertThat(reportCountAtEnd.get()).as("reports of the task").isPositive();
    }
}
