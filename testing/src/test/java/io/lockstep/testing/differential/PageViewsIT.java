package io.lockstep.testing.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import io.lockstep.testing.process.TestCluster;
import io.lockstep.testing.process.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares the constructs that pages use, as views and as queries, with PostgreSQL under random changes. */
class PageViewsIT {
    private static final int STEP_COUNT = Integer.getInteger("pages.steps", 25);

    /** SQL leaves ties open, so each order is total or ties only rows that the query cannot tell apart. */
    private static final ImmutableList<String> QUERIES = ImmutableList.copyOf(
            Splitter.on(';').trimResults().omitEmptyStrings().split("""
            SELECT * FROM (SELECT pid, votes, row_number() OVER (PARTITION BY pid ORDER BY votes DESC) n FROM r) t WHERE n <= 3;
            SELECT * FROM (SELECT pid, id, rank() OVER (PARTITION BY pid ORDER BY votes) n FROM r) t WHERE n < 5 AND n > 1;
            SELECT * FROM (SELECT votes, body, dense_rank() OVER (ORDER BY votes DESC NULLS LAST, body) n FROM r) t WHERE 4 >= n;
            SELECT * FROM (SELECT pid, id, rank() OVER (PARTITION BY pid, body) n FROM r) t WHERE n = 1 AND pid > 1;
            SELECT * FROM (SELECT p.price, p.id, sum(votes) s, rank() OVER (PARTITION BY price ORDER BY sum(votes) DESC) n
                FROM r JOIN p ON p.id = r.pid GROUP BY 1, 2) t WHERE n <= 2;
            SELECT DISTINCT ON (pid, body) pid, body, votes FROM r ORDER BY pid, body, id DESC;
            SELECT p.id, t.body FROM p LEFT JOIN (SELECT DISTINCT ON (pid) pid, body FROM r ORDER BY pid, id) t ON t.pid = p.id;
            SELECT p.id, p.price, t.* FROM p
                LEFT JOIN LATERAL (SELECT body, votes * p.price AS x, 1 AS y FROM r WHERE r.pid = p.id ORDER BY votes DESC, id LIMIT 3) t ON true;
            SELECT p.id, t.rid FROM p, LATERAL (SELECT id AS rid FROM r WHERE pid = p.id AND votes > 0 ORDER BY id LIMIT 2 OFFSET 1) t;
            SELECT p.id, t.* FROM p LEFT JOIN LATERAL (SELECT count(*) c, max(votes) m FROM r WHERE pid = p.id) t ON c < 4;
            SELECT p.id, t.* FROM p JOIN LATERAL (SELECT body, count(*) c FROM r WHERE pid = p.id GROUP BY 1) t ON c > 1;
            SELECT p.id, t.* FROM p LEFT JOIN LATERAL unnest(tags) WITH ORDINALITY t (tag, n) ON true;
            SELECT p.id, r.id AS rid FROM p JOIN r ON r.pid = p.id AND r.votes < (SELECT count(*) FROM r q WHERE q.pid = p.id AND q.body = r.body);
            SELECT p.id, r.id AS rid FROM p LEFT JOIN r ON r.pid = p.id AND EXISTS (SELECT FROM p q WHERE q.price = r.votes)
                AND r.votes >= (SELECT avg(votes) FROM r q WHERE q.pid = p.id);
            SELECT p.id, r.id AS rid FROM p FULL JOIN r ON r.pid = p.id AND r.votes = (SELECT max(votes) FROM r);
            SELECT p.id, t.x FROM p CROSS JOIN LATERAL (SELECT p.price + 1 AS x) t;
            SELECT id, (SELECT avg(votes) FROM r WHERE pid = p.id), (SELECT count(*) + p.price FROM r WHERE pid = p.id AND votes > 1) c FROM p;
            SELECT id, (SELECT price FROM p WHERE p.id = r.pid), (SELECT max(price) FROM p) m FROM r;
            SELECT id, (SELECT body FROM r WHERE pid = p.id ORDER BY id DESC LIMIT 1), (SELECT id FROM r ORDER BY id LIMIT 1) f FROM p;
            SELECT id FROM p WHERE price > (SELECT count(*) FROM r WHERE pid = p.id) OR EXISTS (SELECT FROM r WHERE votes = p.price AND pid = p.id);
            SELECT id, EXISTS (SELECT FROM p WHERE p.id = r.pid AND price > 1) a, NOT EXISTS (SELECT FROM p WHERE price = 3) b FROM r;
            SELECT pid, sum((SELECT price FROM p WHERE p.id = r.pid)) FROM r GROUP BY pid;
            SELECT id, (SELECT (SELECT count(*) FROM r r2 WHERE r2.votes = p.price) FROM p WHERE p.id = r.pid) c FROM r;
            SELECT tag, price, id FROM p, unnest(tags) AS tag;
            SELECT word, n, count(*) FROM r, regexp_split_to_table(body, ' ') WITH ORDINALITY AS w (word, n) GROUP BY 1, 2;
            SELECT id, generate_series(1, votes) FROM r;
            SELECT pid, string_agg(body, ', ' ORDER BY id DESC) s, array_agg(votes ORDER BY body, id) a, count(*) FROM r GROUP BY 1;
            SELECT pid, jsonb_agg(jsonb_build_object('p', price, 'b', body) ORDER BY r.id) j, jsonb_agg(votes ORDER BY r.id) v
                FROM r JOIN p ON p.id = r.pid GROUP BY 1;
            SELECT array_agg(DISTINCT votes ORDER BY votes DESC) a, array_agg(6 / votes ORDER BY id) FILTER (WHERE votes > 0) b,
                string_agg(DISTINCT body, '-') s FROM r
            """));

