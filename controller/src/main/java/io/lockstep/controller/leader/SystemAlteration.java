package io.lockstep.controller.leader;

import com.google.common.primitives.Ints;
import io.lockstep.controller.leader.dataflow.PartitionLimits;
import io.lockstep.controller.leader.state.MetadataEditor;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterNode;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.FeatureVersion;
import java.util.Set;

/** Executes {@code ALTER SYSTEM SET}. It changes only the goal; the placement follows in the background. */
final class SystemAlteration {
    private SystemAlteration() {}

    private static int parseValue(String name, String text) {
        Integer value = Ints.tryParse(text.strip());
        if (value == null) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "%s requires an integer, but is \"%s\"".formatted(name, text));
        }
        return value;
    }

    static void apply(MetadataEditor metadata, String name, String text) {
        int value = parseValue(name, text);
        switch (name) {
            case "drain_node" -> drainNode(metadata, getNode(metadata, value));
            case FeatureVersion.SETTING_NAME ->
                throw new SqlException(SqlState.CANT_CHANGE_RUNTIME_PARAM, "feature_version cannot be changed")
                        .withHint("The first start of this release has upgraded the cluster.");
            case "resume_node" -> metadata.putNode(getNode(metadata, value).withDraining(false));
            case "remove_node" -> removeNode(metadata, getNode(metadata, value));
            default -> {
                ClusterSettings settings = metadata.current().settings().withSetting(name, value);
                PartitionLimits.checkSettings(metadata.current(), settings);
                metadata.setSettings(settings);
            }
        }
    }

    private static void drainNode(MetadataEditor metadata, ClusterNode node) {
        ClusterMetadata current = metadata.current();
        for (Role role : current.listHostedRoles().get(node.nodeId())) {
            int requiredCount = switch (role) {
                case CONTROLLER -> current.controller().targetVoters().size();
                case SHARD -> current.settings().replicationFactor();
                default -> 1;
            };
            long remainingCount = current.nodes().values().stream()
                    .filter(other -> other.nodeId() != node.nodeId()
                            && other.hasRole(role)
                            && other.isLive()
                            && !other.draining())
                    .count();
            if (remainingCount < requiredCount) {
                throw new SqlException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "cannot drain node %d: role %s needs %d live nodes, but %d would remain"
                                        .formatted(node.nodeId(), role, requiredCount, remainingCount))
                        .withHint("Add a node with that role first.");
            }
        }
        metadata.putNode(node.withDraining(true));
    }

    private static void removeNode(MetadataEditor metadata, ClusterNode node) {
        Set<Role> hostedRoles = metadata.current().listHostedRoles().get(node.nodeId());
        if (!hostedRoles.isEmpty()) {
            throw new SqlException(
                            SqlState.OBJECT_IN_USE,
                            "node %d still hosts replicas of %s".formatted(node.nodeId(), hostedRoles))
                    .withHint("Run ALTER SYSTEM SET drain_node = " + node.nodeId() + " and wait for them to move.");
        }
        if (node.isLive()) {
            throw new SqlException(SqlState.OBJECT_IN_USE, "node " + node.nodeId() + " is not down yet")
                    .withHint("Stop its process, and wait about 3 s until its state in lockstep.nodes is 'down'.");
        }
        metadata.retireProcess(node, /* hasSuccessor= */ false);
        metadata.removeNode(node.nodeId());
    }

    private static ClusterNode getNode(MetadataEditor metadata, int nodeId) {
        ClusterNode node = metadata.findNode(nodeId);
        if (node == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "node " + nodeId + " does not exist");
        }
        return node;
    }
}
