package io.lockstep.projector;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** A projector whose state exceeds its memory loads it in batches, and emits the frames of one that caches everything. */
class ReadAheadTest {
    private static final int KEY_COUNT = 5000;
    private static final List<String> QUERIES = List.of(
            "SELECT ref, count(*), sum(id) FROM a GROUP BY ref",
            "SELECT a.id, b.label, t.n FROM a JOIN b ON b.id = a.ref LEFT JOIN (SELECT ref, count(*) n FROM c GROUP BY ref) t ON t.ref = a.ref");

    private static final List<String> MULTISET_QUERIES = List.of(
            "SELECT a.id, a.label, b.label FROM a JOIN b ON b.id = a.ref",
            "SELECT a.id, b.label, c.label FROM a LEFT JOIN b ON b.id = a.ref AND b.ref > a.id FULL JOIN c ON c.id = b.ref",
            "SELECT ref, min(label), max(label), count(DISTINCT label) FROM a GROUP BY ref",
            "SELECT ref % 3, max(id || label) FROM a GROUP BY 1",
            "SELECT id, label FROM a ORDER BY ref, id LIMIT 10",
            "SELECT id, label FROM (SELECT *, rank() OVER (PARTITION BY ref % 500 ORDER BY id) AS n FROM a) t WHERE n <= 2");

    /** Its error rows lie between the changes of the lookup. */
    private static final String FAILING_QUERY =
            "SELECT a.id, b.label FROM a JOIN b ON b.id = a.ref WHERE 10 / (a.id % 7) > 1";

    @Test
    void mostMissesAreReadOffTheLoop() {
        var fixture = new ProjectorFixture(1, 1 << 20);
        QUERIES.forEach(query -> fixture.createView(query, false, 1, 3));
        changeRows(fixture, 60, 300);

        fixture.assertViewsAreExact();
        assertThat(readCounter(fixture, "misses")).isGreaterThan(KEY_COUNT);
        assertThat(readCounter(fixture, "read.aheads")).isGreaterThan(0.9 * readCounter(fixture, "misses"));
    }

    @ParameterizedTest
    @FieldSource("MULTISET_QUERIES")
    void multisetsAreReadOffTheLoop(String query) {
        var fixture = new ProjectorFixture(1, 1 << 20);
        fixture.createView(query, true, 1, 1);

        // The leaves of one cut fit the cache.
        changeRows(fixture, 90, 70);

        fixture.assertViewsAreExact();
        assertThat(readCounter(fixture, "misses")).isGreaterThan(1000);
        assertThat(readCounter(fixture, "read.aheads")).isGreaterThan(0.85 * readCounter(fixture, "misses"));
    }

    @Test
    void largeFanOutIsReadOffTheLoop() {
        var fixture = new ProjectorFixture(1, 4 << 20);
        IntStream.range(0, 100_000).forEach(id -> fixture.upsertRow("a", id, 1L, null, "order " + " ".repeat(80)));
        fixture.upsertRow("b", 1, null, null, "old");
        fixture.createView("SELECT a.id, a.label, b.label FROM a JOIN b ON b.id = a.ref", true, 1, 1);
        fixture.publishCutAndAwaitViews();
        fixture.simulation.runFor(Duration.ofSeconds(10));
        double initialMissCount = readCounter(fixture, "misses");
        double initialReadAheadCount = readCounter(fixture, "read.aheads");

        fixture.upsertRow("b", 1, null, null, "new");

        fixture.assertViewsAreExact();
        fixture.simulation.runFor(Duration.ofSeconds(10));
        double missCount = readCounter(fixture, "misses") - initialMissCount;
        assertThat(missCount).isGreaterThan(1000);
        assertThat(readCounter(fixture, "read.aheads") - initialReadAheadCount).isGreaterThan(0.9 * missCount);
    }

    @Test
    void framesDoNotDependOnTheCache() {
        assertThat(computeFrameHashes(256 << 10)).isEqualTo(computeFrameHashes(256 << 20));
    }

    @Test
    void framesOfMultisetsDoNotDependOnTheCache() {
        assertThat(computeMultisetFrameHashes(1 << 20)).isEqualTo(computeMultisetFrameHashes(256 << 20));
    }

    private static List<Long> computeFrameHashes(long memoryBytes) {
        var fixture = new ProjectorFixture(1, memoryBytes);
        var views =
                List.of(fixture.createView(FAILING_QUERY, false, 1, 3), fixture.createView(FAILING_QUERY, false, 2, 3));
        changeRows(fixture, 60, 300);
        return listFrameHashes(fixture, views);
    }

    private static List<Long> computeMultisetFrameHashes(long memoryBytes) {
        var fixture = new ProjectorFixture(1, memoryBytes);
        fixture.fanOutBudgetRows = 1 << 20;
        var views = Stream.concat(MULTISET_QUERIES.stream(), Stream.of(FAILING_QUERY))
                .map(query -> fixture.createView(query, true, 1, 1))
                .toList();
        changeRows(fixture, 20, 100);
        return listFrameHashes(fixture, views);
    }

    private static List<Long> listFrameHashes(ProjectorFixture fixture, List<ProjectorFixture.MaintainedView> views) {
        fixture.publishCutAndAwaitViews();
        return views.stream()
                .flatMap(view -> view.partitions().stream())
                .map(ViewModel::frameHash)
                .toList();
    }

    private static void changeRows(ProjectorFixture fixture, int cutCount, int rowsPerCut) {
        Random random = new Random(1);
        for (int cut = 0; cut < cutCount; cut++) {
            for (int count = 0; count < rowsPerCut; count++) {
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
