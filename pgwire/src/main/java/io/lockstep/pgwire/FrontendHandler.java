package io.lockstep.pgwire;

/**
 * Receives the messages of an authenticated client, in order. A method may throw {@link SqlException}, which is passed
 * to {@link #onError}, or continue asynchronously between {@link PgConnection#suspend} and {@link PgConnection#resume}.
 */
public interface FrontendHandler {
    void onQuery(String sql);

    void onParse(String statementName, String sql, int[] parameterTypeOids);

    /** Handles Bind. {@code message} is valid only during the call. */
    void onBind(BindMessage message);

    void onDescribeStatement(String statementName);

    void onDescribePortal(String portalName);

    /** Handles Execute. A {@code maxRowCount} of 0 means no limit. */
    void onExecute(String portalName, int maxRowCount);

    void onCloseStatement(String statementName);

    void onClosePortal(String portalName);

    void onFlush();

    void onSync();

    /** Handles the failure of the current message, by eventually calling {@link PgConnection#sendError}. */
    void onError(Throwable failure);

    void onDisconnect();
}
