package io.lockstep.replication.host;

import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.runtime.BulkMessage;
import java.util.List;

/**
 * Everything that the groups of one host send to one peer in one loop iteration.
 *
 * @param round the sender's {@link GroupCommitScheduler#round}
 */
public record RaftBatch(List<RaftMessage> messages, long round) implements BulkMessage {}
