package io.lockstep.jdbc;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.PgConnection;

/** A pgjdbc connection to one node, and what its server session has seen of the driver's token. Any thread may collect the token. */
final class NodeConnection {
    static final String TOKEN_PARAMETER = "lockstep.token";

    final HostAndPort address;
    final BaseConnection connection;
    private final SharedToken driverToken;
    private SessionToken seenToken = SessionToken.EMPTY;
    private @Nullable String reportedText = "";

    /** The session's token after the application last set it, or null until that has been collected. */
    private @Nullable SessionToken applicationToken = SessionToken.EMPTY;

    private boolean isRunningStatement;

    /** False in a transaction that pgjdbc has started by itself, for a savepoint or a metadata query. */
    private boolean hasTransactionToken;

    NodeConnection(HostAndPort address, BaseConnection connection, SharedToken driverToken) {
        this.address = address;
        this.connection = connection;
        this.driverToken = driverToken;
    }

    boolean isInTransaction() {
        return connection.getTransactionState() != TransactionState.IDLE;
    }

    /** With {@code prepareThreshold=-1}, pgjdbc describes SQL before it runs, and confuses the results of two statements. */
    boolean acceptsTokenPrefix() throws SQLException {
        return !connection.unwrap(PgConnection.class).getForceBinary();
    }

    String getReportedToken() {
        return Strings.nullToEmpty(connection.getParameterStatus(TOKEN_PARAMETER));
    }

    /** Extends the reported token by the statements that were routed to other nodes. */
    String collectCompleteToken() throws SQLException {
        return driverToken
                .collectCurrent()
                .merge(SessionToken.decode(getReportedToken()))
                .encode();
    }

    void markExposed() {
        driverToken.addExposedConnection(this);
    }

    /** Suspends the collection of tokens, because the statement may set one that must not be shared. */
    synchronized void startStatement() throws SQLException {
        collectToken();
        isRunningStatement = true;
    }

    synchronized void finishStatement() throws SQLException {
        isRunningStatement = false;
        hasTransactionToken = true;
        collectToken();
    }

    /** Returns the token to send before the next statement, if that is a transaction's first and the session lacks it. */
    @Nullable
    SessionToken findMissingToken() throws SQLException {
        if (hasTransactionToken() || connection.getTransactionState() == TransactionState.FAILED) {
            return null;
        }
        SessionToken required = driverToken.collectCurrent();
        synchronized (this) {
            return seenToken.covers(required) ? null : required;
        }
    }

    private synchronized boolean hasTransactionToken() {
        return hasTransactionToken;
    }

    /** Sends a missing token in a round trip of its own. */
    void sendMissingToken() throws SQLException {
        SessionToken token = findMissingToken();
        if (token != null) {
            setParameter(TOKEN_PARAMETER, token.encode());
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
    synchronized void markTokenSetByApplication() {
        applicationToken = null;
    }

    /** Shares the last commit, which the reported token does not tell apart from a token that the same SQL has set. */
    void shareLastCommit() throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SHOW lockstep.commit_position")) {
            List<String> position = Splitter.on(':').splitToList(rows.next() ? rows.getString(1) : "");
            if (position.size() == 2) {
                long clusterId = SessionToken.decode(getReportedToken()).clusterId();
                Map<Long, Long> positions = Map.of(Long.valueOf(position.get(0)), Long.valueOf(position.get(1)));
                driverToken.mergeReported(new SessionToken(clusterId, 0, positions), SessionToken.EMPTY);
            }
        } catch (SQLException failure) {
            // The application's SQL has succeeded, and the whole token covers its commit too.
            driverToken.mergeReported(SessionToken.decode(getReportedToken()), SessionToken.EMPTY);
        }
    }

    synchronized void markSent(SessionToken token) {
        seenToken = seenToken.merge(token);
    }

    /** Forgets what was sent, after a statement that may have replaced the session's token. */
    synchronized void forgetSentTokens() {
        seenToken = SessionToken.EMPTY;
        reportedText = "";
    }

    /** Adds the token that the server last reported to the driver's token. */
    synchronized void collectToken() throws SQLException {
        if (isRunningStatement) {
            return;
        }
        hasTransactionToken &= isInTransaction();
        String text = getReportedToken();
        if (applicationToken == null || !Objects.equals(text, reportedText)) {
            SessionToken reported = SessionToken.decode(text);
            reportedText = text;
            seenToken = seenToken.merge(reported);
            applicationToken = Objects.requireNonNullElse(applicationToken, reported);
            SessionToken observed = reported.subtract(applicationToken);
            SessionToken covered = observed.equals(reported) ? seenToken : SessionToken.EMPTY;
            driverToken.mergeReported(observed, covered);
        }
    }
}
