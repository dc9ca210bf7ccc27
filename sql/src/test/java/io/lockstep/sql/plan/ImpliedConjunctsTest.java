package io.lockstep.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.analyzer.TestSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ImpliedConjunctsTest {
    private final TestSchema schema = new TestSchema("CREATE TABLE a (k int, x int); CREATE TABLE b (k int, y int)");

    @Test
    void equalityInEveryBranchBecomesAJoinKey() {
        assertThat(explainJoin("(a.k = b.k AND x = 1 AND y = 2) OR (b.k = a.k AND x = 3)"))
                .anyMatch(line -> line.contains("Join: a.k = b.k AND ("))
                .anyMatch(line -> line.endsWith("Filter: a.x = 1 OR a.x = 3"))
                .noneMatch(line -> line.contains("Filter: b."));
    }

    @Test
    void conjunctThatCanFailStaysInItsBranch() {
        assertThat(explainJoin("(y = 1 AND 10 / x = 2) OR (x > y AND 10 / x = 2)"))
                .noneMatch(line -> line.contains("Filter"));
    }

    private List<String> explainJoin(String condition) {
        return PlanPrinter.print(schema.bindQuery("SELECT * FROM a, b WHERE " + condition), _ -> List.of());
    }
}
