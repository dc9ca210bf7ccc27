package io.lockstep.controller.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.controller.feed.FeedMessage.LeaseGrant;
import io.lockstep.controller.feed.FeedMessage.LeaseRequest;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Renews the lease under which this node answers statements. It comes from the controller's confirmed leader, from another
 * node that passes on the rest of its own, or from a majority of the shard nodes. Each grant names a cut, and counts only
 * once this node has that cut and is neither down nor suspended in its metadata. journal/design/serving-lease.md has the proof.
 */
public final class ServingLease {
    /** Counted from before the request, so that no delay can extend a lease. */
    public static final long DURATION_NANOS = SECONDS.toNanos(3);

    private static final long RENEWAL_INTERVAL_NANOS = MILLISECONDS.toNanos(400);

    /** With less than this left, a node asks the shard nodes too. */
    private static final long FIRST_LEVEL_FALLBACK_NANOS = SECONDS.toNanos(2);

    /** Lower, so that the first level of the relay tree renews the leases of a large cluster without a controller. */
    private static final long RELAYED_FALLBACK_NANOS = MILLISECONDS.toNanos(600);

    private static final long NO_LEASE = Long.MIN_VALUE;

    private record PendingGrant(Address sender, LeaseGrant grant) {}

    private final Endpoint endpoint;
    private final EventLoop loop;
    private final int nodeId;
    private final MutableClusterView view;
    private final Upstream upstream;
    private final List<PendingGrant> pendingGrants = new ArrayList<>();

    /** A time after which each peer had no cut that this node lacks. */
    private final Map<Integer, Long> confirmationNanosByNodeId = new HashMap<>();

    private Cancellable renewalTimer = Cancellable.NONE;
    private long expiryNanos = NO_LEASE;
    private boolean wasEligible;
    private boolean mayFetchUpdate;

    ServingLease(Endpoint endpoint, MutableClusterView view, Upstream upstream) {
        this.endpoint = endpoint;
        this.loop = endpoint.loop();
        this.nodeId = endpoint.address().nodeId();
        this.view = view;
        this.upstream = upstream;
    }

    /** Must follow each advance of the metadata or the cuts. */
    void onFeedAdvanced() {
        boolean isEligible = isEligible();
        if (isEligible && !wasEligible) {
            requestRenewal();
        }
        wasEligible = isEligible;
        applyGrants();
    }

    void answerRequest(Address sender, LeaseRequest request) {
        if (view.isLeaseReleased()) {
            return;
        }
        long nowNanos = loop.nowNanos();
        long remainingNanos = expiryNanos > nowNanos ? expiryNanos - nowNanos : 0;
        endpoint.send(sender, new LeaseGrant(request, view.latestCut().number(), remainingNanos));
    }

    void onGrant(Address sender, LeaseGrant grant) {
        if (grant.request().incarnation() != view.incarnation()) {
            return;
        }
        if (!isPeer(sender)) {
            upstream.recordDirectContact();
        }
        pendingGrants.add(new PendingGrant(sender, grant));
        applyGrants();
        // A leader that has failed may have sent its last cuts to only some nodes.
        if (mayFetchUpdate
                && grant.cutNumber() > view.latestCut().number()
                && isPeer(sender)
                && upstream.findHealthyParent() == null) {
            mayFetchUpdate = false;
            endpoint.send(
                    sender,
                    new FeedMessage.FetchUpdate(
                            view.metadata().version(), view.latestCut().number()));
        }
    }

    private boolean isEligible() {
        ClusterMetadata metadata = view.metadata();
        ClusterNode node = metadata.nodes().get(nodeId);
        return node != null && node.incarnation() == view.incarnation() && mayVote(nodeId);
    }

    /** The controller stops accounting for the vote of a node once every lease holder knows that it is down or suspended. */
    private boolean mayVote(int voterId) {
        ClusterNode node = view.metadata().nodes().get(voterId);
        return node != null && node.isLive() && !node.lease().isSuspended();
    }

