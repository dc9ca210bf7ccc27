package io.lockstep.pgwire;

import io.lockstep.runtime.Connection;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The start-up phase of a connection: encryption requests, cancel requests, the start-up packet and SCRAM. */
final class StartupHandshake {
    private static final int PROTOCOL_MAJOR_VERSION = 3;
    private static final int CANCEL_REQUEST = 80877102;
    private static final int SSL_REQUEST = 80877103;
    private static final int GSSENC_REQUEST = 80877104;
    private static final int AUTHENTICATION_OK = 0;
    private static final int AUTHENTICATION_SASL = 10;
    private static final int AUTHENTICATION_SASL_CONTINUE = 11;
    private static final int AUTHENTICATION_SASL_FINAL = 12;

    enum Outcome {
        IN_PROGRESS,
        /** {@link #startAuthentication} must follow {@link #awaitCurrentUsers}. */
        STARTUP_RECEIVED,
        AUTHENTICATED,
        CLOSED
    }

    private final Connection connection;
    private final InputBuffer input;
    private final OutputBuffer output;
    private final Backend backend;
    private final Map<String, String> parameters = new LinkedHashMap<>();
    private @Nullable ScramExchange exchange;
    private boolean isEncrypted;

    StartupHandshake(Connection connection, InputBuffer input, OutputBuffer output, Backend backend) {
        this.connection = connection;
        this.input = input;
        this.output = output;
        this.backend = backend;
    }

    boolean expectsTypedMessage() {
        return exchange != null;
    }

    Outcome handleMessage(int type, MessageReader body) {
        if (exchange != null) {
            return type == 'X' ? Outcome.CLOSED : continueAuthentication(exchange, type, body);
        }
        int code = body.readInt();
        return switch (code) {
            case SSL_REQUEST, GSSENC_REQUEST -> negotiateEncryption(code == SSL_REQUEST && connection.supportsTls());
            case CANCEL_REQUEST -> {
                backend.cancelStatement(body.readInt(), body.readInt());
                yield Outcome.CLOSED;
            }
            default -> {
                readStartupPacket(code, body);
                yield Outcome.STARTUP_RECEIVED;
            }
        };
    }

    FrontendHandler openSession(PgConnection authenticatedConnection) {
        BackendMessages.writeAuthentication(output.writer(), AUTHENTICATION_OK, "");
        return backend.openSession(authenticatedConnection, parameters);
    }

    private Outcome negotiateEncryption(boolean isAccepted) {
        // Bytes that arrived before the TLS handshake must not be treated as if they had been encrypted.
        if (isEncrypted || input.size() > 0) {
            throw MessageReader.createViolation("unexpected data with an encryption request");
        }
        output.writer().writeByte(isAccepted ? 'S' : 'N');
        output.requestFlush();
        output.flush();
        if (isAccepted) {
            isEncrypted = true;
            connection.startTls();
        }
        return Outcome.IN_PROGRESS;
    }

    private void readStartupPacket(int version, MessageReader body) {
        int majorVersion = version >>> 16;
        int minorVersion = version & 0xFFFF;
        if (majorVersion != PROTOCOL_MAJOR_VERSION) {
            throw SqlException.unsupported("frontend protocol " + majorVersion + "." + minorVersion);
        }
        List<String> unknownExtensions = new ArrayList<>();
        for (String name = body.readString(); !name.isEmpty(); name = body.readString()) {
            String value = body.readString();
            if (name.startsWith("_pq_.")) {
                unknownExtensions.add(name);
            } else {
                parameters.put(name, value);
            }
        }
        body.expectEnd();
        if (minorVersion > 0 || !unknownExtensions.isEmpty()) {
            BackendMessages.writeNegotiateProtocolVersion(
                    output.writer(), PROTOCOL_MAJOR_VERSION << 16, unknownExtensions);
        }
    }

    LoopFuture<Void> awaitCurrentUsers() {
        return backend.awaitCurrentUsers();
    }

    Outcome startAuthentication() {
        String user = parameters.getOrDefault("user", "");
        if (user.isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
        }
        if (connection.exceedsDescriptorLimit()) {
            throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "too many clients for the node's limit of open files")
                    .withHint("Raise ulimit -n, or LimitNOFILE in the systemd unit.");
        }
        if (connection.requiresTls() && !isEncrypted) {
            throw new SqlException(SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "this node requires TLS")
                    .withHint("Connect with sslmode=require, or verify-full if the node has a certificate.");
        }
        ScramVerifier verifier = backend.findVerifier(user, connection.isLoopback());
        if (verifier == null) {
            return Outcome.AUTHENTICATED;
        }
        exchange = new ScramExchange(user, verifier, backend.secretRandom());
        BackendMessages.writeAuthentication(
                output.writer(), AUTHENTICATION_SASL, ScramVerifier.MECHANISM_NAME + "\0\0");
        return Outcome.IN_PROGRESS;
    }

    private Outcome continueAuthentication(ScramExchange current, int type, MessageReader body) {
        if (type != 'p') {
            throw MessageReader.createViolation("expected SASL response, got message type " + type);
        }
        if (current.hasStarted()) {
            String serverFinal = current.handleClientFinal(body.readString(body.remaining()));
            String user = parameters.getOrDefault("user", "");
            if (!current.usesVerifier(backend.findVerifier(user, connection.isLoopback()))) {
                throw new SqlException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                        "user \"" + user + "\" was changed during authentication");
            }
            BackendMessages.writeAuthentication(output.writer(), AUTHENTICATION_SASL_FINAL, serverFinal);
            return Outcome.AUTHENTICATED;
        }
        if (!body.readString().equals(ScramVerifier.MECHANISM_NAME)) {
            throw MessageReader.createViolation("client selected an invalid SASL authentication mechanism");
        }
        String serverFirst = current.handleClientFirst(body.readString(body.readInt()));
        BackendMessages.writeAuthentication(output.writer(), AUTHENTICATION_SASL_CONTINUE, serverFirst);
        return Outcome.IN_PROGRESS;
    }
}
