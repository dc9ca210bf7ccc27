package io.lockstep.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The libpq options of a connection, apart from its address and credentials. An option that these commands cannot enforce
 * is refused, since ignoring it could expose the password or the data.
 */
public record ConnectionOptions(Map<String, String> values) {
    private static final String ANY_VALUE = "(?s).*";
    private static final String NO_VALUE = "";
    private static final String NUMBER = "\\d{1,9}";
    private static final String SYSTEM_ROOTS = "system";
    private static final String ROOTS_UNDER_HOME = "/.postgresql/root.crt";

    /** A libpq keyword with its environment variable, the pattern of its supported values, and its name in pgjdbc. */
    private record Keyword(
            String name,
            @Nullable String variable,
            String valuePattern,
            @Nullable String property) {}

    private static final ImmutableMap<String, Keyword> KEYWORDS = Maps.uniqueIndex(
            List.of(
                    new Keyword("sslmode", "PGSSLMODE", "disable|allow|prefer|require|verify-ca|verify-full", null),
                    new Keyword("sslrootcert", "PGSSLROOTCERT", ANY_VALUE, null),
                    new Keyword("sslcert", "PGSSLCERT", ANY_VALUE, "sslcert"),
                    new Keyword("sslkey", "PGSSLKEY", ANY_VALUE, "sslkey"),
                    new Keyword("sslpassword", null, ANY_VALUE, "sslpassword"),
                    new Keyword("channel_binding", "PGCHANNELBINDING", "disable|prefer|require", "channelBinding"),
                    new Keyword("application_name", "PGAPPNAME", ANY_VALUE, "ApplicationName"),
                    new Keyword("options", "PGOPTIONS", ANY_VALUE, "options"),
                    new Keyword("connect_timeout", "PGCONNECT_TIMEOUT", NUMBER, "connectTimeout"),
                    // These values describe what the commands do anyway.
                    new Keyword("gssencmode", "PGGSSENCMODE", "disable|prefer", null),
                    new Keyword("sslnegotiation", "PGSSLNEGOTIATION", "postgres", null),
                    new Keyword("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION", "TLSv1(\\.[12])?", null),
                    new Keyword("sslcertmode", "PGSSLCERTMODE", "allow", null),
                    new Keyword("requiressl", "PGREQUIRESSL", "0", null),
                    new Keyword(
                            "target_session_attrs",
                            "PGTARGETSESSIONATTRS",
                            "any|read-write|primary|prefer-standby",
                            null),
                    new Keyword("require_auth", "PGREQUIREAUTH", NO_VALUE, null),
                    new Keyword("sslcrl", "PGSSLCRL", NO_VALUE, null),
                    new Keyword("sslcrldir", "PGSSLCRLDIR", NO_VALUE, null),
                    new Keyword("hostaddr", "PGHOSTADDR", NO_VALUE, null),
                    new Keyword("service", "PGSERVICE", NO_VALUE, null),
                    // These affect neither security nor results.
                    new Keyword("load_balance_hosts", null, "disable|random", null),
                    new Keyword("client_encoding", null, ANY_VALUE, null),
                    new Keyword("fallback_application_name", null, ANY_VALUE, null),
                    new Keyword("keepalives", null, NUMBER, null),
                    new Keyword("keepalives_idle", null, NUMBER, null),
                    new Keyword("keepalives_interval", null, NUMBER, null),
                    new Keyword("keepalives_count", null, NUMBER, null),
                    new Keyword("tcp_user_timeout", null, NUMBER, null)),
            Keyword::name);

    /** Validates {@code urlParameters}, and adds the options that only {@code environment} sets. */
    static ConnectionOptions resolve(Map<String, String> urlParameters, Map<String, String> environment) {
        urlParameters
                .keySet()
                .forEach(name -> checkArgument(
                        KEYWORDS.containsKey(name), "the URL parameter \"%s\" is unknown or not supported", name));
        Map<String, String> values = new TreeMap<>();
        for (Keyword keyword : KEYWORDS.values()) {
            String inherited = keyword.variable == null ? "" : environment.getOrDefault(keyword.variable, "");
            String value = urlParameters.getOrDefault(keyword.name, inherited);
            boolean isInUrl = urlParameters.containsKey(keyword.name);
            checkArgument(
                    value.matches(keyword.valuePattern) || (value.isEmpty() && !isInUrl),
                    "%s=%s is invalid or not supported",
                    isInUrl ? keyword.name : keyword.variable,
                    value);
            if (!value.isEmpty()) {
                values.put(keyword.name, value);
            }
        }
        // libpq prefers HOME to the user database, from which Java takes user.home.
        if (!environment.getOrDefault("HOME", "").isEmpty()) {
            values.putIfAbsent("sslrootcert", environment.get("HOME") + ROOTS_UNDER_HOME);
        }
        if (SYSTEM_ROOTS.equals(values.get("sslrootcert"))) {
            checkArgument(
                    values.computeIfAbsent("sslmode", _ -> "verify-full").equals("verify-full"),
                    "sslrootcert=system needs sslmode=verify-full");
        }
        return new ConnectionOptions(values);
    }

    /** As in libpq, {@code require} verifies the certificate if there is a file of root certificates. */
    public String getSslMode() {
        String mode = values.getOrDefault("sslmode", "prefer");
        Path roots = findRootCertificates();
        return mode.equals("require") && roots != null && Files.exists(roots) ? "verify-ca" : mode;
    }

    /** Returns the file of trusted certificates, or null for those of the system. */
    public @Nullable Path findRootCertificates() {
        String name = values.getOrDefault("sslrootcert", System.getProperty("user.home") + ROOTS_UNDER_HOME);
        return name.equals(SYSTEM_ROOTS) ? null : Path.of(name);
    }

    public boolean requiresChannelBinding() {
        return "require".equals(values.get("channel_binding"));
    }

    Properties toJdbcProperties() {
        Properties properties = new Properties();
        for (Keyword keyword : KEYWORDS.values()) {
            if (keyword.property != null && values.containsKey(keyword.name)) {
                properties.setProperty(keyword.property, values.get(keyword.name));
            }
        }
        properties.setProperty("sslmode", getSslMode());
        Path roots = findRootCertificates();
        if (roots == null) {
            properties.setProperty("sslfactory", "org.postgresql.ssl.DefaultJavaSSLFactory");
        } else {
            properties.setProperty("sslrootcert", roots.toString());
        }
        return properties;
    }
}
