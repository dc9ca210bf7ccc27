package io.lockstep.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** How fast an audit runs and how much it finds out. */
enum AuditMode {
    /**
     * Uses a few percent of a core. It takes long, so it releases the view replicas' old versions as soon as it has their
     * digests, and cannot name the differing rows.
     */
    BACKGROUND,
    /** Runs at full speed and names the differing rows. */
    DETAILED;

    private static final long BACKGROUND_PAGE_PAUSE_NANOS = MILLISECONDS.toNanos(50);

    /** Returns the pause after each page that is read from a view replica. */
    long getPagePauseNanos() {
        return this == BACKGROUND ? BACKGROUND_PAGE_PAUSE_NANOS : 0;
    }
}
