package io.lockstep.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The endpoints of one process and the delivery among them. A subclass adds the transport to other nodes. */
public abstract class AbstractNetwork implements Network {
    @SuppressWarnings("this-escape") // No constructor reads the clock.
    private final PeerHealth peerHealth = new PeerHealth(() -> loop(0).nowNanos());

    private final int nodeId;
    private final PeerAdmission admission;
    private final Map<Address, MessageHandler> handlers = new ConcurrentHashMap<>();

    protected AbstractNetwork(int nodeId) {
        this.nodeId = nodeId;
        this.admission = new PeerAdmission(nodeId);
    }

    @Override
    public final PeerAdmission getAdmission() {
        return admission;
    }

    @Override
    public final PeerHealth getPeerHealth() {
        return peerHealth;
    }

    @Override
    public final Endpoint bind(Address address, MessageHandler handler) {
        checkArgument(address.nodeId() == nodeId, "%s is not on node %s", address, nodeId);
        checkState(handlers.putIfAbsent(address, handler) == null, "%s is already bound", address);
        return new BoundEndpoint(address);
    }

    @Override
    public final Endpoint bindEphemeral(int lane, MessageHandler handler) {
        return bind(new Address(nodeId, lane, allocateEndpointId()), handler);
    }

    protected abstract EventLoop loop(int lane);

    /** Returns an endpoint id that no earlier process of this node had. */
    protected abstract long allocateEndpointId();

    /** Sends to another node. Runs on the loop of {@code sender}. */
    protected abstract void sendToPeer(Address sender, Address destination, Message message);

    /** Passes a message to its handler, or drops it if there is none. Call it on the loop of {@code destination}. */
    protected final void dispatch(Address sender, Address destination, Message message) {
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
            return AbstractNetwork.this.loop(address.lane());
        }

        @Override
        public void send(Address destination, Message message) {
            if (destination.nodeId() == nodeId) {
                AbstractNetwork.this.loop(destination.lane()).execute(() -> dispatch(address, destination, message));
            } else {
                sendToPeer(address, destination, message);
            }
        }

        @Override
        public void close() {
            handlers.remove(address);
        }
    }
}
