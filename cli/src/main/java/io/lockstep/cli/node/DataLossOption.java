package io.lockstep.cli.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import io.lockstep.replication.ReplicationOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The operator's override of the restart rule, for when a majority of replicas is permanently lost. */
public final class DataLossOption {
    public static final String NAME = "unsafe-accept-data-loss";
    public static final String SURVIVORS_NAME = "surviving-nodes";

    @Option(
            names = "--" + NAME,
            arity = "0..1",
            split = ",",
            paramLabel = "LOST_NODE_ID",
            description =
                    "LOSES ACKNOWLEDGED WRITES that only the lost nodes or corrupt logs held. Give it to every surviving node, for one start.")
    private @Nullable List<Integer> lostNodeIds;

    @Option(
            names = "--" + SURVIVORS_NAME,
            split = ",",
            paramLabel = "NODE_ID",
            description = "With --" + NAME + ": wait for these nodes, even if they joined after this one was cut off.")
    private @Nullable List<Integer> survivingNodeIds;

    public boolean isLost(int nodeId) {
        return lostNodeIds != null && lostNodeIds.contains(nodeId);
    }

    public List<String> toArguments() {
        if (lostNodeIds == null) {
            return List.of();
        }
        List<String> arguments = new ArrayList<>();
        arguments.add(
                "--" + NAME + (lostNodeIds.isEmpty() ? "" : "=" + Joiner.on(',').join(lostNodeIds)));
        listSurvivingNodeIds().forEach(nodeId -> arguments.add("--surviving-nodes=" + nodeId));
        return arguments;
    }

    List<Integer> listSurvivingNodeIds() {
        if (survivingNodeIds == null) {
            return List.of();
        }
        checkArgument(
                survivingNodeIds.stream().noneMatch(this::isLost),
                "--surviving-nodes %s includes one of the lost nodes %s",
                survivingNodeIds,
                lostNodeIds);
        return survivingNodeIds;
    }

    ReplicationOptions applyTo(ReplicationOptions options) {
        return lostNodeIds == null ? options : options.withUnsafeAcceptDataLoss(lostNodeIds);
    }
}
