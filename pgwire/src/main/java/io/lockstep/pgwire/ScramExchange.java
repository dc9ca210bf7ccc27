package io.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.Base64;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server side of one SCRAM-SHA-256 exchange, without channel binding. */
final class ScramExchange {
    private static final int NONCE_BYTES = 18;
    // PostgreSQL clients send an empty user name here, which the library's message parser rejects.
    private static final Pattern CLIENT_FIRST = Pattern.compile("([ny],,)(n=[^,]*,r=([\\x21-\\x7E&&[^,]]+)(?:,.*)?)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(c=([^,]*),r=([^,]*)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

    private final String user;
    private final ScramVerifier verifier;
    private final RandomGenerator random;
    private String channelBinding = "";
    private String nonce = "";
    private String transcript = "";

    ScramExchange(String user, ScramVerifier verifier, RandomGenerator random) {
        this.user = user;
        this.verifier = verifier;
        this.random = random;
    }

    boolean usesVerifier(@Nullable ScramVerifier other) {
        return other != null && other.encode().equals(verifier.encode());
    }

    boolean hasStarted() {
        return !nonce.isEmpty();
    }

    /** Returns the server-first message. */
    String handleClientFirst(String message) {
        Matcher fields = matchMessage(CLIENT_FIRST, message);
        byte[] serverNonce = new byte[NONCE_BYTES];
        random.nextBytes(serverNonce);
        channelBinding = encodeBase64(fields.group(1).getBytes(UTF_8));
        nonce = fields.group(3) + encodeBase64(serverNonce);
        String serverFirst = "r=" + nonce + ",s=" + encodeBase64(verifier.salt()) + ",i=" + verifier.iterationCount();
        transcript = fields.group(2) + "," + serverFirst;
        return serverFirst;
    }

    /** Returns the server-final message if the client's proof is valid. */
    String handleClientFinal(String message) {
        Matcher fields = matchMessage(CLIENT_FINAL, message);
        if (!fields.group(2).equals(channelBinding) || !fields.group(3).equals(nonce)) {
            throw MessageReader.createViolation("SCRAM channel binding or nonce does not match");
        }
        String authMessage = transcript + "," + fields.group(1);
        byte[] proof = Base64.getDecoder().decode(fields.group(4));
        for (ScramVerifier.Keys keys : verifier.keys()) {
            if (ScramFunctions.verifyClientProof(ScramVerifier.MECHANISM, proof, keys.storedKey(), authMessage)) {
                return "v="
                        + encodeBase64(
                                ScramFunctions.serverSignature(ScramVerifier.MECHANISM, keys.serverKey(), authMessage));
            }
        }
        throw new SqlException(SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + user + "\"");
    }

    private static Matcher matchMessage(Pattern pattern, String message) {
        Matcher matcher = pattern.matcher(message);
        if (!matcher.matches()) {
            throw MessageReader.createViolation("malformed SCRAM message");
        }
        return matcher;
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
