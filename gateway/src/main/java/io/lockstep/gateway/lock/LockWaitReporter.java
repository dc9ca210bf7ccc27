package io.lockstep.gateway.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableSet;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.DateTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Reports one long lock wait to the controller and to shard nodes, and fails the session's statement if it is the victim of a deadlock. */
public final class LockWaitReporter implements Cancellable {
    private static final long FIRST_REPORT_DELAY_NANOS = SECONDS.toNanos(1);
    private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

    /** One cut link has two ends, so every gateway reaches one of three nodes. */
    private static final int MIN_RECIPIENT_COUNT = 3;

    /** Several cut links can separate the gateways from those three, so a wait goes to all nodes after this many rounds. */
    private static final int FIRST_BROADCAST_ROUND = 20;

    /** Once a second, well within the 3 s for which a detector keeps a report. */
    private static final int ROUNDS_PER_BROADCAST = 5;

    /** Smaller transactions are equally cheap to repeat. Among them the victim is the one that closed the cycle, as in PostgreSQL. */
    private static final long MIN_ABORT_COST = 64;

    private static final SqlError DEADLOCK = new SqlError(SqlState.DEADLOCK_DETECTED, "deadlock detected")
            .withHint("Retry the transaction. Transactions that take their locks in the same order do not deadlock.");

    /** The current state of a wait. */
    public interface Wait {
        Stream<LockId> streamAwaitedLocks();

        /** Returns the locks that cannot be released before the wait ends. */
        default Stream<LockId> streamHeldLocks(LockContext session) {
            return session.streamHeldLocks();
        }

        /** A transaction of one request is never the victim: each cycle also contains one with several requests. */
        default boolean isAbortable() {
            return true;
        }

        /** Ends the wait of a victim without an error. Returns false if that is not possible. */
        default boolean tryRestart() {
            return false;
        }

        /** Returns the work that an abort would undo, in rows. The victim has the least of a cycle. */
        default long estimateAbortCost(LockContext session) {
            return session.estimateTransactionRows();
        }

        /** Returns the timestamp that selects the victim among equal abort costs: the latest one. */
        default long getStartTimestamp(long waitStartTimestamp) {
            return waitStartTimestamp;
        }
    }

    private final LockContext session;
    private final EventLoop loop;
    private final Wait wait;
    private final UUID waitId;
    private final long abortCost;
    private final long startMicros;
    private final Cancellable registration;
    private final Map<Integer, Recipient> recipientsByNodeId = new HashMap<>();
    private Cancellable timer;
    private long roundCount;
    private boolean isCancelled;

    /** Starts reporting {@code wait}, which began {@code elapsedNanos} ago. Cancel the reporter when the wait ends. */
    public LockWaitReporter(LockContext session, long elapsedNanos, Wait wait) {
        this.session = session;
        this.loop = session.lane().loop();
        this.wait = wait;
        this.registration = session.activity().addLockWait(wait::streamAwaitedLocks);
        this.waitId = new UUID(loop.random().nextLong(), loop.random().nextLong());
        this.abortCost = Math.max(MIN_ABORT_COST, wait.estimateAbortCost(session));
        this.startMicros = wait.getStartTimestamp(
                DateTimes.fromUnixMicros(loop.wallClockMicros()) - NANOSECONDS.toMicros(elapsedNanos));
        this.timer = loop.schedule(Math.max(0, FIRST_REPORT_DELAY_NANOS - elapsedNanos), this::sendReports);
    }

    /** Reports a wait for {@code lock} until {@code acquisition} completes, and returns the same outcome. */
    public static LoopFuture<Void> reportUntil(LockContext session, LockId lock, LoopFuture<Void> acquisition) {
        LockWaitReporter reporter = new LockWaitReporter(session, 0, () -> Stream.of(lock));
        return acquisition.whenComplete((_, _) -> reporter.cancel());
    }

    @Override
    public void cancel() {
        isCancelled = true;
        registration.cancel();
        timer.cancel();
    }

    private void sendReports() {
        if (session.cancellation().reason() != null) {
            return;
        }
        timer = loop.schedule(REPORT_INTERVAL_NANOS, this::sendReports);
        Set<LockId> heldLocks = wait.streamHeldLocks(session).collect(ImmutableSet.toImmutableSet());
        if (heldLocks.isEmpty()) {
            return;
        }
        Set<LockId> awaitedLocks = wait.streamAwaitedLocks().collect(ImmutableSet.toImmutableSet());
        roundCount++;
        boolean isBroadcast = roundCount >= FIRST_BROADCAST_ROUND && roundCount % ROUNDS_PER_BROADCAST == 0;
        int recipientCount = 0;
        boolean isAnyResponsive = false;
        for (int nodeId : listRecipientIds()) {
            Recipient recipient = recipientsByNodeId.computeIfAbsent(nodeId, Recipient::new);
            isAnyResponsive |= !recipient.isAwaitingResponse && !recipient.hasFailed;
            recipient.sendReport(heldLocks, awaitedLocks);
            recipientCount++;
            if (!isBroadcast && isAnyResponsive && recipientCount >= MIN_RECIPIENT_COUNT) {
                return;
            }
        }
    }

    /** All gateways use this order, so the reports of a cycle meet at the first node that they all reach. */
    private List<Integer> listRecipientIds() {
        ClusterView cluster = session.lane().cluster();
        ClusterMetadata metadata = cluster.metadata();
        return Stream.concat(
                        cluster.isConnected() ? Stream.of(metadata.controller().leaderId()) : Stream.empty(),
                        metadata.listShardHostIds().stream()
                                .filter(metadata::isLive)
                                .sorted())
                .distinct()
                .toList();
    }

    /** A node whose deadlock detector gets the reports. */
    private final class Recipient {
        private final int nodeId;
        private long previousSequence;
        private boolean isAwaitingResponse;
        private boolean hasFailed;

        Recipient(int nodeId) {
            this.nodeId = nodeId;
        }

        void sendReport(Set<LockId> heldLocks, Set<LockId> awaitedLocks) {
            if (isAwaitingResponse) {
                return;
            }
            isAwaitingResponse = true;
            ControllerMessage.ReportLockWait report = new ControllerMessage.ReportLockWait(
                    waitId, abortCost, startMicros, wait.isAbortable(), heldLocks, awaitedLocks, previousSequence);
            session.lane().controller().reportLockWait(nodeId, report).addCallbacks(this::handleStatus, _ -> {
                isAwaitingResponse = false;
                hasFailed = true;
            });
        }

        private void handleStatus(ControllerMessage.LockWaitStatus status) {
            isAwaitingResponse = false;
            hasFailed = false;
            previousSequence = status.sequence();
            if (status.isDeadlockVictim() && !isCancelled) {
                cancel();
                if (!wait.tryRestart()) {
                    session.cancellation().cancel(DEADLOCK);
                }
            }
        }
    }
}
