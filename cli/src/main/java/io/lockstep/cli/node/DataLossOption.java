package io.lockstep.cli.node;

import com.google.common.base.Joiner;
import io.lockstep.replication.ReplicationOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The operator's override of the restart rule, for when a majority of replicas is permanently lost. */
public final class DataLossOption {
    public static final String NAME = "unsafe-accept-data-loss";

    @Option(
            names = "--" + NAME,
            arity = "0..1",
            split = ",",
            paramLabel = "LOST_NODE_ID",
            description =
                    "LOSES ACKNOWLEDGED WRITES that only the lost nodes or corrupt logs held. Give it to every surviving node, for one start.")
    private @Nullable List<Integer> lostNodeIds;

    public boolean isLost(int nodeId) {
        return lostNodeIds != null && lostNodeIds.contains(nodeId);
    }

    public List<String> toArguments() {
        if (lostNodeIds == null) {
            return List.of();
        }
        return List.of(
                "--" + NAME + (lostNodeIds.isEmpty() ? "" : "=" + Joiner.on(',').join(lostNodeIds)));
    }

    ReplicationOptions applyTo(ReplicationOptions options) {
        return lostNodeIds == null ? options : options.withUnsafeAcceptDataLoss(lostNodeIds);
    }
}
