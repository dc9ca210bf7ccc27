package io.lockstep.testing.faults.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;

/** A statement that changes the schema or the cluster, or that concerns the audit. {@code viewName} may be empty. */
public record AdminStatement(Call call, Kind kind, String viewName, String sql, List<String> rows)
        implements Operation {
    /** A node can fail and return unnoticed between two listings that are further apart. */
    private static final long MAX_LISTING_GAP_MICROS = SECONDS.toMicros(3);

    /** The purpose of the statement. */
    public enum Kind {
        BUILD_VIEW,
        DROP_VIEW,
        ALTER_TABLE,
        ALTER_SYSTEM,
        VERIFY_VIEW,
        LIST_AUDIT_MISMATCHES,
        /** Returns the nodes that are not up. */
        LIST_UNREADY_NODES,
        /** The same, after all faults have ended. */
        AWAIT_RECOVERY
    }

    public boolean showsAllNodesUp() {
        return (kind == Kind.LIST_UNREADY_NODES || kind == Kind.AWAIT_RECOVERY)
                && call.hasSucceeded()
                && rows.isEmpty();
    }

    public boolean showsAllNodesUpSince(AdminStatement previous) {
        return previous.showsAllNodesUp()
                && showsAllNodesUp()
                && call.endMicros() - previous.call.startMicros() <= MAX_LISTING_GAP_MICROS;
    }
}
