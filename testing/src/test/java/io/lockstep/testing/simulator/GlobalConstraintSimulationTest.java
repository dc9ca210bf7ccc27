package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unique indexes and foreign keys across shard key values, in fixed sequences of statements. The results are PostgreSQL's. */
class GlobalConstraintSimulationTest extends ScriptedSimulationBase {
    private static final String USERS =
            "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, visits int DEFAULT 0)";
    private static final String PARENTS =
            "CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents SELECT generate_series(0, 9)";

    @Test
    void uniqueColumnFollowsItsRows() {
        ScriptedSession session = startCluster();
        session.execute(USERS, "INSERT INTO users VALUES (1, 'a'), (2, 'b'), (3, NULL), (4, NULL)");

        assertThat(session.query("INSERT INTO users VALUES (5, 'a')")).isEqualTo("ERROR 23505");
        assertThat(session.getErrorMessage()).contains("users_email_key");
        assertThat(session.query("INSERT INTO users VALUES (5, 'c'), (6, 'c')")).isEqualTo("ERROR 23505");
        assertThat(session.query("UPDATE users SET email = 'b' WHERE id = 1")).isEqualTo("ERROR 23505");
        assertThat(session.execute("UPDATE users SET email = 'c' WHERE id = 1 RETURNING id"))
                .isEqualTo("1");
        session.execute("DELETE FROM users WHERE email = 'b'", "UPDATE users SET id = 7 WHERE id = 1");
        session.execute("INSERT INTO users VALUES (5, 'a'), (6, 'b')");
        assertThat(session.query("INSERT INTO users VALUES (8, 'c')")).isEqualTo("ERROR 23505");
        assertThat(session.execute(
                        "INSERT INTO users VALUES (8, 'c') ON CONFLICT (email) DO UPDATE SET visits = 1 RETURNING id"))
                .isEqualTo("7");
        session.execute("TRUNCATE users", "INSERT INTO users VALUES (8, 'c')");
    }

