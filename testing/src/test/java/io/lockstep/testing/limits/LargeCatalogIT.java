package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.testing.process.Commands;
import io.lockstep.testing.process.TestPostgres;
import java.sql.SQLException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Many tables and views: 5,000 and 500 at full size. */
class LargeCatalogIT {
    private static final int TABLE_COUNT = SmallCluster.chooseSize(1000, 5000);
    private static final int VIEW_COUNT = SmallCluster.chooseSize(40, 500);
    private static final int ROW_COUNT = 3;

    @Test
    void clusterServesEveryRelationThroughItsLifecycle() throws Exception {
        try (SmallCluster cluster = SmallCluster.start()) {
            createRelations(cluster);
            cluster.finishPhase("schema changes");
            cluster.nodes()
                    .execute(IntStream.range(0, TABLE_COUNT * ROW_COUNT)
                            .mapToObj(index -> "INSERT INTO t%d (a, b) VALUES (1, 't%<d')".formatted(index / ROW_COUNT))
                            .toArray(String[]::new));

            cluster.runLifecycle(
                    () -> {
                        assertContents(cluster);
                        assertDescriptions(cluster);
                    },
                    IntStream.range(0, VIEW_COUNT)
                            .mapToObj(index -> "v" + index)
                            .toArray(String[]::new));

            assertThat(cluster.countLogLinesOutsideRestarts("A task delays its event loop"))
                    .as("tasks of over 1 s of CPU time")
                    .isZero();
            // An election also reveals waits and collector pauses, but a machine that is busy with other tests causes
            // one too.
            if (SmallCluster.IS_FULL_SIZE) {
                assertThat(cluster.countLogLinesOutsideRestarts("Leading the controller"))
                        .as("controller elections")
                        .isZero();
            }
        }
    }

    private static void createRelations(SmallCluster cluster) throws SQLException {
        Stream<String> tables = IntStream.range(0, TABLE_COUNT)
                .mapToObj(
                        "CREATE TABLE t%d (id bigserial PRIMARY KEY, a int, b text, c numeric, d timestamptz)"
                                ::formatted);
        Stream<String> views =
                IntStream.range(0, VIEW_COUNT).mapToObj(index -> """
                CREATE MATERIALIZED VIEW v%d AS
                SELECT x.a, count(*), max(y.b) FROM t%d x LEFT JOIN t%d y ON x.a = y.id GROUP BY x.a
                """.formatted(index, 2 * index, 2 * index + 1));
        cluster.nodes().execute(Stream.concat(tables, views).toArray(String[]::new));
    }

    private static void assertContents(SmallCluster cluster) throws SQLException {
        for (int index = 0; index < VIEW_COUNT; index++) {
            assertThat(cluster.query(index % 3, "SELECT * FROM v" + index))
                    .isEqualTo("1,%d,t%d", ROW_COUNT, 2 * index + 1);
            int tableIndex = TABLE_COUNT - 1 - index;
            assertThat(cluster.query(index % 3, "SELECT b, count(*) FROM t" + tableIndex + " GROUP BY b"))
                    .isEqualTo("t%d,%d", tableIndex, ROW_COUNT);
        }
    }

    private static void assertDescriptions(SmallCluster cluster) {
        String lastTable = "t" + (TABLE_COUNT - 1);
        String output = Commands.run(
                        TestPostgres.findProgram("psql"),
                        "--no-psqlrc",
                        "--no-align",
                        "--set=ON_ERROR_STOP=1",
                        "--command=\\d",
                        "--command=\\d+ " + lastTable,
                        "--command=\\d+ v0",
                        cluster.nodes().getUrl(1))
                .requireSuccess();
        assertThat(output).contains("public|" + lastTable + "|table", lastTable + "_pkey", "FROM t0 x LEFT JOIN t1 y");
    }
}
