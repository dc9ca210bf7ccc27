package io.lockstep.sql.analyzer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.View;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefinitionLimitsTest {
    private final TestSchema schema = new TestSchema("CREATE TABLE t (k int PRIMARY KEY, s text)");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE MATERIALIZED VIEW v AS VALUES %s                          | (#)                | ,  | 19000  | 21000
            CREATE MATERIALIZED VIEW v AS SELECT k FROM t WHERE k IN (%s)    | #                  | ,  | 30000  | 300000
            CREATE MATERIALIZED VIEW v AS SELECT CASE %s END FROM t          | WHEN k = # THEN k  | " " | 10000 | 30000
            CREATE MATERIALIZED VIEW v AS SELECT k /* %s */ FROM t           | comment            | ,  | 100000 | 300000
            ALTER TABLE t ADD CHECK (%s)                                     | k <> #             | " AND " | 10000 | 40000
            CREATE TABLE u (k int PRIMARY KEY, s text DEFAULT '%s')          | default            | ,  | 100000 | 300000
            """)
    void refusesOnlyADefinitionAboveTheLimit(
            String template, String item, String separator, int acceptedCount, int refusedCount) {
        assertRefused(template.formatted(repeatItem(item, separator, refusedCount)));
        execute(template.formatted(repeatItem(item, separator, acceptedCount)));
    }

    @Test
    void countsTheComputedValueOfAnAddedColumn() {
        assertRefused("ALTER TABLE t ADD filler text DEFAULT repeat('x', 3000000)");
    }

    @Test
    void countsAnInputOnceForEachScan() {
        execute("CREATE MATERIALIZED VIEW v AS VALUES " + repeatItem("(#)", ",", 15_000));
        assertRefused("CREATE MATERIALIZED VIEW doubled AS TABLE v UNION ALL TABLE v");
    }

    @Test
    void refusesAChangeThatMakesADerivedViewTooLarge() {
        execute("CREATE MATERIALIZED VIEW v AS SELECT k FROM t");
        execute("CREATE MATERIALIZED VIEW repeated AS " + repeatItem("TABLE v", " UNION ALL ", 10));
        assertRefused("CREATE OR REPLACE MATERIALIZED VIEW v (k) AS VALUES " + repeatItem("(#)", ",", 5000));
        assertRefused("ALTER TABLE t ADD CHECK (" + repeatItem("k <> #", " AND ", 5000) + ")");
    }

    @Test
    void storedViewAboveTheLimitDoesNotRestrictItsTable() {
        View view = ((CatalogChange.CreateView) schema.bindChange("CREATE MATERIALIZED VIEW v AS TABLE t")).view();
        String sql = view.sql() + " ".repeat(3 << 20);
        schema.apply(new CatalogChange.CreateView(
                new View(CatalogObject.UNASSIGNED_ID, "v", view.columns(), view.plan(), sql, false)));
        execute("ALTER TABLE t ADD added int DEFAULT 1");
        execute("CREATE INDEX ON v (s)");
        execute("DROP MATERIALIZED VIEW v");
        assertThat(List.copyOf(schema.getCatalog().views())).isEmpty();
    }

    private void execute(String sql) {
        schema.apply(schema.bindChange(sql));
    }

    private void assertRefused(String sql) {
        assertThatThrownBy(() -> schema.bindChange(sql))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        failure -> assertThat(failure.error().sqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED))
                .hasMessageContaining("the definition of");
    }

    /** Joins {@code count} copies of {@code item}, with the index of each in place of {@code #}. */
    private static String repeatItem(String item, String separator, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> item.replace("#", Integer.toString(index)))
                .collect(Collectors.joining(separator));
    }
}
