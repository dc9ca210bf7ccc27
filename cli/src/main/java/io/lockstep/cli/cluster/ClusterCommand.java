package io.lockstep.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.lockstep.cli.node.ByteSizeConverter;
import io.lockstep.cli.node.ClusterShapeOptions;
import io.lockstep.cli.node.DataLossOption;
import io.lockstep.cli.node.TuningOption;
import io.lockstep.runtime.NodeRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts, stops and inspects a cluster on this machine. */
@Command(
        name = "cluster",
        description = "Manage a cluster of processes on this machine.",
        subcommands = ClusterCommand.Start.class)
public final class ClusterCommand {
    static final class DirectoryOption {
        @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
        Path path;
    }

    @Command(
            name = "start",
            description = "Create the cluster if needed, start the nodes that are down, and wait until SQL works.")
    static final class Start implements Callable<Integer> {
        @Spec
        CommandSpec command;

        @Mixin
        DirectoryOption directory;

        @Option(
                names = "--port",
                paramLabel = "PORT",
                description = "The first of 3 ports per node; node i serves SQL on PORT + i.")
        int port = LocalCluster.DEFAULT_PORT;

        @Option(names = "--nodes", paramLabel = "N", description = "Node processes.")
        int nodeCount = LocalCluster.DEFAULT_NODE_COUNT;

        @Option(
                names = "--node-memory",
                paramLabel = "SIZE",
                converter = ByteSizeConverter.class,
                description = "For each whole process. Default: a share of half the machine, at most 8g.")
        @Nullable
        Long nodeMemoryBytes;

        @Option(
                names = "--node-threads",
                paramLabel = "N",
                description = "Event loops of each node. Default: a share of the machine's cores, at most 8.")
        @Nullable
        Integer nodeLoopCount;

        @Option(
                names = "--pin-cpus",
                paramLabel = "CPU,...",
                description = "Divide these CPUs among the nodes, and bind one event loop to each.")
        @Nullable
        String pinnedCpus;

        @Mixin
        ClusterShapeOptions shape;

        @Mixin
        DataLossOption dataLoss;

        @Mixin
        TuningOption tuning;

        @Override
        public Integer call() throws IOException, InterruptedException {
            // Validates the ranges before anything is written.
            var _ = shape.toSettings();
            if (nodeLoopCount != null) {
                checkArgument(
                        nodeLoopCount >= 1 && nodeLoopCount <= NodeRuntime.LANE_COUNT,
                        "--node-threads must be between 1 and %s, not %s",
                        NodeRuntime.LANE_COUNT,
                        nodeLoopCount);
                checkArgument(pinnedCpus == null, "--pin-cpus sets the thread count, so omit --node-threads");
            }
            Map<String, String> options = new TreeMap<>();
            for (OptionSpec option : command.commandLine().getParseResult().matchedOptions()) {
                options.put(
                        option.longestName().substring("--".length()),
                        option.getValue().toString());
            }
            options.keySet().removeAll(List.of("data-dir", DataLossOption.NAME, DataLossOption.SURVIVORS_NAME));
            LocalCluster cluster = LocalCluster.configure(directory.path, options);
            cluster.start(dataLoss);
            printStatus(cluster);
            System.out.println("Connect with: . " + cluster.environmentFile() + " && psql");
            return 0;
        }
    }

    @Command(name = "stop", description = "Stop the cluster's processes.")
    void stopCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
        LocalCluster.open(directory.path).stop();
    }

    @Command(name = "status", description = "Show the state of each node.")
    void showStatus(
            @Mixin DirectoryOption directory, @Option(names = "--json", description = "Print JSON.") boolean json)
            throws IOException {
        LocalCluster cluster = LocalCluster.open(directory.path);
        if (json) {
            System.out.println(new ObjectMapper()
                    .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .writerWithDefaultPrettyPrinter()
                    .writeValueAsString(Map.of("nodes", cluster.getStatus())));
        } else {
            printStatus(cluster);
        }
    }

    private static void printStatus(LocalCluster cluster) {
        System.out.println("node  state       pid      sql    http   data");
        for (LocalNode.Status node : cluster.getStatus()) {
            System.out.printf(
                    "%-5d %-11s %-8s %-6d %-6d %s%n",
                    node.id(),
                    node.state(),
                    Objects.toString(node.pid(), "-"),
                    node.sqlPort(),
                    node.httpPort(),
                    node.dataDir());
        }
    }
}
