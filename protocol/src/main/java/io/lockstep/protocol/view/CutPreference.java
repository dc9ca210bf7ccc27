package io.lockstep.protocol.view;

import com.google.common.primitives.Longs;

/**
 * What a session will probably read next. A read raises the session's token to its cut, so it prefers a cut for which those
 * reads need not wait.
 *
 * @param spansNodes whether the session also reads through other nodes
 * @param dataflowIds the indexes that the session has recently read, ascending; must not be modified
 */
public record CutPreference(boolean spansNodes, long[] dataflowIds) {
    public static final CutPreference NONE = new CutPreference(false, new long[0]);

    public boolean includesDataflow(long dataflowId) {
        return Longs.contains(dataflowIds, dataflowId);
    }

    public CutPreference withSpansNodes(boolean value) {
        return value == spansNodes ? this : new CutPreference(value, dataflowIds);
    }
}
