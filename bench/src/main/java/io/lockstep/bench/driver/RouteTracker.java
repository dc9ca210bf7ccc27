package io.lockstep.bench.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.client.DatabaseUrl;
import java.io.Closeable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.locks.LockSupport;

/** Fetches the {@link Routes} in the background, as often as the routing JDBC driver does. */
final class RouteTracker implements Closeable {
    private static final int REFRESH_INTERVAL_MILLIS = 5000;

    private final Thread thread;
    private volatile Routes routes;

    RouteTracker(DatabaseUrl url, int firstHostIndex) throws SQLException {
        try (Connection connection = url.connect(firstHostIndex)) {
            routes = Routes.fetch(connection);
        }
        thread = Thread.ofPlatform().name("routes").daemon().start(() -> refreshRoutes(url, firstHostIndex));
    }

    Routes getRoutes() {
        return routes;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void refreshRoutes(DatabaseUrl url, int firstHostIndex) {
        for (int hostIndex = firstHostIndex; awaitNextRefresh(); hostIndex++) {
            try (Connection connection = url.connect(hostIndex)) {
                connection.setNetworkTimeout(Runnable::run, REFRESH_INTERVAL_MILLIS);
                do {
                    Routes fetched = Routes.fetch(connection);
                    if (!fetched.equals(routes)) {
                        routes = fetched;
                    }
                } while (awaitNextRefresh());
            } catch (SQLException e) {
                System.err.println("cannot fetch the routes from " + url.getHost(hostIndex) + ": " + e.getMessage());
            }
        }
    }

    private static boolean awaitNextRefresh() {
        LockSupport.parkNanos(MILLISECONDS.toNanos(REFRESH_INTERVAL_MILLIS));
        return !Thread.currentThread().isInterrupted();
    }
}
