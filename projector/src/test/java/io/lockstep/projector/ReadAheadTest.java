package io.lockstep.projector;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A projector whose state exceeds its memory loads it in batches, and emits the frames of one that caches everything. */
class ReadAheadTest {
    private static final int KEY_COUNT = 5000;
    private static final List<String> QUERIES = List.of(
            "SELECT ref, count(*), sum(id) FROM a GROUP BY ref",
            "SELECT a.id, b.label, t.n FROM a JOIN b ON b.id = a.ref LEFT JOIN (SELECT ref, count(*) n FROM c GROUP BY ref) t ON t.ref = a.ref");

    /** Its error rows lie between the changes of the lookup. */
    private static final String FAILING_QUERY =
            "SELECT a.id, b.label FROM a JOIN b ON b.id = a.ref WHERE 10 / (a.id % 7) > 1";

    @Test
    void mostMissesAreReadOffTheLoop() {
        var fixture = new ProjectorFixture(1, 1 << 20);
        QUERIES.forEach(query -> fixture.createView(query, false, 1, 3));
        changeRows(fixture);

        fixture.assertViewsAreExact();
        assertThat(readCounter(fixture, "misses")).isGreaterThan(KEY_COUNT);
        assertThat(readCounter(fixture, "read.aheads")).isGreaterThan(0.9 * readCounter(fixture, "misses"));
    }

    @Test
    void framesDoNotDependOnTheCache() {
        assertThat(computeFrameHashes(256 << 10)).isEqualTo(computeFrameHashes(256 << 20));
    }

    private static List<Long> computeFrameHashes(long memoryBytes) {
        var fixture = new ProjectorFixture(1, memoryBytes);
        var views =
                List.of(fixture.createView(FAILING_QUERY, false, 1, 3), fixture.createView(FAILING_QUERY, false, 2, 3));
        changeRows(fixture);
        fixture.publishCutAndAwaitViews();
        return views.stream()
                .flatMap(view -> view.partitions().stream())
                .map(ViewModel::frameHash)
                .toList();
    }

    private static void changeRows(ProjectorFixture fixture) {
        Random random = new Random(1);
        for (int cut = 0; cut < 60; cut++) {
            for (int count = 0; count < 300; count++) {
                for (String table : List.of("a", "b", "c")) {
                    String label = "cut " + cut + " ".repeat(150);
                    fixture.upsertRow(table, random.nextInt(KEY_COUNT), random.nextLong(KEY_COUNT), null, label);
                }
            }
            fixture.publishCut();
            fixture.simulation.runFor(Duration.ofMillis(200));
        }
    }

    private static double readCounter(ProjectorFixture fixture, String name) {
        return fixture.simulation
                .node(1)
                .process()
                .metrics()
                .get("lockstep.projector.cache." + name)
                .functionCounter()
                .count();
    }
}
