package io.lockstep.runtime.os;

import com.google.common.base.Splitter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The time of all of the machine's CPUs since its start, and the part that its hypervisor gave to others, in clock ticks. */
public record StealTime(long stolenTicks, long totalTicks) {
    private static final StealTime NONE = new StealTime(0, 0);

    /** The first line of /proc/stat has the times in user, nice, system, idle, iowait, irq, softirq and steal; see proc_stat(5). */
    private static final int STATE_COUNT = 8;

    /** Returns zeros on a system that does not report them. */
    public static StealTime readCurrent() {
        try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
            return reader.lines().findFirst().map(StealTime::parseLine).orElse(NONE);
        } catch (IOException | UncheckedIOException _) {
            return NONE;
        }
    }

    public static StealTime parseLine(String line) {
        List<Long> ticks = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(line)
                .skip(1)
                .limit(STATE_COUNT)
                .map(Long::valueOf)
                .toList();
        return ticks.size() < STATE_COUNT
                ? NONE
                : new StealTime(
                        ticks.getLast(),
                        ticks.stream().mapToLong(Long::longValue).sum());
    }

    /** Returns the stolen share of the time since {@code earlier}. */
    public double computeShareSince(StealTime earlier) {
        return totalTicks <= earlier.totalTicks
                ? 0
                : Math.clamp((double) (stolenTicks - earlier.stolenTicks) / (totalTicks - earlier.totalTicks), 0, 1);
    }
}
