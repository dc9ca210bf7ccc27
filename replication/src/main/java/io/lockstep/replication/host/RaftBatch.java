package io.lockstep.replication.host;

import io.lockstep.replication.raft.FencingToken;
import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.runtime.BulkMessage;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Everything that the groups of one host send to one peer in one loop iteration.
 *
 * @param round the sender's {@link GroupCommitScheduler#round}
 * @param tokensByGroupId the tokens that each group knew when it sent its {@code messages}
 */
public record RaftBatch(List<RaftMessage> messages, long round, Map<Integer, List<FencingToken>> tokensByGroupId)
        implements BulkMessage {
    public RaftBatch {
        // A release without fencing sends none.
        tokensByGroupId = Objects.requireNonNullElse(tokensByGroupId, Map.of());
    }
}
