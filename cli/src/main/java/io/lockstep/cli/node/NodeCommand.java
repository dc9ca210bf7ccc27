package io.lockstep.cli.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import com.sun.management.OperatingSystemMXBean;
import io.lockstep.gateway.Gateway;
import io.lockstep.protocol.cluster.NodeDescriptor;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.replication.ReplicationOptions;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.server.MemoryPlan;
import io.lockstep.server.NodeConfig;
import io.lockstep.server.NodeProcess;
import io.lockstep.server.ProcessConfig;
import io.lockstep.server.ProcessConfig.ListenAddresses;
import io.lockstep.sql.catalog.FeatureVersion;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node in the foreground. */
@Command(
        name = "node",
        header = "Run one node in the foreground.",
        description =
                "An option such as --data-dir can also be set as LOCKSTEP_DATA_DIR, or as data-dir in the configuration file.",
        defaultValueProvider = NodeDefaults.class)
public final class NodeCommand implements Callable<Integer> {

    @Option(names = "--config", paramLabel = "FILE", description = "A file of key=value lines.")
    @Nullable
    Path configFile;

    @Option(
            names = "--node-id",
            required = true,
            paramLabel = "N",
            showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER,
            description = "Unique in the cluster, and fixed for a data directory.")
    int nodeId;

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "Where the node keeps its data.")
    Path dataDirectory;

    @Mixin
    PeerOptions peers;

    @Option(
            names = "--roles",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "ROLE",
            defaultValue = "controller,shard,projector,view,gateway",
            description = "The work that this node accepts.")
    List<Role> roles;

    @Option(names = "--zone", paramLabel = "NAME", description = "The failure zone.")
    String zone = "default";

    @Option(names = "--listen", paramLabel = "HOST", description = "The address to bind.")
    String listenHost = "127.0.0.1";

    @Option(
            names = "--advertise",
            paramLabel = "HOST",
            description = "The host at which others reach this node. Default: --listen.")
    @Nullable
    String advertisedHost;

    @Option(names = "--sql-port", paramLabel = "PORT", description = "For PostgreSQL clients.")
    int sqlPort = 5433;

    @Option(names = "--peer-port", paramLabel = "PORT", description = "For other nodes.")
    int peerPort = 5434;

    @Option(names = "--http-port", paramLabel = "PORT", description = "For metrics, health checks and the console.")
    int httpPort = 5435;

    @Option(
            names = "--memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "For the whole process. Default: 80%% of the machine.")
    @Nullable
    Long memoryBytes;

    @Option(names = "--threads", paramLabel = "N", description = "Event loops; one per core is best.")
    int loopCount = Math.min(Runtime.getRuntime().availableProcessors(), NodeRuntime.LANE_COUNT);

    // Lowers the median write latency under load by about a third (journal/design/tail-latency.md). Off by default,
    // because a
    // pinned loop cannot leave a core that another program keeps busy: turn it on where the node has its cores to
    // itself.
    @Option(
            names = "--pin-cpus",
            split = "\\s*,\\s*",
            splitSynopsisLabel = ",",
            paramLabel = "CPU",
            description = "Bind the event loops to these CPUs, one each. Only for cores that nothing else uses.")
    List<Integer> loopCpus = new ArrayList<>();

    @Option(
            names = "--password-file",
            paramLabel = "FILE",
            description = "The initial password of the user lockstep. Alternative: LOCKSTEP_PASSWORD.")
    @Nullable
    Path passwordFile;

    @Option(
            names = "--tls-certificate",
            paramLabel = "FILE",
            description = "The PEM certificate chain for clients and the console.")
    @Nullable
    File certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "Its PEM private key.")
    @Nullable
    File keyFile;

    // Saves the CPU of encryption, and admits drivers that do not try TLS. Off by default, because the network can then
    // read
    // and change all data: turn it on where a tunnel or a service mesh encrypts the traffic
    // (journal/design/client-encryption.md).
    @Option(names = "--allow-plaintext-clients", description = "Accept SQL sessions without TLS from beyond loopback.")
    boolean allowsPlaintextClients;

    @Option(
            names = "--initial-nodes",
            paramLabel = "N",
            description = "A new cluster places its shards once this many nodes have joined. Default: the seed count.")
    @Nullable
    Integer initialNodeCount;

    @Mixin
    ClusterShapeOptions shape;

    @Mixin
    DataLossOption dataLoss;

    @Mixin
    TuningOption tuning;

    @Option(names = "--print-jvm-options", hidden = true)
    boolean printsJvmOptions;

    public static long getMachineMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        MemoryPlan memory = new MemoryPlan(memoryBytes != null ? memoryBytes : getMachineMemoryBytes() * 8 / 10, roles);
        if (printsJvmOptions) {
            System.out.println(String.join(" ", JvmOptions.listOptions(memory, loopCount)));
        } else {
            NodeProcess.run(createConfig(memory));
        }
        return 0;
    }

    private ProcessConfig createConfig(MemoryPlan memory) throws IOException {
        ListenAddresses listen = new ListenAddresses(
                new InetSocketAddress(listenHost, sqlPort),
                new InetSocketAddress(listenHost, peerPort),
                new InetSocketAddress(listenHost, httpPort));
        checkArgument(!listen.sql().isUnresolved(), "--listen %s does not resolve", listenHost);
        checkArgument(
                advertisedHost != null || !listen.sql().getAddress().isAnyLocalAddress(),
                "--listen %s needs --advertise",
                listenHost);
        Map<Integer, String> seeds = peers.getSeeds();
        checkArgument(nodeId >= 0, "--node-id must not be negative");
        checkArgument(
                !seeds.containsKey(nodeId) || roles.contains(Role.CONTROLLER),
                "node %s is a seed, so --roles must include controller",
                nodeId);
        NodeDescriptor descriptor = new NodeDescriptor(
                nodeId,
                List.copyOf(roles),
                zone,
                formatAddress(peerPort),
                formatAddress(sqlPort),
                formatAddress(httpPort),
                /* shardLaneCount= */ 1,
                memory.processBytes(),
                FeatureVersion.SUPPORTED);
        NodeConfig node = new NodeConfig(
                descriptor,
                peers.listSeedIds(),
                initialNodeCount != null ? initialNodeCount : seeds.size(),
                shape.toSettings(),
                Gateway.createInitialCatalog(NodeDefaults.readSecret("password", passwordFile), new SecureRandom()),
                memory.shares(),
                dataLoss.applyTo(
                        ReplicationOptions.forMemoryBudget(memory.shares().replicationBytes())),
                dataLoss.listSurvivingNodeIds(),
                tuning.toConfig());
        if (certificateFile == null && !listen.sql().getAddress().isLoopbackAddress()) {
            LoggerFactory.getLogger(NodeCommand.class)
                    .warn(
                            "Clients cannot verify the identity of this node on {}; give --tls-certificate and --tls-key",
                            listenHost);
        }
        return new ProcessConfig(
                node,
                dataDirectory,
                loopCount,
                loopCpus,
                memory,
                peers.createSettings(descriptor),
                seeds,
                listen,
                loadClientTls(),
                !allowsPlaintextClients);
    }

    private String formatAddress(int port) {
        return HostAndPort.fromParts(advertisedHost != null ? advertisedHost : listenHost, port)
                .toString();
    }

    private ProcessConfig.@Nullable TlsContexts loadClientTls() throws IOException {
        checkArgument(
                (certificateFile == null) == (keyFile == null),
                "--tls-certificate and --tls-key must be given together");
        return certificateFile == null ? null : ClientTls.loadContexts(certificateFile, requireNonNull(keyFile));
    }
}
