package io.lockstep.protocol.view.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Iterables;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Sends the pinned cuts of one event loop to the view nodes, and repeats them to renew the lease and to cover loss. */
final class CutPins {
    /** Replicas keep much more history than this, so a pin that ends sooner needs no message. */
    private static final long SEND_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

    private static final int REPEAT_COUNT = 5;
    private static final int TICKS_PER_RENEWAL = 10;

    private record Pin(long cut, Supplier<List<Integer>> nodeIds, long startNanos) {}

    private final Endpoint endpoint;

    private final Map<Long, Pin> pinsById = new LinkedHashMap<>();
    private List<Pin> sentPins = List.of();

    private long lastPinId;
    private long sequence;
    private int ticksSinceChange;
    private boolean isTickScheduled;

    CutPins(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    Cancellable add(long cut, Supplier<List<Integer>> nodeIds) {
        long pinId = ++lastPinId;
        pinsById.put(pinId, new Pin(cut, nodeIds, endpoint.loop().nowNanos()));
        scheduleTick();
        return () -> pinsById.remove(pinId);
    }

    private void scheduleTick() {
        if (!isTickScheduled) {
            isTickScheduled = true;
            endpoint.loop().schedule(SEND_INTERVAL_NANOS, this::onTick);
        }
    }

    private void onTick() {
        isTickScheduled = false;
        long nowNanos = endpoint.loop().nowNanos();
        List<Pin> pins = pinsById.values().stream()
                .filter(pin -> nowNanos - pin.startNanos() >= SEND_INTERVAL_NANOS)
                .toList();
        long[] cuts = pins.stream().mapToLong(Pin::cut).distinct().toArray();
        Iterable<Pin> currentAndReleased = Iterables.concat(pins, sentPins);
        boolean hasChanged = !pins.equals(sentPins);
        ticksSinceChange = hasChanged ? 0 : ticksSinceChange + 1;
        sentPins = pins;
        if (hasChanged
                || (cuts.length > 0
                        && (ticksSinceChange < REPEAT_COUNT || ticksSinceChange % TICKS_PER_RENEWAL == 0))) {
            var message = new ViewMessage.PinCuts(++sequence, cuts);
            Set<Integer> nodeIds = new TreeSet<>();
            currentAndReleased.forEach(pin -> nodeIds.addAll(pin.nodeIds().get()));
            nodeIds.forEach(nodeId -> endpoint.send(Service.VIEW.addressOn(nodeId), message));
        }
        if (!pinsById.isEmpty()) {
            scheduleTick();
        }
    }
}
