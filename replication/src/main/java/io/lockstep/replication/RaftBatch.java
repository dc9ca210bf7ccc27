package io.lockstep.replication;

import io.lockstep.replication.raft.RaftMessage;
import io.lockstep.runtime.Message;
import java.util.List;

/** Everything that the groups of one node send to one peer in one loop iteration. */
public record RaftBatch(List<RaftMessage> messages) implements Message {}
