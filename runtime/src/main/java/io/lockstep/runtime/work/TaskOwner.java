package io.lockstep.runtime.work;

import java.util.UUID;

/** The request or index for which a task of an event loop runs. Its identity survives a restart of the node. */
public sealed interface TaskOwner {
    record ShardRequest(long clientId, int shardId, long sequence) implements TaskOwner {}

    record ControllerRequest(UUID requestId) implements TaskOwner {}

    /** Covers every dataflow of the index, because a rebuild evaluates the same rows. */
    record Index(int indexId) implements TaskOwner {}
}
