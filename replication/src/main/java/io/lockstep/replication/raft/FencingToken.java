package io.lockstep.replication.raft;

import org.jspecify.annotations.Nullable;

/**
 * Orders the processes that have run one replica. Peers ignore every process but the highest that they know.
 *
 * @param generation above that of every earlier process of {@code nodeId} that this one has heard of
 * @param processId random; it orders two processes that chose the same {@code generation}
 */
public record FencingToken(int nodeId, long generation, long processId) {
    /** The {@code processId} of a release without fencing. */
    public static final long NO_PROCESS_ID = 0;

    boolean supersedes(@Nullable FencingToken other) {
        return other == null
                || (generation != other.generation ? generation > other.generation : processId > other.processId);
    }

    /** Returns a value that a leader accepts only as this process being in {@code term}. */
    long bindTerm(long term) {
        return term ^ processId ^ (generation << Integer.SIZE);
    }
}
