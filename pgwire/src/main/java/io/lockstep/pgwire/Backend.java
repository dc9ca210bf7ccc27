package io.lockstep.pgwire;

import io.lockstep.runtime.async.LoopFuture;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What the start-up phase of a connection needs from the database. */
public interface Backend {
    /** Completes once {@link #findVerifier} reflects every completed change of a user. A failure refuses the client. */
    default LoopFuture<Void> awaitCurrentUsers() {
        return LoopFuture.DONE;
    }

    /** Returns the verifier to authenticate {@code user} against, or null to accept the client without a password. */
    @Nullable
    ScramVerifier findVerifier(String user, boolean isLoopback);

    /** Returns the source of nonces, which must be unpredictable in production. */
    RandomGenerator secretRandom();

    /** Starts the session of an authenticated client and sends its first ReadyForQuery. */
    FrontendHandler openSession(PgConnection connection, Map<String, String> startupParameters);

    void cancelStatement(int processId, int secretKey);
}
