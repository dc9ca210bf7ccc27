package io.lockstep.cli.node;

import io.lockstep.server.MemoryPlan;
import java.util.ArrayList;
import java.util.List;

/** The options with which the launcher starts the JVM of a node. */
final class JvmOptions {
    private static final List<String> COMMON_OPTIONS = List.of(
            "-XX:+UseCompactObjectHeaders",
            "-XX:+IgnoreUnrecognizedVMOptions",
            "-XX:+UseTransparentHugePages",
            "-XX:+PerfDisableSharedMem",
            "--sun-misc-unsafe-memory-access=allow",
            "-Dio.netty.leakDetection.level=disabled");

    /** On so few cores the compiler takes its time from the event loops, and has only one optimizing thread. */
    private static final int MAX_SMALL_NODE_LOOP_COUNT = 3;

    /** Halves the compiler's work after a start, for up to 2% of the loops' speed. See journal/design/warm-up.md. */
    private static final List<String> SMALL_NODE_INLINING =
            List.of("-XX:InlineSmallCode=500", "-XX:FreqInlineSize=100");

    private JvmOptions() {}

    static List<String> listOptions(MemoryPlan memory, int loopCount) {
        List<String> options = new ArrayList<>(COMMON_OPTIONS);
        options.addAll(memory.toJvmOptions());
        options.add("-XX:ActiveProcessorCount=" + loopCount);
        if (loopCount <= MAX_SMALL_NODE_LOOP_COUNT) {
            options.addAll(SMALL_NODE_INLINING);
        }
        return options;
    }
}
