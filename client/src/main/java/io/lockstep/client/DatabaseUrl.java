package io.lockstep.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A libpq URL: {@code postgresql://user:password@host:port,host:port/database?name=value}. */
public record DatabaseUrl(
        List<HostAndPort> hosts, String user, String password, String database, Map<String, String> parameters) {
    private static final int DEFAULT_PORT = 5432;
    /** {@link URI} cannot parse an authority with several hosts. */
    private static final Pattern SYNTAX =
            Pattern.compile("postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?"
                    + "(?<hosts>[^@/?]+)(?:/(?<database>[^@?]*))?(?:\\?(?<query>(?:[^&=]+=[^&]*+|&)*))?");

    public static DatabaseUrl parse(String url) {
        Matcher matcher = SYNTAX.matcher(url.strip());
        // The message omits the URL, which may hold a password.
        checkArgument(
                matcher.matches(), "the URL does not have the form postgresql://user:password@host:port/database");
        Map<String, String> parameters = new TreeMap<>(Maps.transformValues(
                Splitter.on('&')
                        .omitEmptyStrings()
                        .withKeyValueSeparator(Splitter.on('=').limit(2))
                        .split(Strings.nullToEmpty(matcher.group("query"))),
                DatabaseUrl::decode));
        String user = chooseFirst(
                parameters.remove("user"), decode(matcher.group("user")), System.getenv("PGUSER"), "lockstep");
        return new DatabaseUrl(
                Splitter.on(',')
                        .splitToStream(matcher.group("hosts"))
                        .map(host -> HostAndPort.fromString(host).withDefaultPort(DEFAULT_PORT))
                        .toList(),
                user,
                chooseFirst(
                        parameters.remove("password"), decode(matcher.group("password")), System.getenv("PGPASSWORD")),
                chooseFirst(parameters.remove("dbname"), decode(matcher.group("database")), user),
                parameters);
    }

    /** Returns host {@code hostIndex}, modulo the host count, so that worker numbers spread over the hosts. */
    public HostAndPort getHost(int hostIndex) {
        return hosts.get(hostIndex % hosts.size());
    }

    public Connection connect() throws SQLException {
        return connect(0);
    }

    /** Connects to the first host that answers, starting at {@link #getHost}. */
    public Connection connect(int hostIndex) throws SQLException {
        Properties properties = new Properties();
        properties.putAll(parameters);
        properties.setProperty("user", user);
        properties.setProperty("password", password);
        String hostList = IntStream.range(0, hosts.size())
                .mapToObj(offset -> getHost(hostIndex + offset).toString())
                .collect(Collectors.joining(","));
        return DriverManager.getConnection(
                "jdbc:postgresql://" + hostList + "/" + URLEncoder.encode(database, UTF_8), properties);
    }

    /** Omits the password. */
    @Override
    public String toString() {
        return "postgresql://" + user + "@" + Joiner.on(',').join(hosts) + "/" + database;
    }

    private static String decode(@Nullable String text) {
        // libpq reads a plus sign literally.
        return URLDecoder.decode(Strings.nullToEmpty(text).replace("+", "%2B"), UTF_8);
    }

    private static String chooseFirst(@Nullable String... candidates) {
        return Stream.of(candidates)
                .map(Strings::nullToEmpty)
                .filter(candidate -> !candidate.isEmpty())
                .findFirst()
                .orElse("");
    }
}
