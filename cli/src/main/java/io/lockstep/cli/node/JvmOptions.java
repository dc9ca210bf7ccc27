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

    /**
     * Halves the compiler's work after a start, which on one core takes minutes from the event loop, but costs the loop about a
     * tenth of its speed afterwards. See journal/design/inlining.md.
     */
    private static final List<String> SINGLE_CORE_INLINING =
            List.of("-XX:InlineSmallCode=500", "-XX:FreqInlineSize=100");

    private JvmOptions() {}

    static List<String> listOptions(MemoryPlan memory, int loopCount) {
        List<String> options = new ArrayList<>(COMMON_OPTIONS);
        options.addAll(memory.toJvmOptions());
        options.add("-XX:ActiveProcessorCount=" + loopCount);
        if (loopCount == 1) {
            options.addAll(SINGLE_CORE_INLINING);
        }
        return options;
    }
}
