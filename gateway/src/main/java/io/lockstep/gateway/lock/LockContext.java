package io.lockstep.gateway.lock;

import io.lockstep.gateway.activity.SessionActivity;
import io.lockstep.gateway.async.Cancellation;
import io.lockstep.gateway.lane.Lane;
import io.lockstep.gateway.settings.Settings;
import io.lockstep.pgwire.PgConnection;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.runtime.async.LoopFuture;
import java.util.stream.Stream;

/** What taking and awaiting a lock needs from its session. */
public interface LockContext {
    Lane lane();

    PgConnection connection();

    /** Returns the id under which the controller records the advisory locks and change feeds of the session. */
    int sessionId();

    SessionActivity activity();

    Cancellation cancellation();

    Settings settings();

    Stream<LockId> streamHeldLocks();

    /** Returns about how many rows the open transaction has changed, locked or requested to lock. */
    long estimateTransactionRows();

    LoopFuture<Void> sleep(long durationNanos);
}
