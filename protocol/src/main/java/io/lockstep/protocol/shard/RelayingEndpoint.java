package io.lockstep.protocol.shard;

import io.lockstep.protocol.shard.ShardMessage.Relayed;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.memory.LruCache;

/**
 * An endpoint of a shard client or host that sends through a third node to the peers to which it has no link. A relay only
 * loses, delays or reorders messages, as any link may. See journal/bugs/disks-and-network/one-cut-link.md.
 */
public final class RelayingEndpoint implements Endpoint {
    private static final int MAX_RELAYED_PEER_COUNT = 4096;

    private final Endpoint direct;
    private final LruCache<Address, Address> relaysByPeer = new LruCache<>(MAX_RELAYED_PEER_COUNT);

    public RelayingEndpoint(Endpoint direct) {
        this.direct = direct;
    }

    /** Sends the further messages for {@code peer} through the shard host {@code relay}. */
    public void setRelay(Address peer, Address relay) {
        relaysByPeer.put(peer, relay);
    }

    /** Call it for each message that comes directly from {@code peer}. */
    public void removeRelay(Address peer) {
        relaysByPeer.remove(peer);
    }

    boolean hasRelay(Address peer) {
        return relaysByPeer.get(peer) != null;
    }

    /** Sends directly and, if {@code destination} has a relay, through that too. */
    void sendOnAllPaths(Address destination, Message message) {
        direct.send(destination, message);
        if (hasRelay(destination)) {
            send(destination, message);
        }
    }

    /** Passes on a message between two other endpoints. */
    public void forwardMessage(Relayed message) {
        direct.send(message.destination(), message);
    }

    @Override
    public void send(Address destination, Message message) {
        Address relay = relaysByPeer.get(destination);
        if (relay == null) {
            direct.send(destination, message);
        } else {
            direct.send(relay, new Relayed(address(), destination, message));
        }
    }

    @Override
    public Address address() {
        return direct.address();
    }

    @Override
    public EventLoop loop() {
        return direct.loop();
    }

    @Override
    public void close() {
        direct.close();
    }
}
