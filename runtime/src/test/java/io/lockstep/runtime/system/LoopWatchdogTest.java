package io.lockstep.runtime.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.system.transport.ComputeThreads;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import io.lockstep.runtime.work.LongTask;
import io.lockstep.runtime.work.TaskOwner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tasks of a real loop run the watchdog's checks themselves, so that no result depends on thread scheduling. */
class LoopWatchdogTest {
    private static final long LIMIT_NANOS = MILLISECONDS.toNanos(200);

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final SystemEventLoop loop = createLoop();
    private LoopWatchdog watchdog;

    @BeforeEach
    void startLoop(@TempDir Path directory) throws IOException {
        watchdog = new LoopWatchdog(List.of(loop), new SystemDisk(directory), LIMIT_NANOS, failures::add);
        loop.start();
    }

    @AfterEach
    void stopLoop() {
        loop.stop();
    }

    @Test
    void reportsAndStoresEachOwnerThatExceedsTheLimit() {
        List<TaskOwner> owners = List.of(
                new TaskOwner.ShardRequest(1, 2, 3),
                new TaskOwner.ControllerRequest(new UUID(4, 5)),
                new TaskOwner.Index(6));
        for (TaskOwner owner : owners) {
            startTask(owner, () -> consumeCpu(LIMIT_NANOS)).join();
            assertThat(failures.removeFirst()).hasMessageContaining(owner.toString());
        }

        watchdog.loadStuckOwners();

        assertThat(owners).allMatch(loop.taskTracker()::wasStuck);
        assertThat(loop.taskTracker().wasStuck(new TaskOwner.Index(7))).isFalse();
    }

    @Test
    void reportsALongTaskOnAnotherLoop(@TempDir Path directory) throws IOException {
        SystemEventLoop otherLoop = createLoop();
        List<LongTask> tasks = new CopyOnWriteArrayList<>();
        otherLoop.taskTracker().setLongTaskListener(tasks::add);
        watchdog = new LoopWatchdog(List.of(loop, otherLoop), new SystemDisk(directory), LIMIT_NANOS, failures::add);
        TaskOwner owner = new TaskOwner.ShardRequest(1, 2, 3);
        otherLoop.start();
        try {
            CompletableFuture.runAsync(() -> {}, otherLoop).join();
            startTask(owner, () -> consumeCpu(LIMIT_NANOS)).join();
            CompletableFuture.runAsync(() -> {}, otherLoop).join();
        } finally {
            otherLoop.stop();
        }

        assertThat(tasks).containsExactly(new LongTask(owner, /* isStuck= */ true));
    }

    @ParameterizedTest
    @CsvSource({"50, 1", "0, 0", "2100, 0"})
    void reportsABusyLoopOnlyWhileItsTaskComputesWithinTheBound(
            long cpuMillis, int expectedCount, @TempDir Path directory) throws IOException {
        SystemEventLoop otherLoop = createLoop();
        AtomicInteger reportCount = new AtomicInteger();
        otherLoop.taskTracker().setBusyLoopListener(reportCount::incrementAndGet);
        watchdog = new LoopWatchdog(List.of(loop, otherLoop), new SystemDisk(directory), Long.MAX_VALUE, failures::add);
        otherLoop.start();
        try {
            CompletableFuture.runAsync(() -> {}, otherLoop).join();
            startTask(new TaskOwner.Index(1), () -> consumeCpu(MILLISECONDS.toNanos(cpuMillis)))
                    .join();
            CompletableFuture.runAsync(() -> {}, otherLoop).join();
        } finally {
            otherLoop.stop();
        }

        assertThat(reportCount).hasValue(expectedCount);
    }

    @Test
    void ignoresTimeWithoutCpuUsage() {
        startTask(
                        new TaskOwner.Index(1),
                        () -> Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(2 * LIMIT_NANOS)))
                .join();

        assertThat(failures).isEmpty();
    }

    @Test
    void ignoresManyShortTasksOfOneOwner() {
        IntStream.range(0, 20)
                .mapToObj(_ -> startTask(new TaskOwner.Index(1), () -> consumeCpu(LIMIT_NANOS / 10)))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(failures).isEmpty();
    }

    private SystemEventLoop createLoop() {
        return new SystemEventLoop(
                "loop", Runnable::run, Runnable::run, new ComputeThreads(1, new MemoryPool("test", 1)), failures::add);
    }

    private CompletableFuture<Void> startTask(TaskOwner owner, Runnable work) {
        return CompletableFuture.runAsync(
                () -> loop.taskTracker().runForOwner(owner, () -> {
                    watchdog.checkLoops();
                    work.run();
                    watchdog.checkLoops();
                }),
                loop);
    }

    private void consumeCpu(long cpuNanos) {
        long startCpuNanos = loop.cpuNanos();
        while (loop.cpuNanos() - startCpuNanos <= cpuNanos) {
            Thread.onSpinWait();
        }
    }
}
