package io.lockstep.jdbc;

import java.sql.SQLException;
import java.util.Collection;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the socket that can answer a {@code SHOW} of the last commit or read, since each server session knows only its own. */
final class PositionSource {
    private static final Pattern SHOW_POSITION = Pattern.compile(
            "\\s*+show\\s++\"?lockstep\"?\\.\"?(?:(commit_position)|read_cut|read_positions)\"?\\s*+;?\\s*",
            Pattern.CASE_INSENSITIVE);

    private PositionSource() {}

    /** Returns {@code fallback} unless {@code sql} shows a position, and one of {@code nodes} has a later one. */
    static NodeConnection selectNode(String sql, Collection<NodeConnection> nodes, NodeConnection fallback)
            throws SQLException {
        Matcher show = SHOW_POSITION.matcher(sql);
        if (!show.matches()) {
            return fallback;
        }
        boolean isCommit = show.group(1) != null;
        NodeConnection latestNode = fallback;
        long latestOrder = getOrder(fallback, isCommit);
        for (NodeConnection node : nodes) {
            long order = getOrder(node, isCommit);
            if (order > latestOrder) {
                latestNode = node;
                latestOrder = order;
            }
        }
        return latestNode;
    }

    /** A session's reads never move backward, so the last one has the highest cut. */
    private static long getOrder(NodeConnection node, boolean isCommit) throws SQLException {
        try {
            return isCommit ? node.getLastCommitNumber() : node.fetchReadCut();
        } catch (SQLException failure) {
            if (node.connection.isClosed()) {
                return 0;
            }
            throw failure;
        }
    }
}
