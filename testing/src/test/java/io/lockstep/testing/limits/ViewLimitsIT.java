package io.lockstep.testing.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Takes several scenarios through one life cycle. {@code -Dlimits.scenario=LargeKey} selects those with that prefix. */
class ViewLimitsIT {
    @Test
    void viewsStayExactAndNodesStayUp() throws Exception {
        List<ViewScenario> scenarios = Stream.of(
                        new WideRowsScenario(),
                        new WidestRowsScenario(),
                        new LargeKeyScenario(),
                        new LongKeysScenario(),
                        new ManyAuditsScenario(),
                        new OpenSnapshotScenario())
                .filter(scenario ->
                        scenario.getClass().getSimpleName().startsWith(System.getProperty("limits.scenario", "")))
                .toList();
        assertThat(scenarios).isNotEmpty();
        try (SmallCluster cluster = SmallCluster.start()) {
            List<String> views = new ArrayList<>();
            for (ViewScenario scenario : scenarios) {
                views.addAll(scenario.createViews(cluster));
                cluster.finishPhase(scenario.getClass().getSimpleName());
            }
            cluster.runLifecycle(
                    () -> {
                        for (ViewScenario scenario : scenarios) {
                            scenario.checkViews(cluster);
                        }
                    },
                    views.toArray(String[]::new));
        }
    }
}
