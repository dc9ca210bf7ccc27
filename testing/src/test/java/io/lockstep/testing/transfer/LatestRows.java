package io.lockstep.testing.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Reads on a new connection that sees every acknowledged write. */
final class LatestRows {
    private LatestRows() {}

    /** Returns the first row of {@code sql}, with its columns separated by {@code |}. */
    static String queryRow(TestCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.connect(0);
                Statement statement = connection.createStatement()) {
            statement.execute("SET lockstep.read_consistency = 'latest'");
            ResultSet rows = statement.executeQuery(sql);
            assertThat(rows.next()).isTrue();
            List<String> values = new ArrayList<>();
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                values.add(rows.getString(column));
            }
            return String.join("|", values);
        }
    }
}
