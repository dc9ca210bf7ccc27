package io.lockstep.testing.faults.history;

import java.util.List;

/**
 * One query, or all queries of a {@code BEGIN READ ONLY} transaction.
 *
 * @param tokenWriteId for {@link Mode#TOKEN}, the write whose acknowledgement supplied the token
 * @param results one for each query that was answered, in order
 */
public record Read(Call call, Mode mode, long tokenWriteId, List<Query> queries, List<QueryResult> results)
        implements Operation {
    /** The state of the session before the read. */
    public enum Mode {
        /** The token of the session's earlier operations, if it has any. */
        SESSION,
        /** A new session with the token of another session's write. */
        TOKEN,
        /** A new session with {@code lockstep.read_consistency = 'latest'}. */
        LATEST,
        /** A new session, after all faults and writes have ended. */
        FINAL
    }
}
