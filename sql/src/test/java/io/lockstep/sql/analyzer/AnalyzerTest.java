package io.lockstep.sql.analyzer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.PlanPrinter;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.TableAccess;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers what a comparison with PostgreSQL cannot: refusals, limits and the form of plans. */
final class AnalyzerTest {
    private final TestSchema schema = new TestSchema("""
            CREATE TABLE p (id bigserial PRIMARY KEY, name varchar(9));
            CREATE TABLE o (cid int, id int, pid bigint REFERENCES p, at timestamptz, PRIMARY KEY (cid, id));
            CREATE MATERIALIZED VIEW v AS SELECT cid, id FROM o ORDER BY at LIMIT 3
            """);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            WITH d AS (DELETE FROM o RETURNING *) SELECT * FROM d | data-modifying
            WITH r AS (SELECT random()) SELECT * FROM r a, r b | volatile
            WITH r AS (SELECT random() x) SELECT (SELECT x + id FROM r) FROM p | volatile
            SELECT DISTINCT ON (id) generate_series(1, 2) FROM p ORDER BY id | DISTINCT ON
            SELECT * INTO n FROM p | INTO
            SELECT * FROM p TABLESAMPLE system (1) | TABLESAMPLE
            CREATE MATERIALIZED VIEW l AS SELECT id FROM p, LATERAL (SELECT 1 FROM generate_series(1, 3) g WHERE g < p.id) s | LATERAL
            SELECT sum(DISTINCT id) OVER () FROM p | DISTINCT
            SELECT json_agg(id) OVER () FROM p | window function json_agg
            SELECT id FROM p GROUP BY ROLLUP (id) | ROLLUP
            SELECT id FROM p ORDER BY id FETCH FIRST 1 ROW WITH TIES | WITH TIES
            SELECT id FROM p EXCEPT ALL SELECT 1 | EXCEPT ALL
            SELECT (SELECT id FROM p WHERE id = x.id FOR UPDATE) FROM p x | FOR UPDATE
            CREATE MATERIALIZED VIEW locking AS SELECT id FROM p FOR UPDATE | FOR UPDATE
            SELECT name COLLATE "de_DE" FROM p | de_DE
            SELECT name SIMILAR TO 'a' FROM p | SIMILAR TO
            SELECT interval '1' day | DAY
            SELECT age(at) FROM o | function age
            SELECT to_char(id, '999') FROM p | function to_char
            SELECT name::inet FROM p | type inet
            SELECT (SELECT 1 FROM o RIGHT JOIN generate_series(1, id) g ON true) FROM p | lateral reference
            CREATE TABLE n (id bpchar PRIMARY KEY) | character without a length
            SELECT 1 FROM o WHERE (cid, id) IN (SELECT 1, 2) | row value
            UPDATE o SET pid = 1 RETURNING (SELECT name FROM p WHERE p.id = pid) | subquery
            UPDATE o SET pid = (SELECT pid + max(id) FROM p) | assigned column
            MERGE INTO p USING o ON true WHEN MATCHED THEN DELETE | MERGE
            EXPLAIN (BUFFERS) SELECT 1 | BUFFERS
            COPY p FROM 'file.csv' | file
            COPY p FROM STDIN (FREEZE) | FREEZE
            SELECT name::jsonb FROM p GROUP BY 1 | jsonb in GROUP BY
            SELECT name::jsonb FROM p ORDER BY 1 | jsonb in ORDER BY
            SELECT DISTINCT name::interval FROM p | interval in DISTINCT
            SELECT count(DISTINCT name::jsonb) FROM p | jsonb in a DISTINCT aggregate
            SELECT name::jsonb FROM p UNION SELECT '1' | jsonb in UNION
            CREATE TABLE n (id interval PRIMARY KEY) | interval in a primary key
            CREATE TEMP TABLE n (id int) | TEMP
            CREATE TABLE n (id int) PARTITION BY HASH (id) | PARTITION
            CREATE TABLE n (id int PRIMARY KEY DEFERRABLE) | DEFERRABLE
            CREATE TABLE n (id int PRIMARY KEY REFERENCES p ON DELETE SET NULL (id)) | column list
            CREATE TABLE n (id int PRIMARY KEY, email text CHECK (id > 0) DEFERRABLE) | DEFERRABLE
            ALTER TABLE p ALTER name TYPE char(8) | type
            """)
    void namesUnsupportedConstruct(String sql, String construct) {
        assertThatThrownBy(() -> schema.bind(sql))
                .hasMessageContaining(construct)
                .satisfies(error -> assertSqlState(error, SqlState.FEATURE_NOT_SUPPORTED));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT $1, name FROM p WHERE id = ANY ($2) LIMIT $3 | [text, bigint[], bigint]
            SELECT 1 FROM o WHERE ($1 IS NULL OR at > $1) AND (cid, id) < ($3, $2) | [timestamp with time zone, integer, integer]
            INSERT INTO p VALUES ($1, $2), ($3, $2) | [bigint, character varying, bigint]
            INSERT INTO o SELECT $1, $2 FROM p ORDER BY id | [integer, integer]
            UPDATE o SET pid = pid + $1 WHERE id IN ($2, $3) | [bigint, integer, integer]
            """)
    void infersParameterTypes(String sql, String expectedTypes) {
        assertThat(schema.bind(sql).parameterTypes()).hasToString(expectedTypes);
    }

    @Test
    void generatedShardKeyIsComputedOnce() {
        Command.Write write =
                (Command.Write) schema.bind("INSERT INTO p (name) VALUES ($1)").command();
        Expression computed = new Expression.Parameter(1, SqlType.BIGINT);
        assertThat(write.computedParameters()).hasSize(1);
        assertThat(write.plan().shardKey()).isEqualTo(computed);
        assertThat(((WritePlan.Insert) write.plan()).values()).startsWith(computed);
    }

    @Test
    void narrowerParameterStillSelectsOneShardKey() {
        Command.Write write = (Command.Write) schema.bind("DELETE FROM o WHERE $1 = cid AND id = 2", SqlType.SMALLINT)
                .command();
        assertThat(write.source()).isNull();
        WritePlan.Delete delete = (WritePlan.Delete) write.plan();
        assertThat(TableAccess.choose(schema.getCatalog().getTable(delete.tableId()), delete.filter(), List.of())
                        .path()
                        .isPointLookup())
                .isTrue();
    }

    @Test
    void keyConstantReachesBothSidesOfJoin() {
        Plan plan = schema.bindQuery("SELECT p.name FROM o, p WHERE p.id = o.cid AND o.cid = 7");
        assertThat(PlanPrinter.print(plan, _ -> List.of()))
                .containsExactly(
                        "Project: p.name",
                        "  -> INNER Join: o.cid = p.id",
                        "      -> Filter: o.cid = 7",
                        "          -> Table Scan on o",
                        "      -> Filter: p.id = 7",
                        "          -> Table Scan on p");
        assertThat(Plans.getScans(plan).getFirst().columns()).containsExactly(0);
    }

    @Test
    void fromListIsJoinedWithoutCrossProduct() {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(
                schema.bindQuery("SELECT * FROM p a, p b, p c, o WHERE a.id = o.cid AND b.id = o.pid AND c.id = o.id"),
                nodes::add);
        assertThat(nodes)
                .filteredOn(Plan.Join.class::isInstance)
                .hasSize(3)
                .allSatisfy(join -> assertThat(((Plan.Join) join).leftKeys()).hasSize(1));
    }

    @Test
    void limitedViewKeepsItsTotalOrderWhenColumnsArePruned() {
        Plan plan = Plans.inlineViews(schema.bindQuery("SELECT id FROM v"), schema.getCatalog());
        assertThat(PlanPrinter.print(plan, _ -> List.of())).anyMatch(line -> line.endsWith("Order: o.at, o.cid, o.id"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '('           | ')'                  | 20000
            'NOT '        | ''                   | 20000
            ''            | '::boolean'          | 2000
            ''            | ' UNION SELECT true' | 2000
            '(SELECT '    | ')'                  | 2000
            'nullif('     | ', false)'           | 60
            '('           | ' BETWEEN false AND true)' | 60
            """)
    void refusesExcessiveNesting(String prefix, String suffix, int depth) {
        assertThatThrownBy(() -> schema.bind("SELECT " + prefix.repeat(depth) + "true" + suffix.repeat(depth)))
                .satisfies(error -> assertSqlState(error, SqlState.STATEMENT_TOO_COMPLEX));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ALTER TABLE p DROP name | CREATE MATERIALIZED VIEW n AS SELECT name FROM p | 2BP01
            CREATE MATERIALIZED VIEW n AS SELECT id FROM v | DROP MATERIALIZED VIEW v | 2BP01
            DROP MATERIALIZED VIEW v | CREATE INDEX ON v (id) | 42P01
            ALTER TABLE p ADD a int | ALTER TABLE p ADD b int | 40001
            CREATE TABLE n (a int PRIMARY KEY, b int, FOREIGN KEY (a, b) REFERENCES o) | TRUNCATE o | 0A000
            CREATE SEQUENCE n | CREATE TABLE n (id int) | 42P07
            CREATE SEQUENCE n | CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT * FROM v | 42P17
            """)
    void catalogRefusesChangeThatConcurrentOneInvalidates(String first, String second, String expectedSqlState) {
        CatalogChange staleChange = schema.bindChange(second);
        schema.apply(schema.bindChange(first));
        assertThatThrownBy(() -> schema.apply(staleChange)).satisfies(error -> assertSqlState(error, expectedSqlState));
    }

    @Test
    void refusesViewsThatDoubleWithEachLevel() {
        schema.apply(schema.bindChange("CREATE MATERIALIZED VIEW v0 AS TABLE p"));
        assertThatThrownBy(() -> IntStream.range(0, 20)
                        .forEach(level -> schema.apply(
                                schema.bindChange("CREATE MATERIALIZED VIEW v%d AS TABLE v%d UNION ALL TABLE v%<d"
                                        .formatted(level + 1, level)))))
                .satisfies(error -> assertSqlState(error, SqlState.STATEMENT_TOO_COMPLEX));
    }

    private static void assertSqlState(Throwable error, String expected) {
        assertThat(error)
                .isInstanceOfSatisfying(
                        SqlException.class,
                        e -> assertThat(e.sqlState()).as(e.getMessage()).isEqualTo(expected));
    }
}
