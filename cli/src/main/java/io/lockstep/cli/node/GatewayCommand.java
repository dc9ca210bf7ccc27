package io.lockstep.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.replication.ReplicationOptions;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.server.MemoryPlan;
import io.lockstep.server.NodeConfig;
import io.lockstep.server.NodeProcess;
import io.lockstep.server.ProcessConfig;
import io.lockstep.server.ProcessConfig.ListenAddresses;
import io.lockstep.sql.catalog.Catalog;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a sidecar: a gateway for the applications on its own machine, with no lasting identity and no data. */
@Command(
        name = "gateway",
        header = "Run a gateway beside an application, which routes and batches the requests of any driver.",
        description =
                "An option such as --seeds can also be set as LOCKSTEP_SEEDS, or as seeds in the configuration file.",
        defaultValueProvider = NodeDefaults.class)
public final class GatewayCommand implements Callable<Integer> {
    /** The random ids start far above those that operators choose. */
    private static final int MIN_NODE_ID = 1_000_000_000;

    @Option(names = "--config", paramLabel = "FILE", description = "A file of key=value lines.")
    @Nullable
    Path configFile;

    @Mixin
    PeerOptions peers;

    @Option(names = "--sql-port", paramLabel = "PORT", description = "For PostgreSQL clients, on loopback.")
    int sqlPort = 5433;

    @Option(names = "--peer-port", paramLabel = "PORT", description = "For the nodes; 0 takes any free port.")
    int peerPort;

    @Option(
            names = "--http-port",
            paramLabel = "PORT",
            description = "For metrics and health checks, on loopback; 0 takes any free port.")
    int httpPort;

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description =
                    "The host at which the nodes reach this process. Default: its address on the route to a seed.")
    @Nullable
    String advertisedHost;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            defaultValue = "512m",
            description = "For the whole process.")
    Long memoryBytes;

    @Option(names = "--threads", paramLabel = "N", description = "Event loops. Fewer make larger batches.")
    int loopCount = 1;

    @Option(names = "--print-jvm-options", hidden = true)
    boolean printsJvmOptions;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(
                loopCount >= 1 && loopCount <= NodeRuntime.LANE_COUNT,
                "--threads must be between 1 and %s, but is %s",
                NodeRuntime.LANE_COUNT,
                loopCount);
        MemoryPlan memory = new MemoryPlan(memoryBytes, List.of(Role.GATEWAY));
        if (printsJvmOptions) {
            System.out.println(String.join(" ", JvmOptions.listOptions(memory, loopCount)));
        } else {
            NodeProcess.run(createConfig(memory));
        }
        return 0;
    }

    private ProcessConfig createConfig(MemoryPlan memory) throws IOException {
        InetAddress localAddress = findAddressTowardSeeds();
        // Behind address translation, the advertised host is none of this machine's.
        var peerAddress = advertisedHost == null
                ? new InetSocketAddress(localAddress, resolvePort(peerPort))
                : new InetSocketAddress(resolvePort(peerPort));
        var listen = new ListenAddresses(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), sqlPort),
                peerAddress,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), httpPort));
        NodeDescriptor descriptor = NodeDescriptor.createSidecar(
                new SecureRandom().nextInt(MIN_NODE_ID, 2 * MIN_NODE_ID),
                advertisedHost != null ? advertisedHost : localAddress.getHostAddress(),
                peerAddress.getPort(),
                memory.processBytes());
        var node = new NodeConfig(
                descriptor,
                peers.listSeedIds(),
                peers.listSeedIds().size(),
                ClusterSettings.DEFAULT,
                Catalog.EMPTY,
                memory.shares(),
                ReplicationOptions.forMemoryBudget(memory.shares().replicationBytes()),
                /* survivingNodeIds= */ List.of(),
                TuningConfig.DEFAULT);
        var peerSettings = peers.createSettings(descriptor);
        return new ProcessConfig(
                node,
                Files.createTempDirectory("lockstep-gateway-"),
                loopCount,
                /* loopCpus= */ List.of(),
                memory,
                peerSettings,
                peers.getSeeds(),
                listen,
                /* clientTls= */ null,
                /* requiresClientTls= */ false);
    }

    /** Connecting a datagram socket only selects a route, and sends nothing. */
    private InetAddress findAddressTowardSeeds() throws IOException {
        SocketException failure = null;
        for (String seed : peers.getSeeds().values()) {
            HostAndPort address = HostAndPort.fromString(seed);
            try (DatagramSocket socket = new DatagramSocket()) {
                socket.connect(new InetSocketAddress(address.getHost(), address.getPort()));
                return socket.getLocalAddress();
            } catch (SocketException e) {
                failure = e;
            }
        }
        throw new IOException(
                "no address of --seeds resolves and has a route: "
                        + peers.getSeeds().values(),
                failure);
    }

    private static int resolvePort(int port) throws IOException {
        if (port != 0) {
            return port;
        }
        try (ServerSocket socket = new ServerSocket(0)) {
            return socket.getLocalPort();
        }
    }
}
