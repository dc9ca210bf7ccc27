package io.lockstep.runtime.system;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterators;
import com.google.common.primitives.Ints;
import com.sun.management.UnixOperatingSystemMXBean;
import io.lockstep.runtime.Connection;
import io.lockstep.runtime.ConnectionHandler;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Network;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.os.StealTime;
import io.lockstep.runtime.system.peer.PeerNetwork;
import io.lockstep.runtime.system.peer.PeerSettings;
import io.lockstep.runtime.system.transport.ClientChannel;
import io.lockstep.runtime.system.transport.ClientEncryption;
import io.lockstep.runtime.system.transport.ComputeThreads;
import io.lockstep.runtime.system.transport.Sockets;
import io.lockstep.runtime.system.transport.SystemEventLoop;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The runtime of a node process. Its loops run nothing before {@link #start}, so one thread can build all roles. */
public final class SystemRuntime implements NodeRuntime, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SystemRuntime.class);
    private static final int BLOCKING_THREAD_COUNT = 48;
    private static final int MIN_BACKGROUND_THREAD_COUNT = 16;
    private static final int HALT_EXIT_CODE = 70;

    /** File descriptors that clients cannot take from files and peers: this many, or half of a lower limit. */
    private static final long MAX_RESERVED_DESCRIPTORS = 8192;

    private static final int RESERVED_DESCRIPTORS_PER_HANDSHAKE = 8;

    /** Client sockets that can get no session, so that a full node can still send refusals and receive cancel requests. */
    private static final int REFUSAL_SOCKET_COUNT = 32;

    private final List<SystemEventLoop> loops;
    private final ExecutorService blockingExecutor = startPool("blocking-", BLOCKING_THREAD_COUNT);
    private final ExecutorService backgroundExecutor;
    private final ExecutorService handshakeExecutor;
    private final ScheduledExecutorService watchdogExecutor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("watchdog").daemon().factory());
    private final LoopWatchdog watchdog;
    private final StallProbe stallProbe = new StallProbe(StealTime::readCurrent);
    private final Thread stallProbeThread =
            Thread.ofPlatform().name("stall-probe").daemon().unstarted(stallProbe::runUntilInterrupted);
    private final PeerNetwork network;
    private final Disk disk;
    private final MeterRegistry metrics;
    private final LargeArrays largeArrays;
    private final RandomGenerator secretRandom = new SecureRandom();

    public SystemRuntime(
            PeerSettings peerSettings,
            int loopCount,
            Disk disk,
            MemoryPool computationMemory,
            MemoryPool largeArrayMemory,
            MeterRegistry metrics) {
        checkArgument(
                loopCount >= 1 && loopCount <= LANE_COUNT,
                "the event loop count must be between 1 and %s, not %s",
                LANE_COUNT,
                loopCount);
        // The other half of the cores stays free for the loops.
        int computeCoreCount =
                Math.ceilDiv(Math.min(loopCount, Runtime.getRuntime().availableProcessors()), 2);
        var computeThreads = new ComputeThreads(computeCoreCount, computationMemory);
        this.backgroundExecutor = startPool(
                new BackgroundScheduler(loopCount, this::sumLoopCpuNanos, System.nanoTime()),
                Math.max(MIN_BACKGROUND_THREAD_COUNT, 2 * loopCount));
        this.loops = IntStream.range(0, loopCount)
                .mapToObj(index -> new SystemEventLoop(
                        "loop-" + index, blockingExecutor, backgroundExecutor, computeThreads, this::halt))
                .toList();
        // A burst of new peers may take half of the cores, and no more.
        this.handshakeExecutor = startPool("handshake-", Math.ceilDiv(loopCount, 2));
        this.largeArrays = new LargeArrays(largeArrayMemory);
        this.network = new PeerNetwork(peerSettings, loops, handshakeExecutor, metrics, largeArrays);
        this.disk = disk;
        this.metrics = metrics;
        this.watchdog = new LoopWatchdog(loops, disk, LoopWatchdog.MAX_TASK_CPU_NANOS, this::halt);
        watchdog.loadStuckOwners();
    }

    public void start() {
        loops.forEach(SystemEventLoop::start);
        stallProbeThread.start();
        FunctionCounter.builder("lockstep.process.stalled.seconds", stallProbe, probe -> probe.getStalledNanos() / 1e9)
                .register(metrics);
        var _ = watchdogExecutor.scheduleWithFixedDelay(
                watchdog::checkLoops,
                LoopWatchdog.CHECK_INTERVAL_NANOS,
                LoopWatchdog.CHECK_INTERVAL_NANOS,
                NANOSECONDS);
    }

    public InetSocketAddress listenForPeers(InetSocketAddress address) throws IOException {
        return network.listen(address, computeReservedDescriptorCount() / RESERVED_DESCRIPTORS_PER_HANDSHAKE);
    }

    /** Spreads client connections over {@code lanes}, and calls {@code acceptor} on the loop of each connection. */
    public InetSocketAddress listenForClients(
            InetSocketAddress address,
            List<Integer> lanes,
            @Nullable ClientEncryption tls,
            Function<Connection, ConnectionHandler> acceptor)
            throws IOException {
        Iterator<Integer> nextLanes = Iterators.cycle(lanes);
        int maxSocketCount = computeMaxClientSocketCount();
        return Sockets.listen(loops.getLast(), address, maxSocketCount, (channel, openCount) -> {
            boolean exceedsLimit = openCount > maxSocketCount - REFUSAL_SOCKET_COUNT;
            int lane = nextLanes.next();
            channel.pipeline().addLast(new ClientChannel(channel, lane, loop(lane), tls, exceedsLimit, acceptor));
            var _ = network.loop(lane).io().register(channel);
        });
    }

    @Override
    public int nodeId() {
        return network.settings().nodeId();
    }

    @Override
    public int loopCount() {
        return loops.size();
    }

    @Override
    public EventLoop loop(int lane) {
        return network.loop(lane);
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public MeterRegistry metrics() {
        return metrics;
    }

    @Override
    public LargeArrays largeArrays() {
        return largeArrays;
    }

    @Override
    public long getStalledNanos() {
        return stallProbe.getStalledNanos();
    }

    @Override
    public RandomGenerator secretRandom() {
        return secretRandom;
    }

    @Override
    public void halt(Throwable cause) {
        try {
            LOG.error("Node {} stops because its state cannot be trusted", nodeId(), cause);
        } finally {
            Runtime.getRuntime().halt(HALT_EXIT_CODE);
        }
    }

    @Override
    public void close() {
        watchdogExecutor.shutdownNow();
        stallProbeThread.interrupt();
        loops.forEach(SystemEventLoop::stop);
        blockingExecutor.shutdownNow();
        backgroundExecutor.shutdownNow();
        handshakeExecutor.shutdownNow();
    }

    private static int computeMaxClientSocketCount() {
        return Ints.saturatedCast(getDescriptorLimit() - computeReservedDescriptorCount());
    }

    private static int computeReservedDescriptorCount() {
        return (int) Math.min(getDescriptorLimit() / 2, MAX_RESERVED_DESCRIPTORS);
    }

    private static long getDescriptorLimit() {
        return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
    }

    private long sumLoopCpuNanos() {
        return loops.stream().mapToLong(SystemEventLoop::cpuNanos).sum();
    }

    private static ExecutorService startPool(String namePrefix, int threadCount) {
        return startPool(Thread.ofPlatform().name(namePrefix, 0).daemon().factory(), threadCount);
    }

    /** Starts all threads at once, so that {@link ThreadScheduling} finds them. */
    private static ExecutorService startPool(ThreadFactory threads, int threadCount) {
        ThreadPoolExecutor pool =
                new ThreadPoolExecutor(threadCount, threadCount, 0, SECONDS, new LinkedBlockingQueue<>(), threads);
        pool.prestartAllCoreThreads();
        return pool;
    }
}
