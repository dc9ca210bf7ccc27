package io.lockstep.testing.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.sql.ResultText;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.function.Supplier;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FlywayIT {
    @Test
    void migratesRecoversFromFailureAndCleans(@TempDir Path directory) throws Exception {
        Files.writeString(directory.resolve("V1__tables.sql"), """
                CREATE TABLE products (id bigserial PRIMARY KEY, name varchar(40) NOT NULL);
                CREATE INDEX ON products (name);
                CREATE TABLE shops (id integer PRIMARY KEY);
                INSERT INTO shops VALUES (1);
                """);
        Files.writeString(directory.resolve("V2__seed.sql"), """
                SET lockstep.atomicity = 'per_key';
                INSERT INTO products (name) VALUES ('mug'), ('cup');
                ALTER TABLE products ADD COLUMN price integer NOT NULL DEFAULT 5;
                UPDATE products SET price = 7 WHERE name = 'cup';
                """);

        // Flyway inserts history row n on a second connection while migration n holds the lock of shard key value n.
        try (TestCluster cluster = TestCluster.start("--shards", "8")) {
            Supplier<Flyway> flyway = () -> Flyway.configure()
                    .dataSource(cluster.getJdbcUrl(0), null, null)
                    .locations("filesystem:" + directory)
                    .cleanDisabled(false)
                    .load();
            assertThat(flyway.get().migrate().migrationsExecuted).isEqualTo(2);

            Path viewMigration = directory.resolve("V3__view.sql");
            String script =
                    "CREATE TABLE IF NOT EXISTS notes (id int PRIMARY KEY); CREATE MATERIALIZED VIEW totals AS SELECT sum(%s) FROM products;";
            Files.writeString(viewMigration, script.formatted("misspelled"));
            assertThatThrownBy(() -> flyway.get().migrate())
                    .hasMessageContaining("column \"misspelled\" does not exist");
            Files.writeString(viewMigration, script.formatted("price"));
            assertThat(flyway.get().migrate().migrationsExecuted).isEqualTo(1);
            assertThat(flyway.get().migrate().migrationsExecuted).isZero();

            try (Connection connection = cluster.connect(0);
                    Statement statement = connection.createStatement()) {
                assertThat(ResultText.formatRows(statement.executeQuery("TABLE totals")))
                        .isEqualToIgnoringNewLines("12|");
                flyway.get().clean();
                assertThat(ResultText.formatRows(statement.executeQuery("TABLE pg_class")))
                        .isEmpty();
                // This inserts a history row before it adds the primary key.
                assertThat(flyway.get().baseline().successfullyBaselined).isTrue();
                assertThat(flyway.get().info().current().getVersion().getVersion())
                        .isEqualTo("1");
            }
        }
    }
}
