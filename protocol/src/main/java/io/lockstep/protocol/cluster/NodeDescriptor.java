package io.lockstep.protocol.cluster;

import java.util.List;

/**
 * What a node announces about itself. Addresses are {@code host:port}.
 *
 * @param zone the failure zone; replicas of the same data are placed in different zones where possible
 */
public record NodeDescriptor(
        int nodeId, List<Role> roles, String zone, String peerAddress, String sqlAddress, String httpAddress) {}
