package io.lockstep.simulation;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.MessageHandler;
import io.lockstep.runtime.Network;
import java.util.HashMap;
import java.util.Map;

/** The endpoints that one simulated process has bound. */
final class ProcessEndpoints implements Network {
    private final Simulation simulation;
    private final SimulatedProcess process;
    private final Map<Address, MessageHandler> handlers = new HashMap<>();

    ProcessEndpoints(Simulation simulation, SimulatedProcess process) {
        this.simulation = simulation;
        this.process = process;
    }

    @Override
    public Endpoint bind(Address address, MessageHandler handler) {
        checkArgument(address.nodeId() == process.nodeId(), "node %s cannot bind %s", process.nodeId(), address);
        checkState(handlers.putIfAbsent(address, handler) == null, "%s is already bound", address);
        return new BoundEndpoint(address);
    }

    @Override
    public Endpoint bindEphemeral(int lane, MessageHandler handler) {
        return bind(new Address(process.nodeId(), lane, simulation.network().allocateEndpointId()), handler);
    }

    @Override
    public void setPeerAddress(int nodeId, String hostAndPort) {
        // The simulated network routes by node id.
    }

    void deliver(Address sender, Address destination, Message message) {
        process.loop(destination.lane()).runTask(() -> dispatch(sender, destination, message));
    }

    private void dispatch(Address sender, Address destination, Message message) {
        MessageHandler handler = handlers.get(destination);
        if (handler != null) {
            handler.onMessage(sender, message);
        }
    }

    private final class BoundEndpoint implements Endpoint {
        private final Address address;

        BoundEndpoint(Address address) {
            this.address = address;
        }

        @Override
        public Address address() {
            return address;
        }

        @Override
        public EventLoop loop() {
            return process.loop(address.lane());
        }

        @Override
        public void send(Address destination, Message message) {
            if (destination.nodeId() == address.nodeId()) {
                process.loop(destination.lane()).execute(() -> dispatch(address, destination, message));
            } else if (process.isRunning()) {
                simulation.network().send(address, destination, message);
            }
        }

        @Override
        public void close() {
            handlers.remove(address);
        }
    }
}
