package io.lockstep.server;

import io.lockstep.runtime.system.peer.PeerSettings;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What a node process needs beyond its {@link NodeConfig}.
 *
 * @param loopCpus the CPU of each event loop, or none to leave that to the system
 * @param seeds the peer address of each seed, by node id
 * @param clientTls null if the node has no certificate
 * @param requiresClientTls whether clients beyond loopback must use TLS
 */
public record ProcessConfig(
        NodeConfig node,
        Path dataDirectory,
        int loopCount,
        List<Integer> loopCpus,
        MemoryPlan memory,
        PeerSettings peers,
        Map<Integer, String> seeds,
        ListenAddresses listen,
        @Nullable TlsContexts clientTls,
        boolean requiresClientTls) {
    /** The sockets of a node. */
    public record ListenAddresses(InetSocketAddress sql, InetSocketAddress peer, InetSocketAddress http) {}

    /** A node's certificate, as its SQL and HTTP servers use it. */
    public record TlsContexts(SslContext sql, SSLContext http) {}
}
