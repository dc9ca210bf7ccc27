package io.lockstep.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.runtime.system.peer.ClusterSecret;
import io.lockstep.runtime.system.peer.PeerSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a process finds its cluster and authenticates to it. */
final class PeerOptions {
    @Option(
            names = "--seeds",
            required = true,
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "ID=HOST:PORT",
            description = "The peer addresses of the first controller voters; the same on every node.")
    Map<Integer, String> seeds;

    @Option(
            names = "--cluster-secret-file",
            paramLabel = "FILE",
            description = "The secret by which nodes authenticate each other. Alternative: LOCKSTEP_CLUSTER_SECRET.")
    @Nullable
    Path clusterSecretFile;

    @Option(
            names = "--peer-tls-on-loopback",
            description = "Encrypt peer traffic on loopback too, as it always is elsewhere.")
    boolean peerTlsOnLoopback;

    /** Returns the seeds' addresses by node id. */
    Map<Integer, String> getSeeds() {
        seeds.forEach((id, address) -> checkArgument(
                HostAndPort.fromString(address).hasPort(), "the address %s of seed %s has no port", address, id));
        return seeds;
    }

    List<Integer> listSeedIds() {
        return seeds.keySet().stream().sorted().toList();
    }

    PeerSettings createSettings(NodeDescriptor node) throws IOException {
        return new PeerSettings(
                node.nodeId(),
                node.peerAddress(),
                new ClusterSecret(NodeDefaults.readSecret("cluster-secret", clusterSecretFile)),
                peerTlsOnLoopback);
    }
}
