package io.lockstep.protocol.shard;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.lockstep.protocol.shard.ShardMessage.Response;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds the commits for one leader address until shortly before its next replication round, for which they would
 * otherwise wait there. They then share one socket write, and the leader runs them together.
 */
final class CommitBatcher {
    /** The time allowed for the transmission and the execution of a batch. */
    private static final long LEAD_NANOS = MICROSECONDS.toNanos(1200);

    /** A client that gets responses less often has nothing to batch. */
    private static final int SCHEDULE_LIFETIME_ROUNDS = 3;

    private final Endpoint endpoint;
    private final Address destination;
    private final List<Message> heldRequests = new ArrayList<>();
    private long intervalNanos;
    private long roundStartNanos;

    CommitBatcher(Endpoint endpoint, Address destination) {
        this.endpoint = endpoint;
        this.destination = destination;
    }

    void recordSchedule(Response response, long nowNanos) {
        intervalNanos = MICROSECONDS.toNanos(response.roundIntervalMicros());
        roundStartNanos = nowNanos + MICROSECONDS.toNanos(response.roundDelayMicros());
    }

    void sendBeforeNextRound(Message request, long nowNanos) {
        if (heldRequests.isEmpty()) {
            if (intervalNanos <= LEAD_NANOS || nowNanos - roundStartNanos > SCHEDULE_LIFETIME_ROUNDS * intervalNanos) {
                endpoint.send(destination, request);
                return;
            }
            endpoint.loop()
                    .schedule(Math.floorMod(roundStartNanos - LEAD_NANOS - nowNanos, intervalNanos), this::flush);
        }
        heldRequests.add(request);
    }

    /** Sends the held requests first, so that a rollback does not overtake the request that it cancels. */
    void sendNow(Message request) {
        flush();
        endpoint.send(destination, request);
    }

    private void flush() {
        for (Message request : heldRequests) {
            endpoint.send(destination, request);
        }
        heldRequests.clear();
    }
}
