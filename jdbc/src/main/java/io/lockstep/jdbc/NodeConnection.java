package io.lockstep.jdbc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.PgConnection;

/** A pgjdbc connection to one node, and what its server session has seen of the driver's token. Any thread may collect the token. */
final class NodeConnection {
    static final String TOKEN_PARAMETER = "lockstep.token";

    /** Covers the session's commits, and nothing that was set. The server reports it once a token has been set. */
    private static final String COMMIT_TOKEN_PARAMETER = "lockstep.commit_token";

    private static final long MAX_UNVALIDATED_IDLE_NANOS = MILLISECONDS.toNanos(500);

    /** Orders the commits of different sockets. */
    private static final AtomicLong COMMIT_NUMBERS = new AtomicLong();

    final HostAndPort address;
    final BaseConnection connection;
    private final SharedToken driverToken;
    private SessionToken seenToken = SessionToken.EMPTY;
    private @Nullable String reportedText = "";

    /** The session's token after the application last set it, or null until that has been collected. */
    private @Nullable SessionToken applicationToken = SessionToken.EMPTY;

    private @Nullable String reportedCommitText;
    private long lastCommitNumber;
    private @Nullable String atomicity;
    private boolean isRunningStatement;
    private long lastUseNanos = System.nanoTime();

    /** False in a transaction that pgjdbc has started by itself, for a savepoint or a metadata query. */
    private boolean hasTransactionToken;

    NodeConnection(HostAndPort address, BaseConnection connection, SharedToken driverToken) {
        this.address = address;
        this.connection = connection;
        this.driverToken = driverToken;
    }

    /** Refuses a node of an earlier release, some of whose commits would be missing from the driver's token. */
    void enableCommitReports() throws SQLException {
        setParameter(TOKEN_PARAMETER, "");
        String commitText = connection.getParameterStatus(COMMIT_TOKEN_PARAMETER);
        if (commitText == null) {
            throw new SQLException(
                    "the node at " + address + " does not report " + COMMIT_TOKEN_PARAMETER
                            + "; upgrade the nodes before the driver",
                    "08004");
        }
        synchronized (this) {
            reportedCommitText = commitText;
        }
    }

    boolean isInTransaction() {
        return connection.getTransactionState() != TransactionState.IDLE;
    }

    /** With {@code prepareThreshold=-1}, pgjdbc describes SQL before it runs, and confuses the results of two statements. */
    boolean acceptsTokenPrefix() throws SQLException {
        return !connection.unwrap(PgConnection.class).getForceBinary();
    }

    /** Tests a socket that was idle, and closes it if it is broken. A write on it would have an unknown outcome. */
    boolean validateIfIdle() throws SQLException {
        if (System.nanoTime() - lastUseNanos < MAX_UNVALIDATED_IDLE_NANOS || connection.isValid(/* timeout= */ 0)) {
            return true;
        }
        connection.close();
        return false;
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

    synchronized long getLastCommitNumber() {
        return lastCommitNumber;
    }

    /** Returns the cut of the server session's last view read or scan, or 0. */
    long fetchReadCut() throws SQLException {
        String cut = fetchParameter("lockstep.read_cut");
        return cut.isEmpty() ? 0 : Long.parseLong(cut);
    }

    /** Must not be called in a transaction, whose end could change the setting. */
    boolean isPerKey() throws SQLException {
        if (atomicity == null) {
            atomicity = fetchParameter("lockstep.atomicity");
        }
        return atomicity.equals("per_key");
    }

    void forgetSettings() {
        atomicity = null;
    }

    private String fetchParameter(String name) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SHOW " + name)) {
            return row.next() ? row.getString(1) : "";
        }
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
        lastUseNanos = System.nanoTime();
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
        String commitText = connection.getParameterStatus(COMMIT_TOKEN_PARAMETER);
        if (!Objects.equals(commitText, reportedCommitText)) {
            reportedCommitText = commitText;
            lastCommitNumber = COMMIT_NUMBERS.incrementAndGet();
        }
        if (applicationToken == null && commitText != null) {
            // The reported token does not tell a commit from a token that the same SQL has set.
            driverToken.mergeReported(SessionToken.decode(commitText), SessionToken.EMPTY);
        }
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
