package io.lockstep.testing.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.analyzer.CatalogRebinder;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.BoundStatement;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An upgrade binds each view again, in the time zone of the session that created it. */
class UpgradedTimeZoneTest {
    private static final EvaluationContext BERLIN_SESSION = new EvaluationContext() {
        @Override
        public ZoneId getTimeZone() {
            return ZoneId.of("Europe/Berlin");
        }
    };

    @Test
    void literalKeepsItsZoneBesideLiteralsWithOffsets() {
        Catalog stored = Catalog.EMPTY;
        for (String sql : List.of(
                "CREATE TABLE orders (id int PRIMARY KEY, at timestamptz)",
                "CREATE MATERIALIZED VIEW years AS SELECT id, at >= '2024-01-01' AS is_local,"
                        + " at >= '2024-01-01 00:00+00' AS is_utc, at >= '2024-01-01 00:00+01' AS is_cet FROM orders")) {
            BoundStatement bound =
                    new Analyzer(stored, Map.of(), BERLIN_SESSION).analyze(SqlParser.parse(sql), List.of());
            stored = stored.apply(((Command.Ddl) bound.command()).change());
        }
        Catalog upgraded = CatalogRebinder.rebindCatalog(stored.withFeatureVersion(0), _ -> {});
        assertThat(getOutput(stored, 1)).isEqualTo(getOutput(stored, 3));

        assertThat(getOutput(upgraded, 1)).isEqualTo(getOutput(upgraded, 3));
    }

    private static Expression getOutput(Catalog catalog, int columnIndex) {
        View view = (View) catalog.findRelation("years");
        return ((Plan.Project) view.plan()).expressions().get(columnIndex);
    }
}
