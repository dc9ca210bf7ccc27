package io.lockstep.runtime.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the Linux scheduler which threads a request waits for. With one event loop per core, any other busy thread
 * would otherwise take half of a loop's time. Java's priorities have no effect on Linux and cannot reach native
 * threads, so threads are found by name. journal/design/tail-latency.md has the measurements.
 */
public final class ThreadScheduling {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadScheduling.class);
    private static final String LOOP_NAME_PREFIX = "loop-";
    private static final int SCHED_ATTR_BYTES = 48;

    /** A thread with a shorter slice preempts others when it wakes up; 0 is the default slice. */
    private record Policy(String namePrefix, int niceness, long sliceMicros) {}

    // Niceness 5 gets a quarter of a contended core, 8 a seventh and 13 a twentieth. Other programs shrink those
    // shares,
    // so only compaction, for which no write waits, gets the least; see journal/design/fault-testing.md.
    private static final List<Policy> POLICIES = List.of(
            new Policy("blocking-", 0, 100),
            new Policy("stall-probe", 0, 100),
            new Policy(LOOP_NAME_PREFIX, 0, 500),
            new Policy("background-", 5, 0),
            new Policy("ZWorker", 8, 0),
            new Policy("rocksdb:high", 8, 0),
            new Policy("rocksdb:low", 13, 0));

    /** The number of sched_setattr, which older C libraries do not wrap, by architecture. */
    private static final Map<String, Long> SET_ATTRIBUTES_CALLS = Map.of("amd64", 314L, "aarch64", 274L);

    private ThreadScheduling() {}

    /** Configures the existing threads. Given CPUs, it binds loop {@code i} to element {@code i}, and other threads to all. */
    public static void configureThreads(List<Integer> loopCpus) {
        Long callNumber = SET_ATTRIBUTES_CALLS.get(System.getProperty("os.arch"));
        String[] threadIds = new File("/proc/self/task").list();
        if (CLibrary.IS_LINUX && callNumber != null && threadIds != null) {
            for (String threadId : threadIds) {
                configureThread(callNumber, Long.parseLong(threadId), loopCpus);
            }
        }
    }

    private static void configureThread(long callNumber, long threadId, List<Integer> loopCpus) {
        try (Arena arena = Arena.ofConfined()) {
            String name = Files.readString(Path.of("/proc/self/task/" + threadId + "/comm"))
                    .strip();
            for (Policy policy : POLICIES) {
                if (name.startsWith(policy.namePrefix())) {
                    CLibrary.callFunction(
                            "syscall",
                            callNumber,
                            threadId,
                            encodeAttributes(arena, policy).address(),
                            0);
                }
            }
            BitSet cpus = new BitSet();
            for (int index = 0; index < loopCpus.size(); index++) {
                if (name.equals(LOOP_NAME_PREFIX + index) || !name.startsWith(LOOP_NAME_PREFIX)) {
                    cpus.set(loopCpus.get(index));
                }
            }
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, cpus.toLongArray());
            if (!cpus.isEmpty()
                    && (int) CLibrary.callFunction("sched_setaffinity", threadId, mask.byteSize(), mask.address())
                            != 0) {
                LOG.warn("Cannot bind {} to CPUs {}", name, cpus);
            }
        } catch (IOException e) {
            LOG.debug("Thread {} keeps its scheduling policy", threadId, e);
        }
    }

    /** Encodes {@code struct sched_attr} of sched_setattr(2), with the policy SCHED_OTHER. */
    private static MemorySegment encodeAttributes(Arena arena, Policy policy) {
        MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
        attributes.set(JAVA_INT, 0, SCHED_ATTR_BYTES);
        attributes.set(JAVA_INT, 16, policy.niceness());
        attributes.set(JAVA_LONG, 24, MICROSECONDS.toNanos(policy.sliceMicros()));
        return attributes;
    }
}
