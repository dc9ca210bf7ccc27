package io.lockstep.bench.driver;

import io.lockstep.bench.wire.PipelinedConnection;
import io.lockstep.bench.workload.Query;
import io.lockstep.jdbc.SessionToken;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The token that the connections of one client thread share, by the rules of the JDBC driver. */
final class SharedSession {
    private SessionToken token = SessionToken.EMPTY;

    Member createMember() {
        return new Member();
    }

    /** Tracks what the server session of one connection has received of the token. */
    final class Member {
        /** For each request in flight, the token that precedes it, or the empty one. */
        private final Queue<SessionToken> prefixes = new ArrayDeque<>();

        /** Covers the finished requests. */
        private SessionToken seenToken = SessionToken.EMPTY;

        /** Also covers the requests in flight. */
        private SessionToken sentToken = SessionToken.EMPTY;

        private @Nullable String reportedText;
        private boolean hasConsumedTokenRow;

        /** Precedes each request. */
        void sendMissingToken(PipelinedConnection connection) {
            if (sentToken.covers(token)) {
                prefixes.add(SessionToken.EMPTY);
            } else {
                Query.MERGE_TOKEN.send(connection, token.encode());
                sentToken = sentToken.merge(token);
                prefixes.add(token);
            }
        }

        /** Returns true if the row that has just arrived is the result of setting the token. */
        boolean consumeTokenRow() {
            boolean isTokenRow = !hasConsumedTokenRow && !prefixes.element().equals(SessionToken.EMPTY);
            hasConsumedTokenRow = true;
            return isTokenRow;
        }

        void finishRequest(@Nullable String tokenText, boolean hasSucceeded) {
            SessionToken prefix = prefixes.remove();
            hasConsumedTokenRow = false;
            if (!hasSucceeded) {
                sentToken = seenToken;
            } else if (!prefix.equals(SessionToken.EMPTY)) {
                seenToken = seenToken.merge(prefix);
            }
            if (!Objects.equals(tokenText, reportedText)) {
                reportedText = tokenText;
                SessionToken reported = decodeToken(tokenText);
                seenToken = seenToken.merge(reported);
                sentToken = sentToken.merge(reported);
                token = token.mergeReported(reported, seenToken);
            }
        }
    }

    private static SessionToken decodeToken(@Nullable String text) {
        try {
            return SessionToken.decode(text);
        } catch (SQLException e) {
            throw new IllegalStateException("cannot decode the token " + text, e);
        }
    }
}
