package io.lockstep.testing.simulator;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamMessage;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.simulation.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate at which each node applies view changes, since simulated work takes no time. A node discards a frame that
 * another projector replica has already sent, so that copy takes no time and is not counted.
 */
final class FrameThrottle implements SimulatedNetwork.Interceptor {
    private record ReceivedFrame(int nodeId, long cut, int part, HashCode payloadHash) {}

    private final Simulation simulation;
    private final long nanosPerChange;
    private final Map<Integer, Long> busyUntilNanosByNodeId = new HashMap<>();
    private final Map<ReceivedFrame, Integer> firstSenderIds = new HashMap<>();
    private final Multiset<Integer> changeCountsByNodeId = HashMultiset.create();

    FrameThrottle(Simulation simulation, long nanosPerChange) {
        this.simulation = simulation;
        this.nanosPerChange = nanosPerChange;
    }

    @Override
    public @Nullable Message intercept(Address sender, Address destination, Message message) {
        if (!(message instanceof StreamMessage.Frames || message instanceof StreamMessage.Statuses)) {
            return message;
        }
        long startNanos =
                Math.max(simulation.nowNanos(), busyUntilNanosByNodeId.getOrDefault(destination.nodeId(), 0L));
        int changeCount = countNewChanges(sender.nodeId(), destination.nodeId(), message);
        changeCountsByNodeId.add(destination.nodeId(), changeCount);
        long endNanos = startNanos + 1 + changeCount * nanosPerChange;
        busyUntilNanosByNodeId.put(destination.nodeId(), endNanos);
        simulation.schedule(
                endNanos - simulation.nowNanos(), () -> simulation.network().deliver(sender, destination, message));
        return null;
    }

    long getChangeCount(int nodeId) {
        return changeCountsByNodeId.count(nodeId);
    }

    private int countNewChanges(int senderId, int nodeId, Message message) {
        int changeCount = 0;
        for (Frame frame : message instanceof StreamMessage.Frames frames ? frames.frames() : List.<Frame>of()) {
            var received = new ReceivedFrame(
                    nodeId, frame.cut(), frame.part(), Hashing.murmur3_128().hashBytes(frame.payload()));
            if (firstSenderIds.computeIfAbsent(received, _ -> senderId) != senderId) {
                continue;
            }
            for (ChangeReader reader = new ChangeReader(frame.payload()); reader.next(); ) {
                changeCount++;
            }
        }
        return changeCount;
    }
}
