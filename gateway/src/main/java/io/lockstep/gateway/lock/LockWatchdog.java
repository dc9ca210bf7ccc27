package io.lockstep.gateway.lock;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.runtime.EventLoop;
import java.util.function.BooleanSupplier;

/** Detects that this node has been out of contact for so long that the controller may give away its advisory locks. */
final class LockWatchdog {
    /** The controller waits 30 s. */
    private static final long CONTACT_TIMEOUT_NANOS = SECONDS.toNanos(20);

    private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);

    private final EventLoop loop;
    private final BooleanSupplier holdsLocks;
    private final BooleanSupplier hasContact;
    private final Runnable onTimeout;
    private long lastContactNanos;
    private boolean isRunning;

    LockWatchdog(EventLoop loop, BooleanSupplier holdsLocks, BooleanSupplier hasContact, Runnable onTimeout) {
        this.loop = loop;
        this.holdsLocks = holdsLocks;
        this.hasContact = hasContact;
        this.onTimeout = onTimeout;
    }

    /** Starts checking, until no lock is held. */
    void start() {
        if (!isRunning) {
            isRunning = true;
            lastContactNanos = loop.nowNanos();
            loop.schedule(CHECK_INTERVAL_NANOS, this::checkContact);
        }
    }

    private void checkContact() {
        isRunning = holdsLocks.getAsBoolean();
        if (!isRunning) {
            return;
        }
        // This comes first, because after a pause of the process hasContact is outdated.
        if (loop.nowNanos() - lastContactNanos > CONTACT_TIMEOUT_NANOS) {
            onTimeout.run();
            return;
        }
        if (hasContact.getAsBoolean()) {
            lastContactNanos = loop.nowNanos();
        }
        loop.schedule(CHECK_INTERVAL_NANOS, this::checkContact);
    }
}
