package io.lockstep.controller.state;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ControllerMessage;
import io.lockstep.replication.LogPosition;
import java.util.List;

/**
 * An immutable copy of the state after the log entry at {@code position}.
 *
 * @param cutBlocks the chain of cuts; every block but the last is complete
 */
public record ControllerSnapshot(
        LogPosition position,
        ClusterMetadata metadata,
        List<ControllerRecord> records,
        List<ControllerMessage.Cuts> cutBlocks) {
    ControllerSnapshot withCutBlocks(List<ControllerMessage.Cuts> blocks) {
        return new ControllerSnapshot(position, metadata, records, blocks);
    }
}
