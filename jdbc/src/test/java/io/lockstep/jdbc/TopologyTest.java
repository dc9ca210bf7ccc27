package io.lockstep.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TopologyTest {
    private final Topology topology = new Topology(List.of());
    private int leaderId = 1;
    private String route = "";

    @Test
    void busyClientDiscardsTheRoutesOfWritesWhenALeaderChanges() throws Exception {
        Connection connection = createConnection();
        topology.refreshAddresses(connection);
        route = "table 1 1";
        topology.refreshRoute("write", connection);
        route = "view 1 0,1";
        topology.refreshRoute("read", connection);

        runStatements(connection);
        assertThat(topology.findRoute("write")).isPresent();

        leaderId = 2;
        runStatements(connection);
        assertThat(topology.findRoute("write")).isEmpty();
        assertThat(topology.findRoute("read")).isPresent();
    }

    private void runStatements(Connection connection) throws SQLException, InterruptedException {
        Thread.sleep(501);
        for (int i = 0; i < 500; i++) {
            topology.refreshAddresses(connection);
        }
    }

    private Connection createConnection() {
        Statement statement = Reflection.newProxy(
                Statement.class,
                (proxy, method, arguments) ->
                        method.getName().equals("executeQuery") ? createResult((String) arguments[0]) : null);
        return Reflection.newProxy(Connection.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "createStatement" -> statement;
            case "getAutoCommit" -> true;
            default -> null;
        });
    }

    /** Lists no node, one shard, and the current route. */
    private ResultSet createResult(String sql) {
        AtomicInteger remainingRowCount = new AtomicInteger(sql.contains("lockstep.nodes") ? 0 : 1);
        return Reflection.newProxy(ResultSet.class, (proxy, method, arguments) -> switch (method.getName()) {
            case "next" -> remainingRowCount.getAndDecrement() > 0;
            case "getInt" -> leaderId;
            case "getString" -> route;
            default -> null;
        });
    }
}
