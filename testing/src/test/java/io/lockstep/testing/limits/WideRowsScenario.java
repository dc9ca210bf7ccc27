package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;

/** Rows of 1 MB in a spine and in a lookup table, which at the full size exceed the memory of views several times. */
final class WideRowsScenario implements ViewScenario {
    private static final int ROW_BYTES = 1_000_000;
    private static final long DOCUMENT_COUNT = SmallCluster.chooseSize(20, 300);
    private static final long LINK_COUNT = SmallCluster.chooseSize(100, 500);

    @Override
    public List<String> createViews(SmallCluster cluster) throws SQLException {
        cluster.nodes()
                .execute(
                        "CREATE TABLE documents (id int PRIMARY KEY, body text)",
                        "CREATE TABLE links (k int, id int, document_id int, PRIMARY KEY (k, id))",
                        "CREATE MATERIALIZED VIEW document_page AS SELECT id, body FROM documents",
                        "CREATE MATERIALIZED VIEW link_page AS SELECT k, links.id, body FROM links JOIN documents d ON d.id = document_id",
                        "INSERT INTO links SELECT 1, i, 1 FROM generate_series(1, " + LINK_COUNT + ") i");
        cluster.nodes()
                .execute(LongStream.range(0, DOCUMENT_COUNT)
                        .mapToObj(id ->
                                "INSERT INTO documents VALUES (%d, rpad('%d', %d, 'x'))".formatted(id, id, ROW_BYTES))
                        .toArray(String[]::new));
        return List.of("document_page", "link_page");
    }

    @Override
    public void checkViews(SmallCluster cluster) throws SQLException {
        assertThat(cluster.query(0, "SELECT count(*), sum(length(body)) FROM document_page"))
                .isEqualTo(DOCUMENT_COUNT + "," + DOCUMENT_COUNT * ROW_BYTES);
        assertThat(cluster.query(1, "SELECT count(*), sum(length(body)) FROM link_page"))
                .isEqualTo(LINK_COUNT + "," + LINK_COUNT * ROW_BYTES);
        assertThat(cluster.query(2, "SELECT body FROM document_page WHERE id = 7"))
                .isEqualTo("7" + "x".repeat(ROW_BYTES - 1));
    }
}
