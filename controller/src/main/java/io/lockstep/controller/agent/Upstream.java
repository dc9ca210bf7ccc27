package io.lockstep.controller.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.PeerHealth;
import io.lockstep.runtime.PeerState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tracks how fresh each parent's information is, and so decides where a node sends its heartbeats. */
final class Upstream {
    /** Above the age that an idle cluster reaches: one heartbeat interval for each level of the tree. */
    private static final long STALE_NANOS = MILLISECONDS.toNanos(1200);

    static final long DISCONNECTED_NANOS = PeerState.DOWN.getMinSilenceNanos();

    private final EventLoop loop;
    private final PeerHealth peerHealth;
    private Map<Address, Parent> parents = new LinkedHashMap<>();
    private long controllerContactNanos;
    private long directContactNanos;
    private boolean reportsCommits;

    Upstream(EventLoop loop, PeerHealth peerHealth) {
        this.peerHealth = peerHealth;
        this.loop = loop;
        this.controllerContactNanos = loop.nowNanos();
    }

    /**
     * Returns whether the set of parents changed. A former parent sends cuts until its subscription expires, which covers
     * the time to connect to the new one.
     */
    boolean setParents(List<Address> addresses) {
        Map<Address, Parent> previous = parents;
        parents = new LinkedHashMap<>();
        for (Address address : addresses) {
            parents.put(address, previous.getOrDefault(address, new Parent(controllerContactNanos)));
        }
        return !previous.keySet().equals(parents.keySet());
    }

    /** Sets whether this node may have commits to report, which no relay forwards. */
    void setReportsCommits(boolean value) {
        if (value && !reportsCommits) {
            recordDirectContact();
        }
        reportsCommits = value;
    }

    boolean isRelayed() {
        return parents.size() > 1;
    }

    boolean needsDirectContact() {
        return reportsCommits && isRelayed();
    }

    void recordDirectContact() {
        directContactNanos = loop.nowNanos();
    }

    /** Without a direct link that it needs, a node must count as down, so that its shards get other leaders. */
    boolean mayRelayOwnStatus() {
        return !hasDirectContactTimedOut(STALE_NANOS);
    }

    private boolean hasDirectContactTimedOut(long timeoutNanos) {
        return needsDirectContact() && loop.nowNanos() - directContactNanos >= timeoutNanos;
    }

    Set<Address> parentAddresses() {
        return parents.keySet();
    }

    void recordUpdate(Address sender, long ageNanos) {
        long nowNanos = loop.nowNanos();
        controllerContactNanos = Math.max(controllerContactNanos, nowNanos - ageNanos);
        Parent parent = parents.get(sender);
        if (parent != null) {
            parent.lastUpdateNanos = nowNanos;
            parent.controllerContactNanos = nowNanos - ageNanos;
        }
    }

    /** Returns the first parent that responds and is itself in contact with the controller. */
    @Nullable
    Address findHealthyParent() {
        long nowNanos = loop.nowNanos();
        for (Map.Entry<Address, Parent> entry : parents.entrySet()) {
            Parent parent = entry.getValue();
            if (!peerHealth
                            .assessPeer(entry.getKey().nodeId(), nowNanos - parent.lastUpdateNanos)
                            .isSilent()
                    && nowNanos - parent.controllerContactNanos < STALE_NANOS) {
                return entry.getKey();
            }
        }
        return null;
    }

    long getAgeNanos() {
        return loop.nowNanos() - controllerContactNanos;
    }

    boolean isConnected() {
        return getAgeNanos() < DISCONNECTED_NANOS && !hasDirectContactTimedOut(DISCONNECTED_NANOS);
    }

    private static final class Parent {
        long lastUpdateNanos;
        long controllerContactNanos;

        Parent(long initialContactNanos) {
            lastUpdateNanos = initialContactNanos;
            controllerContactNanos = initialContactNanos;
        }
    }
}
