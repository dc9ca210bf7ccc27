package io.lockstep.runtime.system.peer;

import io.lockstep.runtime.VersionRange;

/**
 * How a node presents itself to its peers.
 *
 * @param advertisedAddress the {@code host:port} at which peers reach this node
 * @param tlsOnLoopback whether loopback connections use TLS too; all others always do
 * @param versions the versions of the peer protocol that this node offers
 */
public record PeerSettings(
        int nodeId, String advertisedAddress, ClusterSecret secret, boolean tlsOnLoopback, VersionRange versions) {
    public PeerSettings(int nodeId, String advertisedAddress, ClusterSecret secret, boolean tlsOnLoopback) {
        this(nodeId, advertisedAddress, secret, tlsOnLoopback, PeerProtocol.VERSIONS);
    }
}
