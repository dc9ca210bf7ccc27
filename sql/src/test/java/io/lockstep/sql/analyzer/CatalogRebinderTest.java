package io.lockstep.sql.analyzer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.runtime.codec.Codec;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CheckConstraint;
import io.lockstep.sql.catalog.ExpressionSource;
import io.lockstep.sql.catalog.InvalidDefinition;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.parser.SqlText;
import io.lockstep.sql.plan.BoundStatement;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.PlanPrinter;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.SqlType;
import java.time.ZoneId;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogRebinderTest {
    private final TestSchema schema = new TestSchema("""
            CREATE SEQUENCE numbers;
            CREATE TABLE t (id int PRIMARY KEY, a char(5), b text, n bigint DEFAULT nextval('numbers'), at timestamptz,
                            CONSTRAINT ordered CHECK (concat(t.a, '|') < b))
            """);

    @Test
    void renamedAndAddedObjectsDoNotChangeWhatADefinitionMeans() {
        execute("""
                CREATE MATERIALIZED VIEW v (key) AS SELECT * FROM t;
                CREATE MATERIALIZED VIEW narrow AS SELECT a FROM t;
                CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM (SELECT DISTINCT * FROM narrow) d;
                CREATE MATERIALIZED VIEW joined AS SELECT narrow.* FROM narrow JOIN (SELECT a, n FROM v) p USING (a);
                CREATE OR REPLACE MATERIALIZED VIEW narrow AS SELECT a, b FROM t;
                CREATE MATERIALIZED VIEW pruned AS SELECT b FROM (SELECT key, b, n FROM v) p;
                ALTER MATERIALIZED VIEW narrow RENAME TO wide;
                ALTER TABLE t RENAME COLUMN a TO swapped;
                ALTER TABLE t RENAME COLUMN b TO a;
                ALTER TABLE t RENAME COLUMN swapped TO b;
                ALTER TABLE t ADD COLUMN added int DEFAULT 1 + 1 NOT NULL;
                ALTER TABLE t RENAME TO renamed;
                ALTER SEQUENCE numbers RENAME TO counter;
                CREATE SEQUENCE numbers;
                CREATE TABLE t (other int CONSTRAINT other_key PRIMARY KEY)
                """);

        assertThat(rebind(schema.getCatalog()).toEncodedForm())
                .isEqualTo(schema.getCatalog().toEncodedForm());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "at BETWEEN '2026-01-01 10:00' AND '2026-07-01 10:00'",
                "at IN ('2026-01-01 10:00', '2026-01-01 10:00+00')"
            })
    void literalsKeepTheTimeZoneOfTheirSession(String condition) {
        EvaluationContext session = new EvaluationContext() {
            @Override
            public ZoneId getTimeZone() {
                return ZoneId.of("America/New_York");
            }
        };
        BoundStatement bound = new Analyzer(schema.getCatalog(), Map.of(), session)
                .analyze(
                        SqlParser.parse("CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE " + condition),
                        List.of());
        schema.apply(((Command.Ddl) bound.command()).change());

        assertThat(rebind(schema.getCatalog()).findRelation("v")).isEqualTo(getView("v"));
    }

    @Test
    void outdatedPlanIsReplacedAndItsNewTypesReachDependentViews() {
        execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM t; CREATE MATERIALIZED VIEW w AS SELECT * FROM v");

        Catalog rebound = rebind(replaceViewText("SELECT id::bigint FROM t"));

        assertThat(rebound.views()).hasSize(2).allSatisfy(view -> {
            assertThat(view.columns()).containsExactly(ResultColumn.of("id", SqlType.BIGINT));
            assertThat(view.plan().types()).containsExactly(SqlType.BIGINT);
        });
    }

    @Test
    void viewThatNoLongerBindsIsInvalidWithItsDependentsUntilItIsReplaced() {
        execute("CREATE MATERIALIZED VIEW v AS SELECT id FROM t; CREATE MATERIALIZED VIEW w AS SELECT * FROM v");
        schema.apply(new CatalogChange.Restore(rebind(replaceViewText("SELECT removed(id) FROM t"))));

        assertThat(InvalidDefinition.listAll(schema.getCatalog()))
                .extracting(InvalidDefinition::name)
                .containsExactly("v", "w");
        assertThatThrownBy(() -> schema.bind("SELECT * FROM w"))
                .hasMessageContainingAll("\"w\" is invalid", "function removed(integer) does not exist");

        execute("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id FROM t; DROP MATERIALIZED VIEW w");
        assertThat(InvalidDefinition.listAll(schema.getCatalog())).isEmpty();
    }

    @Test
    void checksAndDefaultsAreBoundFromTheirText() {
        Table table = schema.getCatalog().findTable("t");
        TableDraft outdated = new TableDraft(table);
        outdated.checks.replaceAll(check -> new CheckConstraint(check.name(), Expressions.TRUE, check.source()));
        outdated.updateColumn(
                3, column -> column.withDefaultSource(new ExpressionSource("removed()", "t", Map.of(), Map.of())));

        Catalog rebound = rebind(schema.getCatalog().withDefinitions(List.of(outdated.toTable())));

        assertThat(rebound.getTable(table.id()).checks()).isEqualTo(table.checks());
        assertThat(InvalidDefinition.listAll(rebound))
                .extracting(InvalidDefinition::name)
                .containsExactly("n");
        Evaluator invalidDefault = ExpressionCompiler.compile(
                rebound.getTable(table.id()).columns().get(3).defaultValue());
        assertThatThrownBy(() -> invalidDefault.evaluate(new Object[0], EvaluationContext.EMPTY))
                .hasMessageContainingAll("default of column \"n\"", "function removed() does not exist");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH q (id, n, other_id, text) AS (SELECT * FROM narrow JOIN (SELECT id, b FROM t) o ON o.id = narrow.id)"
                        + " SELECT id, text FROM q",
                "SELECT id FROM (SELECT *, n * 2, -n FROM narrow ORDER BY 4 LIMIT 1) q",
                "SELECT fourth FROM (SELECT * FROM narrow, t) q (first, second, third, fourth)"
            })
    void appendedColumnDoesNotShiftPositions(String query) {
        execute("CREATE MATERIALIZED VIEW narrow AS SELECT id, n FROM t; CREATE MATERIALIZED VIEW v AS " + query
                + "; CREATE OR REPLACE MATERIALIZED VIEW narrow AS SELECT id, n, at FROM t");

        assertThat(rebind(schema.getCatalog()).findRelation("v")).isEqualTo(getView("v"));
    }

    @Test
    void positionIsRecoveredFromAPlanOfAnotherBinderOrRefused() {
        String query = "SELECT %s AS result FROM (SELECT *, n * 2, -n FROM narrow) q (a, b, c, d)";
        execute("CREATE MATERIALIZED VIEW narrow AS SELECT id, n FROM t; CREATE MATERIALIZED VIEW v AS "
                + query.formatted("d")
                + "; CREATE OR REPLACE MATERIALIZED VIEW narrow AS SELECT id, n, at FROM t");

        View recovered =
                (View) rebind(replaceViewText(query.formatted("d::text"))).findRelation("v");
        View ambiguous =
                (View) rebind(replaceViewText(query.formatted("abs(d)"))).findRelation("v");

        assertThat(PlanPrinter.print(recovered.plan(), _ -> List.of()).toString())
                .contains("-")
                .doesNotContain("*");
        assertThat(recovered.bindingError()).isNull();
        assertThat(ambiguous.bindingError()).contains("how many columns");
    }

    @Test
    void unusedWithQueryMayNameARemovedTable() {
        execute("""
                CREATE TABLE removed (id int PRIMARY KEY);
                CREATE MATERIALIZED VIEW v AS WITH a AS (TABLE removed), b AS (TABLE a) SELECT id FROM t;
                DROP TABLE removed
                """);

        assertThat(rebind(schema.getCatalog()).findRelation("v")).isEqualTo(getView("v"));
    }

    @Test
    void checkOfAWidenedColumnKeepsItsCasts() {
        execute("""
                CREATE TABLE codes (fixed char(5) PRIMARY KEY, code varchar(5), n int, CHECK (code <> fixed AND n * 2 > 0));
                ALTER TABLE codes ALTER code TYPE text, ALTER n TYPE bigint
                """);

        assertThat(rebind(schema.getCatalog()).findTable("codes"))
                .isEqualTo(schema.getCatalog().findTable("codes"));
    }

    @Test
    void shownQueryHasTheCurrentRelationNames() {
        execute("""
                CREATE MATERIALIZED VIEW v AS WITH t AS (TABLE t) SELECT t.id FROM t JOIN public.t u USING (id);
                CREATE MATERIALIZED VIEW w AS SELECT v.id AS t FROM v, ONLY t;
                ALTER TABLE t RENAME TO "New";
                ALTER MATERIALIZED VIEW v RENAME TO t
                """);

        assertThat(ViewText.formatQuery(Namespace.create(schema.getCatalog(), null), getView("t")))
                .isEqualTo("WITH t AS (TABLE public.\"New\") SELECT t.id FROM t JOIN public.\"New\" u USING (id)");
        assertThat(ViewText.formatQuery(Namespace.create(schema.getCatalog(), null), getView("w")))
                .isEqualTo("SELECT v.id AS t FROM public.t AS v, ONLY public.\"New\" AS t");
    }

    @ParameterizedTest
    @CsvFileSource(resources = "/version-1-checks.csv", delimiter = ';')
    void upgradeCorrectsACheckWithoutText(String condition, String encodedCatalog) {
        Catalog released = decodeCatalog(encodedCatalog);
        TableDraft draft = new TableDraft((Table) released.findRelation("checked"));
        draft.checks.replaceAll(check -> new CheckConstraint(check.name(), check.condition(), null));

        Table upgraded = (Table)
                rebind(released.withDefinitions(List.of(draft.toTable()))).findRelation("checked");

        Evaluator check =
                ExpressionCompiler.compile(upgraded.checks().getFirst().condition());
        assertThat(check.evaluate(new Object[] {"N1 9GU", 2_000_000_000L}, EvaluationContext.EMPTY))
                .as(condition)
                .isEqualTo(true);
    }

    private static Catalog decodeCatalog(String encoded) {
        return Codec.of(Catalog.class).decode(Base64.getDecoder().decode(encoded));
    }

    private void execute(String script) {
        SqlText.split(script).forEach(sql -> schema.apply(schema.bindChange(sql)));
    }

    private View getView(String name) {
        return (View) schema.getCatalog().findRelation(name);
    }

    /** Makes the plan of the view v disagree with its text, as a change of the semantics would. */
    private Catalog replaceViewText(String sql) {
        View view = getView("v");
        return schema.getCatalog()
                .withDefinitions(List.of(new View(view.id(), "v", view.columns(), view.plan(), sql, false)));
    }

    private static Catalog rebind(Catalog catalog) {
        return CatalogRebinder.rebindCatalog(catalog.withFeatureVersion(0), _ -> {});
    }

    @ParameterizedTest
    @CsvFileSource(resources = "/version-1-functions.csv", delimiter = ';')
    void upgradeBindsCorrectedFunctions(String condition, String encodedCatalog) {
        Catalog released = decodeCatalog(encodedCatalog);

        Catalog upgraded = CatalogRebinder.rebindCatalog(released, _ -> {});

        assertThat(upgraded.listChangedIds(released))
                .as(condition)
                .map(id -> upgraded.findRelation(id).name())
                .containsExactlyInAnyOrder("v", "checked");
    }
}
