package io.lockstep.runtime.system;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.system.transport.ComputeThreads;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopClockTest {
    private static final long SUSPENDED_DAY_COUNT = 1000;

    /** Prints by how many days the clock of an event loop is ahead of {@link System#nanoTime}. */
    static final class ClockPrinter {
        static void main() {
            var loop = new SystemEventLoop(
                    "loop", Runnable::run, Runnable::run, new ComputeThreads(1, new MemoryPool("test", 1)), _ -> {});
            long monotonicNanos = System.nanoTime();
            System.out.println(NANOSECONDS.toDays(loop.nowNanos() - monotonicNanos));
        }
    }

    @Test
    void clockIncludesSuspensions() throws Exception {
        assumeThat(startAfterSuspension("true").waitFor())
                .as("time namespaces are permitted")
                .isZero();

        Process process = startAfterSuspension(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--class-path=" + System.getProperty("java.class.path"),
                ClockPrinter.class.getName());

        try (BufferedReader output = process.inputReader()) {
            String printed = output.readAllLines().getLast();
            assertThat(process.waitFor()).as(printed).isZero();
            assertThat(Long.parseLong(printed)).isGreaterThanOrEqualTo(SUSPENDED_DAY_COUNT);
        }
    }

    /** A time namespace gives {@code command} the clocks of a machine that has been suspended. */
    private static Process startAfterSuspension(String... command) throws Exception {
        List<String> arguments = new ArrayList<>(List.of(
                "unshare", "--map-root-user", "--time", "--fork", "--boottime=" + DAYS.toSeconds(SUSPENDED_DAY_COUNT)));
        arguments.addAll(List.of(command));
        return new ProcessBuilder(arguments).redirectErrorStream(true).start();
    }
}
