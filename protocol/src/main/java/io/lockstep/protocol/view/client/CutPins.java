package io.lockstep.protocol.view.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** Sends the pinned cuts of one event loop to all view nodes, and repeats them to renew the lease and to cover loss. */
final class CutPins {
    /** Replicas keep much more history than this, so a pin that ends sooner needs no message. */
    private static final long SEND_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    private static final int REPEAT_COUNT = 5;
    private static final int TICKS_PER_RENEWAL = 10;

    private final Endpoint endpoint;
    private final ClusterView cluster;
    private final Map<Long, Long> cutsByPinId = new LinkedHashMap<>();
    private long[] sentCuts = {};
    private long lastPinId;
    private long sequence;
    private int ticksSinceChange;
    private boolean isTickScheduled;

    CutPins(Endpoint endpoint, ClusterView cluster) {
        this.endpoint = endpoint;
        this.cluster = cluster;
    }

    Cancellable add(long cut) {
        long pinId = ++lastPinId;
        cutsByPinId.put(pinId, cut);
        scheduleTick();
        return () -> cutsByPinId.remove(pinId);
    }

    private void scheduleTick() {
        if (!isTickScheduled) {
            isTickScheduled = true;
            endpoint.loop().schedule(SEND_INTERVAL_NANOS, this::onTick);
        }
    }

    private void onTick() {
        isTickScheduled = false;
        long[] cuts = cutsByPinId.values().stream()
                .mapToLong(Long::longValue)
                .distinct()
                .toArray();
        boolean hasChanged = !Arrays.equals(cuts, sentCuts);
        ticksSinceChange = hasChanged ? 0 : ticksSinceChange + 1;
        sentCuts = cuts;
        if (hasChanged
                || (cuts.length > 0
                        && (ticksSinceChange < REPEAT_COUNT || ticksSinceChange % TICKS_PER_RENEWAL == 0))) {
            var message = new ViewMessage.PinCuts(++sequence, cuts);
            cluster.metadata().nodes().forEach((nodeId, node) -> {
                if (node.descriptor().roles().contains(Role.VIEW)) {
                    endpoint.send(Service.VIEW.addressOn(nodeId), message);
                }
            });
        }
        if (cuts.length > 0) {
            scheduleTick();
        }
    }
}
