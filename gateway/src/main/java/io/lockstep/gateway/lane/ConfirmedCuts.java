package io.lockstep.gateway.lane;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.gateway.token.Token;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.rpc.RpcEndpoint;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;

/** Polls the controller for its latest cut while this node has reads under {@code latest}. Thread-safe. See {@link ReadFreshness}. */
public final class ConfirmedCuts {
    /** A pipelined read may use one from the time of its arrival. These cover about a second under load. */
    private static final int MAX_CONFIRMATION_COUNT = 256;

    private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** With a staleness bound, polling continues for this long after the last read. */
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(1);

    /** {@code cutNumber} covers every write that is acknowledged until {@code expiryNanos}. */
    private record Confirmation(long cutNumber, long expiryNanos) {}

    private final ClusterView cluster;
    private final RpcEndpoint rpc;
    private final EventLoop loop;
    private final LongAdder readCounter = new LongAdder();
    private final AtomicBoolean isRequested = new AtomicBoolean();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    /** In the order of their expiry. */
    private volatile Confirmation[] confirmations = {new Confirmation(Token.NO_CUT, Long.MIN_VALUE)};

    // Confined to the loop.
    private boolean isTimerScheduled;
    private long reportedReadCount;
    private long lastReadNanos;
    private long roundTripNanos;

    public ConfirmedCuts(NodeRuntime runtime, ClusterView cluster) {
        this.cluster = cluster;
        this.rpc = RpcEndpoint.bindClient(runtime.network(), Service.GATEWAY.lane());
        this.loop = rpc.endpoint().loop();
    }

    public void recordRead() {
        readCounter.increment();
    }

    /**
     * Returns the oldest known cut that covers every write acknowledged before {@code startNanos}, because the views are
     * most likely to have applied that one, or {@link Token#NO_CUT}.
     */
    public long findCut(long startNanos) {
        Confirmation[] current = confirmations;
        long cutNumber = Token.NO_CUT;
        for (int index = current.length - 1; index >= 0 && current[index].expiryNanos >= startNanos; index--) {
            cutNumber = current[index].cutNumber;
        }
        return cutNumber;
    }

    /** Returns the latest time for which {@link #findCut} succeeds. */
    long getExpiryNanos() {
        Confirmation[] current = confirmations;
        return current[current.length - 1].expiryNanos;
    }

    /** Runs {@code listener}, on another loop, after each increase of {@link #getExpiryNanos}. */
    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Sends one request soon after this call. It is not repeated if it fails. */
    void requestConfirmation() {
        if (!isRequested.get() && !isRequested.getAndSet(true)) {
            loop.execute(() -> {
                if (!isTimerScheduled) {
                    pollController();
                }
            });
        }
    }

    private void pollController() {
        boolean hasWaiters = isRequested.getAndSet(false);
        long sentNanos = loop.nowNanos();
        long readCount = readCounter.sum() - reportedReadCount;
        lastReadNanos = hasWaiters || readCount > 0 ? sentNanos : lastReadNanos;
        ClusterMetadata metadata = cluster.metadata();
        long boundNanos = MILLISECONDS.toNanos(metadata.settings().freshness().boundMillis());
        isTimerScheduled = hasWaiters || (boundNanos > 0 && sentNanos - lastReadNanos < IDLE_TIMEOUT_NANOS);
        if (!isTimerScheduled) {
            return;
        }
        reportedReadCount += readCount;
        rpc.call(
                Service.CONTROLLER.addressOn(metadata.controller().leaderId()),
                new ControllerMessage.ConfirmCut(readCount, roundTripNanos),
                REQUEST_TIMEOUT_NANOS,
                response -> {
                    if (response instanceof ControllerMessage.ConfirmedCut(long cutNumber, int boundMillis)) {
                        roundTripNanos = loop.nowNanos() - sentNanos;
                        addConfirmation(new Confirmation(cutNumber, sentNanos + MILLISECONDS.toNanos(boundMillis)));
                    }
                },
                () -> {});
        loop.schedule(
                Math.max(
                        boundNanos / ReadFreshness.CONFIRMATIONS_PER_BOUND,
                        ReadFreshness.computeMinConfirmationIntervalNanos(
                                metadata.nodes().size())),
                this::pollController);
    }

    private void addConfirmation(Confirmation confirmation) {
        if (confirmation.expiryNanos > getExpiryNanos()) {
            Confirmation[] previous = confirmations;
            Confirmation[] next = Arrays.copyOfRange(
                    previous, Math.max(0, previous.length + 1 - MAX_CONFIRMATION_COUNT), previous.length + 1);
            next[next.length - 1] = confirmation;
            confirmations = next;
            listeners.forEach(Runnable::run);
        }
    }
}
