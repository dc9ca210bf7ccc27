package io.lockstep.jdbc;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.DriverPropertyInfo;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;

/** The driver for {@code jdbc:lockstep://host:port[,host:port]/database} URLs. It accepts every pgjdbc property. */
public final class LockstepDriver implements Driver {
    private static final String URL_PREFIX = "jdbc:lockstep:";
    private static final String SHARE_TOKEN = "shareToken";

    static {
        try {
            DriverManager.registerDriver(new LockstepDriver());
        } catch (SQLException failure) {
            throw new ExceptionInInitializerError(failure);
        }
    }

    /** What all the connections to the same seed addresses share. Static, because a pool may create its own driver. */
    private static final Map<List<HostAndPort>, SharedState> SHARED_STATES = new ConcurrentHashMap<>();

    private record SharedState(Topology topology, SharedToken token) {}

    @Override
    public @Nullable Connection connect(String url, @Nullable Properties info) throws SQLException {
        if (!acceptsURL(url)) {
            return null;
        }
        Properties properties = org.postgresql.Driver.parseURL(toPostgresUrl(url), info);
        if (properties == null) {
            throw new SQLException(
                    "malformed URL: expected " + URL_PREFIX + "//host:port[,host:port]/database", "08001");
        }
        SharedState shared = getSharedState(properties);
        try {
            return openConnection(shared, properties);
        } catch (SQLException failure) {
            if (!shared.topology().isReplaced()) {
                throw failure;
            }
            return openConnection(getSharedState(properties), properties);
        }
    }

    private static SharedState getSharedState(Properties properties) {
        return SHARED_STATES.compute(
                listSeeds(properties),
                (seeds, state) -> state == null || state.topology().isReplaced()
                        ? new SharedState(new Topology(seeds), new SharedToken())
                        : state);
    }

    private static Connection openConnection(SharedState shared, Properties properties) throws SQLException {
        SharedToken token = sharesToken(properties) ? shared.token() : new SharedToken();
        return RoutingConnection.open(new NodeConnections(shared.topology(), properties, token), shared.topology());
    }

    @Override
    public boolean acceptsURL(String url) {
        return url.startsWith(URL_PREFIX);
    }

    @Override
    public DriverPropertyInfo[] getPropertyInfo(String url, Properties info) {
        var shareToken = new DriverPropertyInfo(SHARE_TOKEN, info.getProperty(SHARE_TOKEN, "true"));
        shareToken.description = "Whether all connections to the same hosts form one session";
        return ObjectArrays.concat(shareToken, new org.postgresql.Driver().getPropertyInfo(toPostgresUrl(url), info));
    }

    @Override
    public int getMajorVersion() {
        return 0;
    }

    @Override
    public int getMinorVersion() {
        return 1;
    }

    @Override
    public boolean jdbcCompliant() {
        return false;
    }

    @Override
    public Logger getParentLogger() {
        return new org.postgresql.Driver().getParentLogger();
    }

    private static String toPostgresUrl(String url) {
        return url.replaceFirst(URL_PREFIX, "jdbc:postgresql:");
    }

    private static boolean sharesToken(Properties properties) throws SQLException {
        String value = properties.getProperty(SHARE_TOKEN, "true");
        if (!value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
            throw new SQLException(SHARE_TOKEN + " must be true or false, but is \"" + value + "\"", "22023");
        }
        return Boolean.parseBoolean(value);
    }

    private static List<HostAndPort> listSeeds(Properties properties) {
        return Streams.zip(
                        Splitter.on(',').splitToStream(properties.getProperty(PGProperty.PG_HOST.getName())),
                        Splitter.on(',').splitToStream(properties.getProperty(PGProperty.PG_PORT.getName())),
                        (host, port) -> HostAndPort.fromParts(host, Integer.parseInt(port)))
                .toList();
    }
}