    @Test
    void partialIndexOnAnExpressionIsAnArbiter() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE users (id int PRIMARY KEY, email text, is_active boolean, visits int DEFAULT 0)",
                "INSERT INTO users VALUES (1, 'A', true), (2, 'a', false)",
                "CREATE UNIQUE INDEX ON users (lower(email)) WHERE is_active");

        assertThat(session.query("UPDATE users SET is_active = true WHERE id = 2"))
                .isEqualTo("ERROR 23505");
        assertThat(session.query("INSERT INTO users VALUES (3, 'a', true) ON CONFLICT (lower(email)) DO NOTHING"))
                .isEqualTo("ERROR 42P10");
        assertThat(session.execute("""
                INSERT INTO users VALUES (3, 'a', true), (4, 'a', false), (5, 'b', true)
                ON CONFLICT (lower(email)) WHERE is_active DO UPDATE SET visits = users.visits + excluded.id RETURNING id, visits
                """)).isEqualTo("1,3;4,0;5,0");
    }

    @Test
    void upsertChecksAProposedRowThatConflicts() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE, name text NOT NULL CHECK (name <> ''))",
                "INSERT INTO users VALUES (1, 'a', 'Ann')");

        for (String action : List.of("DO NOTHING", "(email) DO UPDATE SET name = 'Bo'")) {
            assertThat(session.query("INSERT INTO users VALUES (2, 'a', NULL) ON CONFLICT " + action))
                    .isEqualTo("ERROR 23502");
            assertThat(session.query("INSERT INTO users VALUES (2, 'b', 'Cy'), (3, 'a', '') ON CONFLICT " + action))
                    .isEqualTo("ERROR 23514");
        }
        assertThat(session.execute("SELECT * FROM users")).isEqualTo("1,a,Ann");
    }

    @Test
    void upsertTreatsRepeatedValuesAsPostgresqlDoes() {
        ScriptedSession session = startCluster();
        session.execute(USERS, "INSERT INTO users VALUES (1, 'a')");

        assertThat(
                        session.execute(
                                "INSERT INTO users VALUES (1, 'b'), (2, 'b'), (3, 'b'), (4, 'a') ON CONFLICT DO NOTHING RETURNING id"))
                .isEqualTo("2");
        assertThat(session.query(
                        "INSERT INTO users VALUES (5, 'c'), (6, 'c') ON CONFLICT (email) DO UPDATE SET visits = 1"))
                .isEqualTo("ERROR 21000");
        assertThat(session.query("INSERT INTO users VALUES (1, 'c') ON CONFLICT (email) DO NOTHING"))
                .isEqualTo("ERROR 23505");
        assertThat(
                        session.execute(
                                "INSERT INTO users VALUES (5, 'a') ON CONFLICT ON CONSTRAINT users_email_key DO UPDATE SET visits = 1 WHERE false RETURNING id"))
                .isEmpty();
        assertThat(
                        session.execute(
                                "INSERT INTO users VALUES (5, 'a'), (6, 'a') ON CONFLICT (email) DO UPDATE SET email = 'z' RETURNING id, email"))
                .isEqualTo("1,z;6,a");
    }

    @Test
    void queryFindsItsRowThroughAUniqueIndex() {
        ScriptedSession session = startCluster();
        ScriptedSession reader = openSession(1);
        session.execute(
                USERS,
                "CREATE UNIQUE INDEX names ON users (upper(email)) WHERE visits > 0",
                "INSERT INTO users SELECT g, 'a' || g, g % 2 FROM generate_series(1, 100) g");
        String sql = "SELECT id FROM users WHERE email IN ('a3', 'a4', 'b') ORDER BY id";
        assertThat(session.execute("EXPLAIN " + sql)).contains("users_email_key");
        assertThat(session.execute("EXPLAIN SELECT id FROM users WHERE upper(email) = 'A3' AND visits > 0"))
                .contains("names");
        assertThat(session.execute("SELECT count(*) FROM users WHERE upper(email) = 'A3' AND visits > 0"))
                .isEqualTo("1");
        assertThat(session.execute("SELECT id FROM users WHERE upper(email) = 'A4'"))
                .isEqualTo("4");
        assertThat(reader.execute("BEGIN READ ONLY", sql)).isEqualTo("3;4");

        session.execute(
                "BEGIN",
                "UPDATE users SET email = 'c' WHERE email = 'a3'",
                "UPDATE users SET email = 'b' WHERE id = 9");
        assertThat(session.execute(sql)).isEqualTo("4;9");
        session.execute("COMMIT");
        assertThat(session.execute(sql)).isEqualTo("4;9");
        assertThat(reader.execute(sql)).isEqualTo("3;4");
    }

    @Test
    void secondClaimWaitsForTheFirstTransaction() {
        ScriptedSession first = startCluster();
        ScriptedSession second = openSession(1);
        first.execute(USERS, "BEGIN", "INSERT INTO users VALUES (1, 'a')");
        second.sendQuery("INSERT INTO users VALUES (2, 'a')");
        runForSeconds(2);
        assertThat(second.hasResponse()).isFalse();

        first.execute("ROLLBACK");
        assertThat(second.awaitResult()).isEmpty();
    }

    @Test
    void deletionsWaitForTheTransactionThatBuildsAnIndex() {
        ScriptedSession builder = startCluster();
        builder.execute(
                PARENTS,
                "CREATE TABLE lines (parent int PRIMARY KEY REFERENCES parents ON DELETE CASCADE, code int); INSERT INTO lines VALUES (1, 1), (2, 2)",
                "BEGIN",
                "CREATE UNIQUE INDEX ON lines (code)",
                "TABLE lines");
        List<ScriptedSession> others = List.of(openSession(1), openSession(2));
        others.getFirst().sendQuery("DELETE FROM lines WHERE parent = 1");
        others.getLast().sendQuery("DELETE FROM parents WHERE id = 2");
        runForSeconds(1);
        assertThat(others).noneMatch(ScriptedSession::hasResponse);

        builder.execute("COMMIT");
        assertThat(others).map(ScriptedSession::awaitResult).containsOnly("");
        builder.execute("INSERT INTO lines VALUES (3, 1), (4, 2)");
    }

    @Test
    void buildFindsDuplicatesAndIncludesUncommittedRows() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE items (id int PRIMARY KEY, code int); INSERT INTO items SELECT g, least(g, 2999) FROM generate_series(1, 3000) g");
        assertThat(session.query("CREATE UNIQUE INDEX ON items (code)")).isEqualTo("ERROR 23505");

        session.execute(
                "BEGIN", "UPDATE items SET code = -1 WHERE id = 3000", "ALTER TABLE items ADD UNIQUE (code)", "COMMIT");
        assertThat(session.query("INSERT INTO items VALUES (0, -1)")).isEqualTo("ERROR 23505");
        assertThat(
                        session.execute(
                                "INSERT INTO items SELECT -g, g FROM generate_series(1, 3000) g ON CONFLICT DO NOTHING RETURNING code"))
                .isEqualTo("3000");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ON DELETE RESTRICT    | DELETE FROM parents WHERE id = 1        | ERROR 23503
            ON DELETE CASCADE     | UPDATE parents SET id = 20 WHERE id = 1 | ERROR 23503
            ON DELETE NO ACTION   | DELETE FROM parents WHERE id > 2        | 1;2;1
            ON DELETE CASCADE     | DELETE FROM parents WHERE id = 1        | 2
            ON DELETE SET NULL    | DELETE FROM parents WHERE id < 2        | -1;2;-1
            ON DELETE SET DEFAULT | DELETE FROM parents WHERE id = 1        | 0;2;0
            ON DELETE SET DEFAULT | DELETE FROM parents WHERE id < 2        | ERROR 23503
            ON UPDATE CASCADE     | UPDATE parents SET id = 20 WHERE id = 1 | 20;2;20
            ON UPDATE SET NULL    | UPDATE parents SET id = 20 WHERE id = 2 | 1;-1;1
            ON UPDATE RESTRICT    | UPDATE parents SET id = id WHERE id = 1 | 1;2;1
            """)
    void actionAppliesToChildrenOnAllShards(String action, String sql, String expected) {
        ScriptedSession session = startCluster();
        session.execute(PARENTS, createChildren(action), "INSERT INTO children VALUES (11, 1), (12, 2), (13, 1)");

        assertThat(session.query(sql + "; SELECT coalesce(parent, -1) FROM children ORDER BY id"))
                .isEqualTo(expected);
    }

    @Test
    void localChildrenMoveWithTheirParent() {
        ScriptedSession session = startCluster();
        session.execute(
                PARENTS,
                "CREATE TABLE lines (parent int REFERENCES parents ON UPDATE CASCADE ON DELETE CASCADE, line int, code int UNIQUE, PRIMARY KEY (parent, line))",
                "CREATE TABLE notes (id int PRIMARY KEY, parent int, line int, FOREIGN KEY (parent, line) REFERENCES lines ON UPDATE CASCADE ON DELETE SET NULL)",
                "INSERT INTO lines VALUES (1, 1, 1), (1, 2, 2), (2, 1, 3); INSERT INTO notes VALUES (5, 1, 2), (6, 2, 1)",
                "UPDATE parents SET id = 20 WHERE id = 1");
        assertThat(session.execute("SELECT parent, line FROM notes ORDER BY id"))
                .isEqualTo("20,2;2,1");

        session.execute("DELETE FROM parents WHERE id = 20", "INSERT INTO lines VALUES (3, 1, 1)");
        assertThat(session.execute("SELECT id FROM notes WHERE parent IS NULL")).isEqualTo("5");
    }

    @Test
    void anyUpdateCanChangeShardKeys() {
        ScriptedSession session = startCluster();
        session.execute(PARENTS, createChildren("ON UPDATE CASCADE"), "INSERT INTO children VALUES (11, 1), (12, 2)");

        session.execute("UPDATE parents SET id = id + 100 WHERE id > 0");
        assertThat(
                        session.execute(
                                "UPDATE parents p SET id = c.id FROM children c WHERE c.parent = p.id AND c.id = 12 RETURNING p.id, c.parent"))
                .isEqualTo("12,102");
        assertThat(session.execute("SELECT * FROM children ORDER BY id")).isEqualTo("11,101;12,12");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerLeaderForgetsAParentThatWasDeletedMeanwhile(boolean missesTheEntries) {
        ScriptedSession session = startClusterWithGateway();
        session.execute(PARENTS, createChildren(""));
        runForSeconds(5);
        session.execute("INSERT INTO children SELECT g, g % 10 FROM generate_series(1, 300) g", "DELETE FROM children");
        simulation.network().partition(List.of(0), cluster.nodeIds());
        runForSeconds(5);
        session.execute("DELETE FROM parents");
        if (missesTheEntries) {
            // The other replicas drop their logs, so node 0 needs snapshots.
            session.execute("CREATE TABLE filler (id int PRIMARY KEY, payload text)");
            for (int round = 0; round < 200; round++) {
                session.execute(
                        "INSERT INTO filler SELECT g, repeat('%03d', 3000) FROM generate_series(1, 12) g ON CONFLICT (id) DO UPDATE SET payload = excluded.payload"
                                .formatted(round));
                runForSeconds(1);
            }
        }
        simulation.network().heal();
        cluster.waitUntil(
                Duration.ofMinutes(10),
                () -> session.queryInt("SELECT count(*) FROM lockstep.shards WHERE leader_node_id = 0") > 0
                        ? ""
                        : "node 0 leads no shard");

        IntStream.range(0, 10).forEach(parentId -> assertAllShardsRefuse(session, parentId));
    }

    @Test
    void movedRowsMayReferenceEachOther() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE nodes (tree int, id int, parent int, PRIMARY KEY (tree, id), FOREIGN KEY (tree, parent) REFERENCES nodes)",
                "INSERT INTO nodes VALUES (1, 1, 2), (1, 2, 1)");

        assertThat(session.execute("UPDATE nodes SET tree = 2 WHERE tree = 1 RETURNING *"))
                .isEqualTo("2,1,2;2,2,1");
    }

    @Test
    void cascadeFollowsALongChain() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE nodes (id int PRIMARY KEY, parent int REFERENCES nodes ON DELETE CASCADE)",
                "INSERT INTO nodes SELECT g, nullif(g - 1, 0) FROM generate_series(1, 300) g",
                "DELETE FROM nodes WHERE id = 3");

        assertThat(session.execute("SELECT count(*) FROM nodes")).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"INSERT INTO nodes VALUES (9, 2)", "UPDATE nodes SET parent = 2 WHERE id = 4"})
    void cascadeFindsAChildThatItsTransactionHasWritten(String write) {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE nodes (id int PRIMARY KEY, parent int REFERENCES nodes ON DELETE CASCADE)",
                "INSERT INTO nodes VALUES (1, NULL), (2, 1), (3, 2), (4, NULL)",
                "BEGIN",
                write,
                "DELETE FROM nodes WHERE id = 1",
                "COMMIT");

        assertThat(session.execute("SELECT count(parent) FROM nodes")).isEqualTo("0");
    }

    @Test
    void cascadeMovesARowWithTwoChangedParents() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE members (id int PRIMARY KEY); INSERT INTO members VALUES (1), (2), (3)",
                "CREATE TABLE follows (a int REFERENCES members ON UPDATE CASCADE, b int REFERENCES members ON UPDATE CASCADE, PRIMARY KEY (a, b))",
                "INSERT INTO follows VALUES (1, 2), (2, 1), (3, 3)",
                "BEGIN; UPDATE members SET id = id + 100");

        assertThat(session.execute("SELECT sum(a), sum(b) FROM follows")).isEqualTo("306,306");
        assertThat(session.query("INSERT INTO follows VALUES (101, 2)")).isEqualTo("ERROR 23503");
    }

    @Test
    void movedRowsOfAHierarchyAreCheckedAfterItsActions() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE nodes (id int PRIMARY KEY, parent int REFERENCES nodes ON UPDATE CASCADE)",
                "CREATE TABLE replies (post int, id int, parent int, PRIMARY KEY (post, id), FOREIGN KEY (post, parent) REFERENCES replies)",
                "INSERT INTO nodes VALUES (1, 1), (2, 1), (3, 2)",
                "INSERT INTO replies VALUES (1, 1, NULL), (1, 2, 1)",
                "UPDATE nodes SET id = id + 100",
                "UPDATE replies SET post = 2");

        assertThat(session.execute("SELECT sum(parent) FROM nodes")).isEqualTo("304");
        assertThat(session.query("UPDATE nodes SET id = 5, parent = 6 WHERE id = 103"))
                .isEqualTo("ERROR 23503");
        session.execute("BEGIN");
        assertThat(session.query("UPDATE replies SET post = 3 WHERE post = 2 AND id = 2"))
                .isEqualTo("ERROR 23503");
    }

    @Test
    void deletedParentsLeaveTheKeysThatShardsKeep() {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents SELECT generate_series(0, 9999)",
                createChildren("ON DELETE CASCADE"),
                "INSERT INTO children SELECT g, g % 10 FROM generate_series(1, 100) g",
                "DELETE FROM parents WHERE id = 1");
        assertAllShardsRefuse(session, 1);

        // So many keys take a fence on the whole table.
        session.execute("DELETE FROM parents WHERE id > 1");
        assertAllShardsRefuse(session, 2);
        assertThat(session.execute("SELECT count(*) FROM children")).isEqualTo("10");
    }

    @Test
    void deletionWaitsForAnUncommittedChild() {
        ScriptedSession writer = startCluster();
        ScriptedSession deleter = openSession(1);
        writer.execute(PARENTS, createChildren(""), "BEGIN", "INSERT INTO children VALUES (11, 1)");
        deleter.execute("DELETE FROM parents WHERE id = 2");
        deleter.sendQuery("DELETE FROM parents WHERE id = 1");
        runForSeconds(2);
        assertThat(deleter.hasResponse()).isFalse();

        writer.execute("COMMIT");
        assertThat(deleter.awaitResult()).isEqualTo("ERROR 23503");
    }

    @ParameterizedTest
    @CsvSource({"COMMIT, ERROR 23503", "ROLLBACK, ''"})
    void childWaitsForAnUncommittedDeletion(String ending, String expected) {
        ScriptedSession deleter = startCluster();
        ScriptedSession writer = openSession(1);
        deleter.execute(PARENTS, createChildren(""), "BEGIN", "DELETE FROM parents WHERE id = 1");
        writer.execute("INSERT INTO children VALUES (12, 2)");
        assertThat(writer.query("SET LOCAL lock_timeout = 900; INSERT INTO children VALUES (11, 1)"))
                .isEqualTo("ERROR 55P03");
        writer.sendQuery("INSERT INTO children VALUES (11, 1)");
        runForSeconds(2);
        assertThat(writer.hasResponse()).isFalse();

        deleter.execute(ending);
        assertThat(writer.awaitResult()).isEqualTo(expected);
    }

    @Test
    void transactionSeesItsOwnDeletion() {
        ScriptedSession session = startCluster();
        session.execute(
                PARENTS,
                createChildren("ON DELETE CASCADE"),
                "INSERT INTO children SELECT g, 1 FROM generate_series(1, 30) g");

        assertThat(session.query("DELETE FROM parents WHERE id = 1; INSERT INTO children VALUES (31, 1)"))
                .isEqualTo("ERROR 23503");
        assertThat(session.execute("""
                INSERT INTO children VALUES (31, 1); DELETE FROM parents WHERE id = 1; INSERT INTO parents VALUES (1);
                INSERT INTO children VALUES (32, 1); SELECT id FROM children
                """)).isEqualTo("32");
    }

    @Test
    void deferredKeyIsCheckedAtTheCommit() {
        ScriptedSession session = startCluster();
        session.execute(PARENTS, createChildren("DEFERRABLE INITIALLY DEFERRED"));

        session.execute(
                "BEGIN",
                "INSERT INTO children VALUES (11, 20), (12, 30)",
                "INSERT INTO parents VALUES (20)",
                "DELETE FROM children WHERE id = 12",
                "COMMIT");
        session.execute("BEGIN", "DELETE FROM parents WHERE id = 20", "INSERT INTO parents VALUES (20)", "COMMIT");
        for (String sql : List.of("INSERT INTO children VALUES (12, 30)", "DELETE FROM parents WHERE id = 20")) {
            assertThat(session.query(sql)).isEqualTo("ERROR 23503");
            session.execute("BEGIN", sql);
            assertThat(session.query("COMMIT")).isEqualTo("ERROR 23503");
            assertThat(session.execute("SELECT c.id FROM children c JOIN parents p ON p.id = c.parent"))
                    .isEqualTo("11");
        }
    }

    @Test
    void setConstraintsMovesTheCheck() {
        ScriptedSession session = startCluster();
        session.execute(PARENTS, createChildren("DEFERRABLE"), "BEGIN", "SAVEPOINT s");
        assertThat(session.query("INSERT INTO children VALUES (11, 20)")).isEqualTo("ERROR 23503");

        session.execute(
                "ROLLBACK TO s",
                "SET CONSTRAINTS children_parent_fkey DEFERRED",
                "INSERT INTO children VALUES (11, 20)",
                "SAVEPOINT s");
        assertThat(session.query("SET CONSTRAINTS ALL IMMEDIATE")).isEqualTo("ERROR 23503");
        session.execute("ROLLBACK TO s", "INSERT INTO parents VALUES (20)", "SET CONSTRAINTS ALL IMMEDIATE");
        assertThat(session.query("INSERT INTO children VALUES (12, 30)")).isEqualTo("ERROR 23503");

        // The rollback takes back the parent, and with it the check that has passed.
        session.execute("ROLLBACK TO s");
        assertThat(session.query("COMMIT")).isEqualTo("ERROR 23503");
        assertThat(session.query("SET CONSTRAINTS absent DEFERRED")).isEqualTo("ERROR 42704");
    }

    @Test
    void setConstraintsResolvesANameInOneSchema() {
        ScriptedSession session = startCluster();
        String children =
                "CREATE TABLE %s (id int PRIMARY KEY, parent int CONSTRAINT link REFERENCES parents DEFERRABLE)";
        session.execute(
                PARENTS, "CREATE SCHEMA other", children.formatted("first"), children.formatted("other.second"));
        String script = "SET CONSTRAINTS %s DEFERRED; INSERT INTO %s VALUES (1, 20); DELETE FROM %2$s";

        assertThat(session.query(script.formatted("link", "first"))).isEmpty();
        assertThat(session.query(script.formatted("link", "other.second"))).isEqualTo("ERROR 23503");
        assertThat(session.query(script.formatted("other.link", "other.second")))
                .isEmpty();
        assertThat(session.query(script.formatted("other.link", "first"))).isEqualTo("ERROR 23503");
        assertThat(session.query("SET CONSTRAINTS second_pkey IMMEDIATE")).isEqualTo("ERROR 42704");
        assertThat(session.query("SET CONSTRAINTS absent.link IMMEDIATE")).isEqualTo("ERROR 3F000");
        session.execute("SET search_path = other, public");
        assertThat(session.query(script.formatted("link", "first"))).isEqualTo("ERROR 23503");
    }

    @ParameterizedTest
    @CsvSource({"id, excluded.code", "code, excluded.code", "id, excluded.code + 0", "code, excluded.code + 0"})
    void rowOfAnUpsertMayReferenceALaterOne(String parentColumn, String newCode) {
        ScriptedSession session = startCluster();
        session.execute("CREATE TABLE nodes (id int PRIMARY KEY, code int UNIQUE, parent int REFERENCES nodes (%s))"
                .formatted(parentColumn));
        String upsert = "INSERT INTO nodes VALUES %s ON CONFLICT (code) DO UPDATE SET parent = excluded.parent, code = "
                + newCode;

        session.execute(upsert.formatted("(1, 1, 2), (2, 2, 3), (3, 3, NULL)"));
        session.execute("BEGIN", upsert.formatted("(1, 1, 4), (4, 4, 1)"), "SAVEPOINT s");
        assertThat(session.query(upsert.formatted("(5, 5, 9), (6, 6, 5)"))).isEqualTo("ERROR 23503");
        session.execute("ROLLBACK TO s");
        assertThat(session.query(upsert.formatted("(5, 5, 6), (6, 6, 5), (1, 7, 1)")))
                .isEqualTo("ERROR 23505");
        session.execute("ROLLBACK TO s");
        assertThat(session.query("INSERT INTO nodes VALUES (5, 5, 9)")).isEqualTo("ERROR 23503");
        session.execute("ROLLBACK TO s", "COMMIT");
        assertThat(session.query(upsert.formatted("(5, 5, 1), (6, 6, 9)"))).isEqualTo("ERROR 23503");

        assertThat(session.execute("SELECT id, parent FROM nodes WHERE id <> 3 ORDER BY id"))
                .isEqualTo("1,4;2,3;4,1");
    }

    @Test
    void savepointCannotResumeABlockWhoseEarlierConstraintHasFailed() {
        ScriptedSession session = startCluster();
        session.execute(PARENTS, "BEGIN", "CREATE UNIQUE INDEX ON parents ((id / 2))", "SAVEPOINT s");

        assertThat(session.query("INSERT INTO parents VALUES (20)")).isEqualTo("ERROR 23505");
        assertThat(session.query("ROLLBACK TO s")).isEqualTo("ERROR 3B001");

        session.execute("ROLLBACK", "INSERT INTO parents VALUES (-1)");
    }

    @Test
    void constraintsWorkAtEveryIsolationLevel() {
        ScriptedSession session = startCluster();
        session.execute(
                USERS, "CREATE TABLE posts (id int PRIMARY KEY, author int REFERENCES users ON DELETE CASCADE)");
        session.execute("INSERT INTO users VALUES (1, 'a'); INSERT INTO posts VALUES (5, 1)");

        session.execute(
                "BEGIN ISOLATION LEVEL SERIALIZABLE",
                "DELETE FROM users WHERE id = 1",
                "INSERT INTO users VALUES (1, 'b') ON CONFLICT (email) DO NOTHING",
                "COMMIT");
        assertThat(session.execute("SELECT email, (SELECT count(*) FROM posts) FROM users"))
                .isEqualTo("b,0");
    }

    private static String createChildren(String clause) {
        return "CREATE TABLE children (id int PRIMARY KEY, parent int DEFAULT 0 REFERENCES parents " + clause + ")";
    }

    private static void assertAllShardsRefuse(ScriptedSession session, int parentId) {
        for (int id = 1000; id < 1020; id++) {
            assertThat(session.query("INSERT INTO children VALUES (%d, %d)".formatted(id, parentId)))
                    .isEqualTo("ERROR 23503");
        }
    }
}
