package io.lockstep.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.replication.host.RaftHost;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.system.SystemDisk;
import io.lockstep.runtime.system.SystemRuntime;
import io.lockstep.runtime.system.peer.ClusterSecret;
import io.lockstep.runtime.system.peer.PeerSettings;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Measures the CPU time and commit latency of three replicas of each group, in one JVM over loopback sockets and real
 * fsyncs. Arguments: an empty data directory, the first of three ports, the offered entries per second, and the group
 * count.
 */
public final class ReplicationBenchmark {
    private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

    private static final int PAYLOAD_BYTES = 200;
    private static final Duration WARM_UP = Duration.ofSeconds(10);
    private static final Duration MEASUREMENT = Duration.ofSeconds(8);

    private final int groupCount;
    private final LongAdder commitCount = new LongAdder();
    private final LongAdder latencyNanos = new LongAdder();

    private ReplicationBenchmark(int groupCount) {
        this.groupCount = groupCount;
    }

    public static void main(String[] arguments) throws Exception {
        ReplicationBenchmark benchmark = new ReplicationBenchmark(Integer.parseInt(arguments[3]));
        List<SystemRuntime> runtimes = new ArrayList<>();
        for (int nodeId : NODE_IDS) {
            runtimes.add(benchmark.startNode(
                    nodeId, Path.of(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2])));
        }
        benchmark.printMeasurement();
        runtimes.forEach(SystemRuntime::close);
    }

    private void printMeasurement() throws InterruptedException {
        Thread.sleep(WARM_UP);
        commitCount.reset();
        latencyNanos.reset();
        long cpuNanos = readCpuNanos();
        Thread.sleep(MEASUREMENT);
        long count = commitCount.sum();
        System.out.printf(
                "%d entries/s, %.1f us CPU per entry, mean commit latency %.2f ms%n",
                count / MEASUREMENT.toSeconds(),
                (readCpuNanos() - cpuNanos) / 1e3 / count,
                latencyNanos.sum() / 1e6 / count);
    }

    private static long readCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private SystemRuntime startNode(int nodeId, Path directory, int firstPort, int entriesPerSecond)
            throws IOException {
        PeerSettings settings =
                new PeerSettings(nodeId, "127.0.0.1:" + (firstPort + nodeId), new ClusterSecret("0".repeat(32)), false);
        SystemRuntime runtime = new SystemRuntime(
                settings,
                1,
                new SystemDisk(directory.resolve(Integer.toString(nodeId))),
                new MemoryPool("computations", 0),
                new MemoryPool("large_arrays", 64 << 20),
                new SimpleMeterRegistry());
        NODE_IDS.forEach(peerId -> runtime.network().setPeerAddress(peerId, "127.0.0.1:" + (firstPort + peerId)));
        RaftHost host = RaftHost.open(
                runtime,
                new Address(runtime.nodeId(), 0, 1),
                ReplicationOptions.forMemoryBudget(128 << 20),
                (_, _) -> 0);
        List<ReplicatedGroup> groups = IntStream.range(0, groupCount)
                .mapToObj(groupId ->
                        host.addGroup(groupId, NODE_IDS, LogPosition.ZERO, new LatencyRecorder(host, groupId)))
                .toList();
        long gapNanos = SECONDS.toNanos(NODE_IDS.size()) / entriesPerSecond;
        runtime.loop(0).execute(() -> proposeDueEntries(runtime.loop(0), groups, System.nanoTime(), gapNanos));
        runtime.start();
        runtime.listenForPeers(new InetSocketAddress(InetAddress.getLoopbackAddress(), firstPort + nodeId));
        return runtime;
    }

    private static void proposeDueEntries(EventLoop loop, List<ReplicatedGroup> groups, long dueNanos, long gapNanos) {
        List<ReplicatedGroup> ledGroups =
                groups.stream().filter(ReplicatedGroup::isLeader).toList();
        long nowNanos = System.nanoTime();
        long count = (nowNanos - dueNanos) / gapNanos;
        for (long i = 0; i < count && !ledGroups.isEmpty(); i++) {
            ledGroups
                    .get(loop.random().nextInt(ledGroups.size()))
                    .propose(
                            ByteBuffer.allocate(PAYLOAD_BYTES).putLong(nowNanos).array());
        }
        loop.schedule(
                MILLISECONDS.toNanos(1), () -> proposeDueEntries(loop, groups, dueNanos + count * gapNanos, gapNanos));
    }

    private final class LatencyRecorder implements StateMachine {
        private final RaftHost host;
        private final int groupId;

        LatencyRecorder(RaftHost host, int groupId) {
            this.host = host;
            this.groupId = groupId;
        }

        @Override
        public void apply(EntryView entry) {
            ReplicatedGroup group = host.findGroup(groupId);
            group.setDurableAppliedIndex(entry.index());
            if (group.isLeader() && entry.isCommand()) {
                commitCount.increment();
                latencyNanos.add(
                        System.nanoTime() - ByteBuffer.wrap(entry.array()).getLong(entry.offset()));
            }
        }

        @Override
        public void onLeadershipGained(long term) {}

        @Override
        public void onLeadershipLost() {
            System.out.println("Group " + groupId + " lost its leader");
        }

        @Override
        public SnapshotReader openSnapshot() {
            throw new IllegalStateException("a follower fell behind the retained log");
        }

        @Override
        public SnapshotWriter installSnapshot(LogPosition position) {
            throw new IllegalStateException("a follower fell behind the retained log");
        }
    }
}
