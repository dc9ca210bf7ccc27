package io.lockstep.view.read;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.openjdk.jmh.infra.BenchmarkParams;
import org.openjdk.jmh.infra.IterationParams;
import org.openjdk.jmh.profile.InternalProfiler;
import org.openjdk.jmh.results.AggregationPolicy;
import org.openjdk.jmh.results.IterationResult;
import org.openjdk.jmh.results.ScalarResult;

/** Reports the time and the allocation of the stages of a single-threaded JMH benchmark as secondary results. */
public final class StageProfiler implements InternalProfiler {

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final Map<String, Cost> COSTS_BY_STAGE = new ConcurrentHashMap<>();

    private record Cost(long nanos, long allocatedBytes, double operationCount) {
        Cost add(Cost other) {
            return new Cost(
                    nanos + other.nanos, allocatedBytes + other.allocatedBytes, operationCount + other.operationCount);
        }
    }

    /** Runs {@code work}, which counts as {@code operationCount} operations of {@code stage}. */
    static void measureStage(String stage, int operationCount, Runnable work) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        long startNanos = System.nanoTime();
        work.run();
        long nanos = System.nanoTime() - startNanos;
        long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        COSTS_BY_STAGE.merge(stage, new Cost(nanos, allocatedBytes, operationCount), Cost::add);
    }

    @Override
    public String getDescription() {
        return "Time and allocation of each stage";
    }

    @Override
    public void beforeIteration(BenchmarkParams benchmark, IterationParams iteration) {
        COSTS_BY_STAGE.clear();
    }

    @Override
    public List<ScalarResult> afterIteration(
            BenchmarkParams benchmark, IterationParams iteration, IterationResult result) {
        List<ScalarResult> results = new ArrayList<>();
        COSTS_BY_STAGE.forEach((stage, cost) -> {
            results.add(
                    new ScalarResult(stage, cost.nanos / 1e3 / cost.operationCount, "us/op", AggregationPolicy.AVG));
            results.add(new ScalarResult(
                    stage + ".alloc", cost.allocatedBytes / cost.operationCount, "B/op", AggregationPolicy.AVG));
        });
        return results;
    }
}
