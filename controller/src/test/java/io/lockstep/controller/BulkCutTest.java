package io.lockstep.controller;

import static io.lockstep.runtime.PacingPolicy.MIN_BULK_ENTRY_BYTES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.plan.Plans;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BulkCutTest {
    private final ControllerCluster cluster = new ControllerCluster(1, 3);

    @BeforeEach
    void createView() {
        cluster.awaitStable();
        cluster.createView("copy", Plans.scanTable(cluster.createTable("items")));
    }

    @Test
    void bulkWritesShareCutsOnlyWhileAViewLags() {
        assertThat(countCutsOfBulkSecond()).isGreaterThan(50);

        delayViews();
        assertThat(countCutsOfBulkSecond()).isBetween(3L, 5L);

        cluster.maxAppliedCut = Long.MAX_VALUE;
        countCutsOfBulkSecond();
        assertThat(countCutsOfBulkSecond()).isGreaterThan(50);
    }

    @Test
    void smallEntryBetweenBulkEntriesDoesNotWait() {
        delayViews();
        cluster.awaitCovered(0, writeBulkEntry());
        long startNanos = cluster.simulation.nowNanos();

        writeBulkEntry();
        long index = cluster.write(0);
        writeBulkEntry();
        cluster.awaitCovered(0, index);

        assertThat(cluster.simulation.nowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(50));
    }

    private void delayViews() {
        cluster.maxAppliedCut = cluster.getLatestCut().number();
        countCutsOfBulkSecond();
        countCutsOfBulkSecond();
    }

    private long countCutsOfBulkSecond() {
        long firstNumber = cluster.getLatestCut().number();
        for (int count = 0; count < 100; count++) {
            writeBulkEntry();
            cluster.simulation.runFor(Duration.ofMillis(10));
        }
        return cluster.getLatestCut().number() - firstNumber;
    }

    private long writeBulkEntry() {
        int leaderId = cluster.getMetadata().shards().getFirst().leaderId();
        return cluster.getMember(leaderId).shards().tryWrite(0, MIN_BULK_ENTRY_BYTES);
    }
}
