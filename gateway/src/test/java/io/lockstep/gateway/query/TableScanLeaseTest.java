package io.lockstep.gateway.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.lockstep.runtime.EventLoop;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class TableScanLeaseTest {
    private final Simulation simulation = new Simulation(1);
    private final EventLoop loop = simulation.node(0).start().loop(0);

    @Test
    void idleScanKeepsItsPermitWhileOthersAreAvailable() {
        Semaphore permits = new Semaphore(32);
        RowSource scan = openScan(permits);

        simulation.runFor(Duration.ofMinutes(1));

        assertThat(fetchOutcome(scan)).isInstanceOf(RowPage.class);
        assertThat(permits.availablePermits()).isEqualTo(31);
    }

    @Test
    void idleScanYieldsTheLastPermitAndFailsInsteadOfEndingEarly() {
        Semaphore permits = new Semaphore(1);
        RowSource scan = openScan(permits);
        assertThatThrownBy(() -> openScan(permits)).hasMessageContaining("too many table scans");

        simulation.runFor(Duration.ofSeconds(5));

        assertThat(fetchOutcome(scan)).isInstanceOf(SqlError.class);
        scan.close();
        assertThat(permits.availablePermits()).isEqualTo(1);
    }

    private RowSource openScan(Semaphore permits) {
        return new TableScanLease(RowSource.of(List.of()), loop, permits);
    }

    private static Object fetchOutcome(RowSource scan) {
        List<Object> outcomes = new ArrayList<>();
        scan.fetch(outcomes::add, outcomes::add);
        return Iterables.getOnlyElement(outcomes);
    }
}
