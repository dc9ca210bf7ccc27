package io.lockstep.testing.differential;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Lists;
import io.lockstep.projector.compiler.DataflowCompiler;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.simulation.SeedRunner;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Plans and compiles far more random views than a cluster could build in the same time. */
class RandomPlanningTest {
    @Test
    void everyRandomViewCompiles() {
        SeedRunner.runSeeds(40, seed -> {
            Choices choices = new Choices(seed);
            Catalog catalog = Catalog.EMPTY;
            List<FromItem> tables = new ArrayList<>();
            for (String name : List.of("t0", "t1", "t2")) {
                RandomTable table = new RandomTable(choices, name, TextWidth.NARROW);
                catalog = catalog.apply(
                        requireNonNull(((Command.Ddl) analyze(catalog, table.drawDefinition())).change()));
                tables.add(table.toFromItem());
            }
            Catalog schema = catalog;
            for (int i = 0; i < 50; i++) {
                String sql = new RandomQueries(choices, tables).drawQuery().sql();
                assertThatCode(() -> compileRandomIndex(schema, sql, choices))
                        .as("%s", sql)
                        .doesNotThrowAnyException();
            }
        });
    }

    private static void compileRandomIndex(Catalog catalog, String sql, Choices choices) {
        Plan plan = Plans.inlineViews(((Command.Query) analyze(catalog, sql)).plan(), catalog);
        List<SortKey> keys = Lists.transform(
                choices.drawSubset(Plans.getOrdinals(plan.types().size()), 3), SortKey::ascending);
        int viewPartitionCount = choices.drawInt(1, 3);
        var definition = new DataflowDefinition(
                1,
                1,
                "v",
                1,
                plan,
                keys,
                false,
                Cut.createEmpty(0, 0, 0, 4),
                choices.drawInt(1, 3),
                viewPartitionCount,
                DataflowDefinition.COMPILER_VERSION,
                /* fanOutBudgetRows= */ 8,
                /* restoreTarget= */ null,
                IndexLayout.choose(plan, keys, /* isFlat= */ false, viewPartitionCount, /* minLargeRowCount= */ 2));
        assertThat(DataflowCompiler.compile(definition).getLast().index()).isEqualTo(StreamId.VIEW_STAGE);
    }

    private static Command analyze(Catalog catalog, String sql) {
        return new Analyzer(catalog, Map.of(), EvaluationContext.EMPTY)
                .analyze(SqlParser.parse(sql), List.of())
                .command();
    }
}
