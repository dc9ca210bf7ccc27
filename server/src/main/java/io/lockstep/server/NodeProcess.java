package io.lockstep.server;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Connection;
import io.lockstep.runtime.ConnectionHandler;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.HeapPages;
import io.lockstep.runtime.os.ThreadScheduling;
import io.lockstep.runtime.system.SystemRuntime;
import io.lockstep.runtime.system.transport.ClientEncryption;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.server.http.HttpService;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.storage.RocksStateStoreFactory;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Node} on real threads, sockets and files. SIGTERM and SIGINT start a {@link GracefulShutdown}. */
public final class NodeProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
    private static final Duration JOIN_POLL_INTERVAL = Duration.ofMillis(20);

    /** A node that cannot catch up, or copies a large state, then serves its clients through other nodes. */
    private static final Duration MAX_CLIENT_DEFERRAL = Duration.ofSeconds(60);
    /** With this many loops, the log and the view writer each get one that serves no clients. */
    private static final int MIN_LOOPS_FOR_DEDICATED_LANES = 6;

    private NodeProcess() {}

    /** Runs until the process ends. */
    public static void run(ProcessConfig config) throws IOException, InterruptedException {
        Path directory = config.dataDirectory().toAbsolutePath();
        try (DataDirectory claimed =
                new DataDirectory(directory, config.peers().nodeId(), chooseShardLaneCount(config))) {
            Thread.ofPlatform().name("sql-warm-up").daemon().start(Analyzer::warmUp);
            Thread.ofPlatform().name("heap-pages").daemon().start(HeapPages::populate);
            PrometheusMeterRegistry metrics = createMetrics(directory);
            NodeMemory memory = new NodeMemory(config.memory().shares(), metrics);
            SystemRuntime runtime = new SystemRuntime(
                    config.peers(),
                    config.loopCount(),
                    claimed.disk(),
                    memory.createPool(MemoryPlan.Pool.COMPUTATIONS),
                    memory.createPool(MemoryPlan.Pool.LARGE_ARRAYS),
                    metrics);
            config.seeds().forEach(runtime.network()::setPeerAddress);
            // If java.library.path lacks this platform's library, RocksDB unpacks it: by default into a new temporary
            // file, which every crash would leave behind.
            NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            Node node = Node.start(
                    runtime,
                    new RocksStateStoreFactory(
                            directory.resolve("stores"), config.memory().stateStoreBytes()),
                    config.node().withShardLaneCount(claimed.shardLaneCount()),
                    memory);
            for (int lane = 0; lane < config.loopCount(); lane++) {
                EventLoop loop = runtime.loop(lane);
                loop.execute(() -> WorkMeter.getCurrent()
                        .varyBudgets(config.node().tuning().minWorkBudgetUnits(), loop.random()));
            }
            runtime.start();
            runtime.listenForPeers(config.listen().peer());
            HttpService.start(
                    config.listen().http(),
                    config.listen().sql(),
                    config.clientTls() == null ? null : config.clientTls().http(),
                    node::isCaughtUp,
                    metrics);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDown(node, config), "shutdown"));
            LOG.info("Node {} is joining the cluster through {}", runtime.nodeId(), config.seeds());
            runtime.listenForClients(
                    config.listen().sql(),
                    selectClientLanes(config),
                    selectEncryption(config),
                    awaitClientAcceptor(node));
            LOG.info(
                    "Node {} accepts SQL connections on {}",
                    runtime.nodeId(),
                    config.node().descriptor().isSidecar()
                            ? config.listen().sql()
                            : config.node().descriptor().sqlAddress());
            ThreadScheduling.configureThreads(config.loopCpus());
            Thread.currentThread().join();
        }
    }

    private static void shutDown(Node node, ProcessConfig config) {
        awaitShutdown(node);
        if (config.node().descriptor().isSidecar()) {
            try {
                MoreFiles.deleteRecursively(config.dataDirectory());
            } catch (IOException e) {
                LOG.warn("Cannot delete the temporary directory {}: {}", config.dataDirectory(), e.toString());
            }
        }
    }

    private static void awaitShutdown(Node node) {
        CountDownLatch finished = new CountDownLatch(1);
        node.shutDown(finished::countDown);
        if (!Uninterruptibles.awaitUninterruptibly(finished, GracefulShutdown.TIMEOUT.plusSeconds(1))) {
            LOG.warn("Exiting before the end of the shutdown, because its event loop does not respond");
        }
    }

    private static Function<Connection, ConnectionHandler> awaitClientAcceptor(Node node) throws InterruptedException {
        while (node.clientAcceptor() == null) {
            Thread.sleep(JOIN_POLL_INTERVAL);
        }
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (node.shouldDeferClients() && stopwatch.elapsed().compareTo(MAX_CLIENT_DEFERRAL) < 0) {
            Thread.sleep(JOIN_POLL_INTERVAL);
        }
        return node.clientAcceptor();
    }

    private static @Nullable ClientEncryption selectEncryption(ProcessConfig config) throws IOException {
        if (config.clientTls() != null) {
            return new ClientEncryption(config.clientTls().sql(), config.requiresClientTls());
        }
        return config.listen().sql().getAddress().isLoopbackAddress()
                ? null
                : new ClientEncryption(ClientEncryption.createSelfSignedContext(), config.requiresClientTls());
    }

    private static int chooseShardLaneCount(ProcessConfig config) {
        long memoryBytes =
                config.node().hasRole(Role.SHARD) ? config.node().memory().getBudget(Role.SHARD) : 0;
        return ShardLanes.chooseLaneCount(
                config.loopCount(), memoryBytes, config.node().initialNodeCount());
    }

    private static List<Integer> selectClientLanes(ProcessConfig config) {
        boolean hasWritePath =
                config.node().hasRole(Role.SHARD) || config.node().hasRole(Role.PROJECTOR);
        int firstLane =
                hasWritePath && config.loopCount() >= MIN_LOOPS_FOR_DEDICATED_LANES ? Service.PROJECTOR.lane() : 0;
        return IntStream.range(firstLane, config.loopCount()).boxed().toList();
    }

    private static PrometheusMeterRegistry createMetrics(Path directory) {
        PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        registry.config().meterFilter(new MetricDescriptions());
        new JvmMemoryMetrics().bindTo(registry);
        new JvmGcMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new DiskSpaceMetrics(directory.toFile()).bindTo(registry);
        return registry;
    }
}
