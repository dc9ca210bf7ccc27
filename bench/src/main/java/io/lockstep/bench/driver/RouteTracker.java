package io.lockstep.bench.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.client.DatabaseUrl;
import java.io.Closeable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.locks.LockSupport;

/** Fetches the {@link Routes} in the background. */
final class RouteTracker implements Closeable {
    private static final int NETWORK_TIMEOUT_MILLIS = 5000;

    private final int refreshMillis;
    private final Thread thread;
    private volatile Routes routes;

    RouteTracker(DatabaseUrl url, int firstHostIndex, int refreshMillis) throws SQLException {
        this.refreshMillis = refreshMillis;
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
                connection.setNetworkTimeout(Runnable::run, NETWORK_TIMEOUT_MILLIS);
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

    private boolean awaitNextRefresh() {
        LockSupport.parkNanos(MILLISECONDS.toNanos(refreshMillis));
        return !Thread.currentThread().isInterrupted();
    }
}
