package io.lockstep.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the transport of this process knows about its peers. It is evidence, not proof: acting on it may cost time, but
 * must never affect safety. Thread-safe. See journal/design/health-model.md.
 */
public final class PeerHealth {
    /** A peer's progress may belong to another sender on its node, so it excuses silence only for this long. */
    static final long MAX_GRACE_NANOS = SECONDS.toNanos(30);

    /** Covers a TCP retransmission. */
    private static final long PROGRESS_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

    /** A peer that is avoided may restart without connecting to this process. By then the controller knows its state. */
    private static final long REFUSAL_TIMEOUT_NANOS = PeerState.DOWN.getMinSilenceNanos();

    private final Map<Integer, Long> progressNanosByNodeId = new ConcurrentHashMap<>();
    private final Map<Integer, Long> refusalNanosByNodeId = new ConcurrentHashMap<>();
    private final List<Runnable> stopListeners = new CopyOnWriteArrayList<>();
    private final LongSupplier clock;

    public PeerHealth(LongSupplier clock) {
        this.clock = clock;
    }

    /**
     * Judges a peer whose message the caller has awaited for {@code silenceNanos}. One whose process has ended is silent at
     * once, and one that {@linkplain #isReceivingSlowly makes progress} is only late.
     */
    public PeerState assessPeer(int nodeId, long silenceNanos) {
        PeerState state = PeerState.ofSilence(silenceNanos);
        if (!state.isSilent()) {
            return isStopped(nodeId) ? PeerState.SILENT : state;
        }
        return silenceNanos < MAX_GRACE_NANOS && isReceivingSlowly(nodeId) ? PeerState.LATE : state;
    }

    /** Returns whether the machine of {@code nodeId} has just refused a connection, so that its process has probably ended. */
    public boolean isStopped(int nodeId) {
        return !refusalNanosByNodeId.isEmpty() && isRecent(refusalNanosByNodeId.get(nodeId), REFUSAL_TIMEOUT_NANOS);
    }

    /**
     * Returns whether the messages of {@code nodeId} are delayed although it is making progress: behind a large message that is
     * still arriving, or behind a long task of one of its event loops.
     */
    public boolean isReceivingSlowly(int nodeId) {
        return isRecent(progressNanosByNodeId.get(nodeId), PROGRESS_TIMEOUT_NANOS);
    }

    /** Runs {@code listener} on {@code loop} whenever {@link #isStopped} becomes true for some peer. */
    public void addStopListener(EventLoop loop, Runnable listener) {
        stopListeners.add(() -> loop.execute(listener));
    }

    /** Makes {@link #isReceivingSlowly} hold for a moment. */
    public void recordSlowTransfer(int nodeId) {
        progressNanosByNodeId.put(nodeId, clock.getAsLong());
    }

    public void recordRefusal(int nodeId) {
        if (!isRecent(refusalNanosByNodeId.put(nodeId, clock.getAsLong()), REFUSAL_TIMEOUT_NANOS)) {
            stopListeners.forEach(Runnable::run);
        }
    }

    /** Records a completed handshake with {@code nodeId}, in either direction. */
    public void recordConnection(int nodeId) {
        refusalNanosByNodeId.remove(nodeId);
    }

    private boolean isRecent(@Nullable Long timeNanos, long timeoutNanos) {
        return timeNanos != null && clock.getAsLong() - timeNanos < timeoutNanos;
    }
}