    private void requestRenewal() {
        renewalTimer.cancel();
        renewalTimer = loop.schedule(RENEWAL_INTERVAL_NANOS, this::requestRenewal);
        long nowNanos = loop.nowNanos();
        pendingGrants.removeIf(pending -> nowNanos - pending.grant.request().sentNanos() > DURATION_NANOS);
        mayFetchUpdate = true;
        LeaseRequest request = new LeaseRequest(view.incarnation(), nowNanos);
        upstream.parentAddresses().forEach(parent -> endpoint.send(parent, request));
        if (upstream.needsDirectContact()) {
            endpoint.send(
                    Service.CONTROLLER.addressOn(view.metadata().controller().leaderId()), request);
        }
        boolean isExpiring =
                expiryNanos < nowNanos + (upstream.isRelayed() ? RELAYED_FALLBACK_NANOS : FIRST_LEVEL_FALLBACK_NANOS);
        // A node that has just joined or returned has contact with its parents.
        if (isExpiring && wasEligible) {
            listShardNodeIds().stream()
                    .filter(peerId -> peerId != nodeId)
                    .forEach(peerId -> endpoint.send(Service.CLUSTER_FEED.addressOn(peerId), request));
            if (isEligible()) {
                extendLease(computeMajorityExpiryNanos());
            }
        }
    }

    private void applyGrants() {
        if (!isEligible()) {
            view.setLeaseExpiryNanos(expiryNanos);
            return;
        }
        long cutNumber = view.latestCut().number();
        boolean hasNewConfirmation = false;
        for (var iterator = pendingGrants.iterator(); iterator.hasNext(); ) {
            PendingGrant pending = iterator.next();
            if (pending.grant.cutNumber() <= cutNumber) {
                iterator.remove();
                long sentNanos = pending.grant.request().sentNanos();
                extendLease(sentNanos + pending.grant.durationNanos());
                if (isPeer(pending.sender)) {
                    confirmationNanosByNodeId.merge(pending.sender.nodeId(), sentNanos, Math::max);
                    hasNewConfirmation = true;
                }
            }
        }
        extendLease(hasNewConfirmation ? computeMajorityExpiryNanos() : NO_LEASE);
    }

    private void extendLease(long candidateExpiryNanos) {
        expiryNanos = Math.max(expiryNanos, candidateExpiryNanos);
        view.setLeaseExpiryNanos(expiryNanos);
    }

    /** The majority must include that of some shard. Otherwise all its nodes could be removed or replaced while it is cut off. */
    private long computeMajorityExpiryNanos() {
        confirmationNanosByNodeId.put(nodeId, loop.nowNanos());
        long nodeMajorityNanos = computeQuorumExpiryNanos(listShardNodeIds());
        if (nodeMajorityNanos <= expiryNanos) {
            return NO_LEASE;
        }
        long shardMajorityNanos = view.metadata().shards().stream()
                .mapToLong(shard -> Math.min(
                        computeQuorumExpiryNanos(shard.voters()), computeQuorumExpiryNanos(shard.targetVoters())))
                .reduce(NO_LEASE, Math::max);
        return Math.min(nodeMajorityNanos, shardMajorityNanos);
    }

    private long computeQuorumExpiryNanos(List<Integer> voterIds) {
        long[] confirmationNanos = voterIds.stream()
                .mapToLong(id -> mayVote(id) ? confirmationNanosByNodeId.getOrDefault(id, NO_LEASE) : NO_LEASE)
                .sorted()
                .toArray();
        return confirmationNanos.length == 0
                ? NO_LEASE
                : confirmationNanos[(confirmationNanos.length - 1) / 2] + DURATION_NANOS;
    }

    private List<Integer> listShardNodeIds() {
        return view.metadata().nodes().values().stream()
                .filter(node -> node.hasRole(Role.SHARD))
                .map(ClusterNode::nodeId)
                .toList();
    }

    /** Returns whether {@code address} is a node's feed, and not the controller. */
    private static boolean isPeer(Address address) {
        return address.equals(Service.CLUSTER_FEED.addressOn(address.nodeId()));
    }
}