    private final Choices choices = new Choices(Long.getLong("differential.firstSeed", 1));

    @Test
    void viewsAndQueriesEqualPostgres() throws Exception {
        try (TestCluster cluster =
                        TestCluster.start("--shards", "6", "--projector-partitions", "2", "--view-partitions", "2");
                TestPostgres postgres = TestPostgres.start();
                DatabasePair databases = new DatabasePair(cluster, postgres, 0)) {
            databases.execute("CREATE TABLE p (k int, id bigint PRIMARY KEY, price bigint, tags text[])");
            databases.execute("CREATE TABLE r (id bigint PRIMARY KEY, pid bigint, votes int, body text)");
            changeRows(databases, 40);
            for (int i = 0; i < QUERIES.size(); i++) {
                databases.execute("CREATE MATERIALIZED VIEW v" + i + " AS " + QUERIES.get(i));
            }
            int[] rowCounts = new int[QUERIES.size()];
            for (int step = 0; step < STEP_COUNT; step++) {
                for (int i = 0; i < QUERIES.size(); i++) {
                    rowCounts[i] += databases.assertSameRows("SELECT * FROM v" + i);
                    // Lower case keeps the ORDER BY of a subquery from making the comparison ordered.
                    databases.assertSameRows(Ascii.toLowerCase(QUERIES.get(i)));
                }
                changeRows(databases, choices.drawInt(1, 8));
            }
            assertThat(rowCounts).doesNotContain(0);
            for (int i = 0; i < QUERIES.size(); i++) {
                try (Connection connection = cluster.connect(0)) {
                    assertThat(DatabasePair.queryRows(
                                    connection, "SELECT lockstep.verify('v" + i + "') ->> 'mismatch_count'"))
                            .as("%s", QUERIES.get(i))
                            .containsExactly("(0)");
                }
            }
            for (String refused : List.of(
                    "SELECT id, rank() OVER (ORDER BY votes) FROM r",
                    "SELECT * FROM (SELECT id, rank() OVER (ORDER BY votes) n FROM r) t WHERE n <= 1001",
                    "SELECT id, (SELECT body FROM r WHERE pid = p.id) FROM p",
                    "SELECT id, (SELECT count(*) FROM r WHERE pid < p.id) FROM p",
                    "SELECT array_agg(id) FROM (SELECT id FROM r ORDER BY votes) t")) {
                assertThatThrownBy(() -> databases.executeOnLockstep("CREATE MATERIALIZED VIEW refused AS " + refused))
                        .as("%s", refused)
                        .isInstanceOfSatisfying(
                                SQLException.class,
                                e -> assertThat(e.getSQLState()).isEqualTo("0A000"));
            }
        }
    }

    private void changeRows(DatabasePair databases, int changeCount) throws SQLException {
        for (int i = 0; i < changeCount; i++) {
            int kind = choices.drawInt(0, 9);
            if (kind < 3) {
                int id = choices.drawInt(0, 5);
                databases.execute(
                        kind == 0
                                ? "DELETE FROM p WHERE id = " + id
                                : """
                        INSERT INTO p VALUES (0, %d, %s, %s) ON CONFLICT (id) DO UPDATE SET price = excluded.price, tags = excluded.tags
                        """.formatted(
                                        id, drawNumber(), drawOneOf("NULL", "'{}'", "'{a}'", "'{a,NULL,b,a}'")));
            } else {
                int id = choices.drawInt(0, 40);
                databases.execute(
                        kind < 5
                                ? "DELETE FROM r WHERE id = " + id
                                : """
                        INSERT INTO r VALUES (%d, %s, %s, %s)
                        ON CONFLICT (id) DO UPDATE SET pid = excluded.pid, votes = excluded.votes, body = excluded.body
                        """.formatted(
                                        id, drawNumber(), drawNumber(), drawOneOf("NULL", "'a'", "'b'", "'c a'")));
            }
        }
    }

    private String drawNumber() {
        return drawOneOf("NULL", "0", "1", "2", "2", "3");
    }

    private String drawOneOf(String... literals) {
        return literals[choices.drawInt(0, literals.length - 1)];
    }
}
