package io.lockstep.testing.simulator;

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

/** Limits the rate at which each node receives view changes, since simulated work takes no time. */
final class FrameThrottle implements SimulatedNetwork.Interceptor {
    private final Simulation simulation;
    private final long nanosPerChange;
    private final Map<Integer, Long> busyUntilNanosByNodeId = new HashMap<>();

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
        long endNanos = startNanos + 1 + countChanges(message) * nanosPerChange;
        busyUntilNanosByNodeId.put(destination.nodeId(), endNanos);
        simulation.schedule(
                endNanos - simulation.nowNanos(), () -> simulation.network().deliver(sender, destination, message));
        return null;
    }

    static int countChanges(Message message) {
        int changeCount = 0;
        for (Frame frame : message instanceof StreamMessage.Frames frames ? frames.frames() : List.<Frame>of()) {
            for (ChangeReader reader = new ChangeReader(frame.payload()); reader.next(); ) {
                changeCount++;
            }
        }
        return changeCount;
    }
}
