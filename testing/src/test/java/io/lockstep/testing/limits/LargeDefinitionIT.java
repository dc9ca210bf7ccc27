package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Views whose plans would exhaust the heap of a node of 1g, alone or together. */
class LargeDefinitionIT {
    @Test
    void refusesPlansThatDoNotFitUntilAViewIsDropped() throws Exception {
        try (SmallCluster cluster = SmallCluster.start()) {
            assertRefused("the definition of", () -> cluster.nodes().execute(formatValuesView(150_000)));

            cluster.nodes().execute(formatValuesView(19_000));
            assertRefused("the plans of all", () -> {
                for (int index = 0; index < 30; index++) {
                    cluster.nodes().execute("CREATE MATERIALIZED VIEW v%d AS TABLE numbers".formatted(index));
                }
            });
            try (Connection connection = cluster.nodes().connect(0)) {
                assertRefused(
                        "the plans of all",
                        () -> connection
                                .unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyOut("COPY (SUBSCRIBE numbers) TO STDOUT (FORMAT csv)")
                                .readFromCopy());
            }

            cluster.nodes().execute("DROP MATERIALIZED VIEW v0", "CREATE MATERIALIZED VIEW v0 AS TABLE numbers");
            for (int nodeId = 0; nodeId < 3; nodeId++) {
                assertThat(cluster.query(nodeId, "SELECT count(*) FROM numbers"))
                        .isEqualTo("19000");
            }
        }
    }

    private static String formatValuesView(int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(number -> "(" + number + ")")
                .collect(Collectors.joining(",", "CREATE MATERIALIZED VIEW numbers AS VALUES ", ""));
    }

    private static void assertRefused(String expectedSubject, ThrowingCallable statement) {
        assertThatThrownBy(statement)
                .isInstanceOf(SQLException.class)
                .hasFieldOrPropertyWithValue("SQLState", "54000")
                .hasMessageContaining(expectedSubject);
    }
}
