package io.lockstep.runtime;

/** Authenticated message passing between nodes. Thread-safe. */
public interface Network {
    /** Binds a well-known address of this node. */
    Endpoint bind(Address address, MessageHandler handler);

    /** Binds an address that no earlier process had, so it never receives a reply meant for one. */
    Endpoint bindEphemeral(int lane, MessageHandler handler);

    /** Records the {@code host:port} of a peer. Seeds, and nodes that connect to this one, are known already. */
    void setPeerAddress(int nodeId, String hostAndPort);

    /** Like {@link #setPeerAddress}, and also leaves the process at any other address, which may hang without disconnecting. */
    default void redirectPeer(int nodeId, String hostAndPort) {
        setPeerAddress(nodeId, hostAndPort);
    }

    PeerAdmission getAdmission();

    PeerHealth getPeerHealth();
}
