package io.lockstep.testing.nestmarket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.Relations;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class NestmarketIT {
    private static final String CUSTOMER_COUNT = "400";
    private static final List<String> TABLES = List.of("sellers", "products", "customers", "orders", "reviews");
    private static final List<String> VIEWS = List.of(
            "product_ratings", "product_sales", "seller_totals", "product_page", "order_history", "seller_dashboard");

    @ParameterizedTest
    @ValueSource(strings = {"--nodes 3", "--nodes 5 --view-partitions 4 --view-replicas 2 --projector-partitions 2"})
    void viewsEqualPostgresAfterTrafficAndRestart(String options) throws Exception {
        try (TestCluster cluster = TestCluster.startFullSpeed(options.split(" ", -1));
                TestPostgres postgres = TestPostgres.start()) {
            String url = cluster.getUrl(0);
            Commands.runLockstep(
                            "bench", "load", "--url", url, "--customers", CUSTOMER_COUNT, "--best-seller-orders=6000")
                    .requireSuccess();
            assertThat(Commands.run(
                                    Commands.PROJECT_ROOT
                                            .resolve("bench/run_pgbench_mix.sh")
                                            .toString(),
                                    url,
                                    CUSTOMER_COUNT,
                                    "--client=8",
                                    "--transactions=1000")
                            .requireSuccess())
                    .contains("8000/8000");
            assertThat(Commands.runLockstep(
                                    "bench",
                                    "run",
                                    "--url",
                                    url,
                                    "--rate=1000",
                                    "--warmup=0",
                                    "--duration=5",
                                    "--threads=1",
                                    "--connections=6",
                                    "--write-connections=12")
                            .requireSuccess())
                    .contains(" 0 errors, 0 violations", "seller_dashboard: equal");

            cluster.restart();

            try (Connection reference = postgres.connect();
                    Statement statement = reference.createStatement();
                    Connection lockstep = cluster.connect(1)) {
                statement.execute(Resources.toString(Resources.getResource("nestmarket/schema.sql"), UTF_8));
                for (String table : TABLES) {
                    reference
                            .unwrap(PGConnection.class)
                            .getCopyAPI()
                            .copyIn(
                                    "COPY " + table + " FROM STDIN",
                                    new StringReader(String.join("\n", Relations.copySortedRows(lockstep, table))));
                }
                for (String view : VIEWS) {
                    statement.execute("REFRESH MATERIALIZED VIEW " + view);
                    assertThat(Relations.copySortedRows(lockstep, view))
                            .as(view)
                            .isNotEmpty()
                            .isEqualTo(Relations.copySortedRows(reference, view));
                }
            }
        }
    }
}
