package io.lockstep.jdbc;

import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** A pgjdbc connection to one node, and what its server session has seen of the driver's token. */
final class NodeConnection {
    final HostAndPort address;
    final BaseConnection connection;
    private final AtomicReference<SessionToken> driverToken;
    private SessionToken seenToken = SessionToken.EMPTY;
    private @Nullable String reportedText = "";

    /** The session's token after the application last set it, or null until that has been collected. */
    private @Nullable SessionToken applicationToken = SessionToken.EMPTY;

    NodeConnection(HostAndPort address, BaseConnection connection, AtomicReference<SessionToken> driverToken) {
        this.address = address;
        this.connection = connection;
        this.driverToken = driverToken;
    }

    boolean isInTransaction() {
        return connection.getTransactionState() != TransactionState.IDLE;
    }

    /** Returns the token to send before the next statement, if that starts a transaction and the session lacks it. */
    @Nullable
    SessionToken findMissingToken() {
        SessionToken required = requireNonNull(driverToken.get());
        return isInTransaction() || seenToken.covers(required) ? null : required;
    }

    /** Sends a missing token in a round trip of its own. */
    void sendMissingToken() throws SQLException {
        SessionToken token = findMissingToken();
        if (token != null) {
            setParameter("lockstep.token", token.encode());
            markSent(token);
        }
    }

    /** {@code value} must need no escaping. */
    void setParameter(String name, String value) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET " + name + " = '" + value + "'");
        }
    }

    /** Keeps the token that the last statement has set out of the driver's. A forged one would stall every connection. */
    void markTokenSetByApplication() {
        applicationToken = null;
    }

    void markSent(SessionToken token) {
        seenToken = seenToken.merge(token);
    }

    /** Forgets what was sent, after a statement that may have replaced the session's token. */
    void forgetSentTokens() {
        seenToken = SessionToken.EMPTY;
        reportedText = "";
    }

    /** Adds the token that the server last reported to the driver's token. */
    void collectToken() throws SQLException {
        String text = connection.getParameterStatus("lockstep.token");
        if (applicationToken == null || !Objects.equals(text, reportedText)) {
            SessionToken reported = SessionToken.decode(text);
            reportedText = text;
            seenToken = seenToken.merge(reported);
            applicationToken = Objects.requireNonNullElse(applicationToken, reported);
            SessionToken observed = reported.subtract(applicationToken);
            SessionToken covered = observed.equals(reported) ? seenToken : SessionToken.EMPTY;
            driverToken.updateAndGet(token -> token.mergeReported(observed, covered));
        }
    }
}
