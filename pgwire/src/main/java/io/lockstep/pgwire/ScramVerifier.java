package io.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import io.lockstep.sql.SqlException;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * What a server stores instead of a password (RFC 5802), with the text format of PostgreSQL's {@code pg_authid}.
 *
 * @param keys those of the password as libpq normalizes it, followed by those for pgjdbc if that normalizes it differently
 */
public record ScramVerifier(int iterationCount, byte[] salt, List<Keys> keys) {
    public record Keys(byte[] storedKey, byte[] serverKey) {}

    /** The limit for input from clients. SASLprep cannot be interrupted, expands text 18 times and takes quadratic time at worst. */
    public static final int MAX_PASSWORD_LENGTH = 1024;

    static final String MECHANISM_NAME = "SCRAM-SHA-256";
    static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;

    private static final int ITERATION_COUNT = 4096;
    private static final int KEY_BITS = 256;
    private static final int SALT_BYTES = 16;
    private static final String BASE64_SALT = "((?:[A-Za-z0-9+/]{4}){1,64}(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?)";
    private static final String BASE64_KEY = "([A-Za-z0-9+/]{43}=)";
    private static final Pattern FORMAT = Pattern.compile(MECHANISM_NAME + "\\$([1-9]\\d{0,8}):" + BASE64_SALT + "\\$"
            + BASE64_KEY + ":" + BASE64_KEY + "(?:\\$" + BASE64_KEY + ":" + BASE64_KEY + ")?");

    /** PostgreSQL stores such a text as a hash. Taking it for the password would let whoever knows the hash log in. */
    private static final Pattern PASSWORD_HASH =
            Pattern.compile("md5[0-9a-f]{32}|" + MECHANISM_NAME + "\\$.*", Pattern.DOTALL);

    public static ScramVerifier fromPassword(String password, RandomGenerator random) {
        if (PASSWORD_HASH.matcher(password).matches()) {
            throw SqlException.unsupported("a password hash other than a valid " + MECHANISM_NAME + " verifier")
                    .withHint("Give the password itself, or set it with psql's \\password.");
        }
        byte[] salt = new byte[SALT_BYTES];
        random.nextBytes(salt);
        return new ScramVerifier(
                ITERATION_COUNT,
                salt,
                PasswordNormalizer.listNormalForms(password).stream()
                        .map(form -> deriveKeys(form, salt))
                        .toList());
    }

    private static Keys deriveKeys(String password, byte[] salt) {
        byte[] saltedPassword = computeSaltedPassword(password, salt);
        return new Keys(
                ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword)),
                ScramFunctions.serverKey(MECHANISM, saltedPassword));
    }

    /** The library would apply its own preparation first. */
    private static byte[] computeSaltedPassword(String password, byte[] salt) {
        try {
            return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                    .generateSecret(new PBEKeySpec(password.toCharArray(), salt, ITERATION_COUNT, KEY_BITS))
                    .getEncoded();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK cannot derive a key with PBKDF2", e);
        }
    }

    /** Returns the verifier that {@link #encode} wrote, or null if {@code text} has another format. */
    public static @Nullable ScramVerifier tryDecode(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            return null;
        }
        Base64.Decoder decoder = Base64.getDecoder();
        List<Keys> keys = IntStream.of(3, 5)
                .filter(group -> matcher.group(group) != null)
                .mapToObj(group ->
                        new Keys(decoder.decode(matcher.group(group)), decoder.decode(matcher.group(group + 1))))
                .toList();
        return new ScramVerifier(Integer.parseInt(matcher.group(1)), decoder.decode(matcher.group(2)), keys);
    }

    /** Returns a stable verifier that no password matches, so that a failed login does not reveal unknown users. */
    public ScramVerifier deriveMockVerifier(String user) {
        byte[] salt =
                ScramFunctions.hmac(MECHANISM, keys.getFirst().serverKey(), ("mock salt " + user).getBytes(UTF_8));
        byte[] zeroKey = new byte[KEY_BITS / Byte.SIZE];
        return new ScramVerifier(ITERATION_COUNT, Arrays.copyOf(salt, SALT_BYTES), List.of(new Keys(zeroKey, zeroKey)));
    }

    public String encode() {
        Base64.Encoder encoder = Base64.getEncoder();
        return MECHANISM_NAME + "$" + iterationCount + ":" + encoder.encodeToString(salt)
                + keys.stream()
                        .map(pair -> "$" + encoder.encodeToString(pair.storedKey()) + ":"
                                + encoder.encodeToString(pair.serverKey()))
                        .collect(Collectors.joining());
    }
}
