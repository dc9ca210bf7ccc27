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
import java.time.Duration;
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
        List<HostAndPort> hosts, String user, String password, String database, ConnectionOptions options) {
    private static final String DEFAULT_PORT = "5432";
    /** {@link URI} cannot parse an authority with several hosts. */
    private static final Pattern SYNTAX =
            Pattern.compile("postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?"
                    + "(?<hosts>[^@/?]*)(?:/(?<database>[^@?]*))?(?:\\?(?<query>(?:[^&=]+=[^&]*+|&)*))?");

    public static DatabaseUrl parse(String url) {
        return parse(url, System.getenv());
    }

    /** As in libpq, a query parameter overrides the rest of the URL, and that overrides {@code environment}. */
    static DatabaseUrl parse(String url, Map<String, String> environment) {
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
                parameters.remove("user"), decode(matcher.group("user")), environment.get("PGUSER"), "lockstep");
        return new DatabaseUrl(
                parseHosts(
                        chooseFirst(parameters.remove("host"), matcher.group("hosts"), environment.get("PGHOST")),
                        chooseFirst(parameters.remove("port")),
                        chooseFirst(environment.get("PGPORT"), DEFAULT_PORT)),
                user,
                chooseFirst(
                        parameters.remove("password"),
                        decode(matcher.group("password")),
                        environment.get("PGPASSWORD")),
                chooseFirst(
                        parameters.remove("dbname"),
                        decode(matcher.group("database")),
                        environment.get("PGDATABASE"),
                        user),
                ConnectionOptions.resolve(parameters, environment));
    }

    /** Returns host {@code hostIndex}, modulo the host count, so that worker numbers spread over the hosts. */
    public HostAndPort getHost(int hostIndex) {
        return hosts.get(hostIndex % hosts.size());
    }

    public DatabaseUrl withHosts(List<HostAndPort> otherHosts) {
        return new DatabaseUrl(otherHosts, user, password, database, options);
    }

    public Connection connect() throws SQLException {
        return connect(0);
    }

    /** Connects to the first host that answers, starting at {@link #getHost}. */
    public Connection connect(int hostIndex) throws SQLException {
        return connect(hostIndex, Duration.ZERO);
    }

    /** A {@code socketTimeout} of zero means none. */
    public Connection connect(int hostIndex, Duration socketTimeout) throws SQLException {
        return connect(hostIndex, socketTimeout, Map.of());
    }

    /** {@code driverProperties} are further properties of pgjdbc. */
    public Connection connect(int hostIndex, Duration socketTimeout, Map<String, String> driverProperties)
            throws SQLException {
        Properties properties = options.toJdbcProperties();
        properties.putAll(driverProperties);
        properties.setProperty("socketTimeout", Long.toString(socketTimeout.toSeconds()));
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

    private static List<HostAndPort> parseHosts(String hosts, String overridingPort, String defaultPort) {
        checkArgument(!hosts.isEmpty(), "the URL names no host");
        return Splitter.on(',')
                .splitToStream(hosts)
                .map(HostAndPort::fromString)
                .map(host -> host.hasPort() && overridingPort.isEmpty()
                        ? host
                        : HostAndPort.fromParts(host.getHost(), parsePort(chooseFirst(overridingPort, defaultPort))))
                .toList();
    }

    private static int parsePort(String port) {
        checkArgument(port.matches("\\d{1,5}"), "the port must be one number, but is \"%s\"", port);
        return Integer.parseInt(port);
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
