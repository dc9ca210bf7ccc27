package io.lockstep.runtime.system.peer;

/**
 * How a node presents itself to its peers.
 *
 * @param advertisedAddress the {@code host:port} at which peers reach this node
 * @param tlsOnLoopback whether loopback connections use TLS too; all others always do
 */
public record PeerSettings(int nodeId, String advertisedAddress, ClusterSecret secret, boolean tlsOnLoopback) {}
