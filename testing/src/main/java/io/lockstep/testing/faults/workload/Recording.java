package io.lockstep.testing.faults.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lockstep.client.DatabaseUrl;
import io.lockstep.testing.faults.history.HistoryFile;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The state that the clients of one run share. Thread-safe. */
final class Recording {
    /** An acknowledged write and the token that its acknowledgement carried. */
    record Acknowledgement(long writeId, long accountId, String token) {}

    private final DatabaseUrl url;
    private final HistoryFile history;
    private final long epochOffsetMicros = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
    private final AtomicLong lastId = new AtomicLong(1_000_000);
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final CountDownLatch adminStopSignal = new CountDownLatch(1);
    private volatile @Nullable Acknowledgement lastAcknowledgement;
    private volatile String temporaryView = LedgerSchema.PAGES;

    Recording(DatabaseUrl url, HistoryFile history) {
        this.url = url;
        this.history = history;
    }

    DatabaseUrl url() {
        return url;
    }

    HistoryFile history() {
        return history;
    }

    long getTimeMicros() {
        return epochOffsetMicros + System.nanoTime() / 1000;
    }

    long allocateId() {
        return lastId.incrementAndGet();
    }

    void stopAdminClients() {
        adminStopSignal.countDown();
    }

    void stopClients() {
        stopAdminClients();
        stopSignal.countDown();
    }

    /** Waits up to {@code timeoutMillis}, and returns whether the clients must stop. */
    boolean waitForStop(long timeoutMillis) {
        return Uninterruptibles.awaitUninterruptibly(stopSignal, Duration.ofMillis(timeoutMillis));
    }

    boolean waitForAdminStop(long timeoutMillis) {
        return Uninterruptibles.awaitUninterruptibly(adminStopSignal, Duration.ofMillis(timeoutMillis));
    }

    @Nullable
    Acknowledgement getLastAcknowledgement() {
        return lastAcknowledgement;
    }

    void setLastAcknowledgement(Acknowledgement acknowledgement) {
        lastAcknowledgement = acknowledgement;
    }

    /** Returns the view that is being created or dropped. */
    String getTemporaryView() {
        return temporaryView;
    }

    void setTemporaryView(String viewName) {
        temporaryView = viewName;
    }
}
