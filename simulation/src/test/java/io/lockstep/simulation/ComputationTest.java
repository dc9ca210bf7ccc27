package io.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.MemoryLimitException;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.work.Computation;
import io.lockstep.runtime.work.WorkInterruption;
import io.lockstep.runtime.work.WorkMeter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class ComputationTest {
    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.node(0).start();
    private final MemoryPool pool = runtime.loop(0).computationMemory();
    private final List<Object> outcomes = new ArrayList<>();

    record SlowRequest() implements Message {}

    private static final class CostlyClass {
        static {
            WorkMeter.chargeWork(2 * WorkMeter.BUDGET_UNITS);
        }
    }

    @Test
    void aBudgetInterruptsOnlyTheWorkInsideIt() {
        WorkMeter meter = WorkMeter.getCurrent();
        long previousLimit = meter.startBudget();
        try {
            WorkMeter.chargeWork(WorkMeter.BUDGET_UNITS);
            meter.startStep();
            meter.endBudget(meter.startBudget());
            WorkMeter.runOnLoop(() -> WorkMeter.chargeWork(2 * WorkMeter.BUDGET_UNITS));
            assertThatThrownBy(() -> WorkMeter.chargeMemory(1)).isInstanceOf(WorkInterruption.class);
        } finally {
            meter.endBudget(previousLimit);
        }
        WorkMeter.chargeWork(2 * WorkMeter.BUDGET_UNITS);
    }

    @Test
    void aStaticInitializerIsNeverInterrupted() {
        assertThat(WorkMeter.tryWithinBudget(CostlyClass::new)).isNotNull();
    }

    @Test
    void workWaitsForMemoryWithoutHoldingAny() {
        long halfBytes = pool.getCapacityBytes() / 2;
        pool.forceReserve(halfBytes);
        startAllocating(halfBytes * 3 / 2);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(outcomes).isEmpty();
        assertThat(pool.getReservedBytes()).isEqualTo(halfBytes);
        pool.release(halfBytes);
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(outcomes).containsExactly("done");
        assertThat(pool.getReservedBytes()).isZero();
    }

    @Test
    void workFailsIfItCanNeverFitOrIsCancelledWhileItWaits() {
        pool.forceReserve(pool.getCapacityBytes());
        startAllocating(4 * pool.getCapacityBytes());
        Cancellable waiting = startAllocating(pool.getCapacityBytes());
        simulation.runFor(Duration.ofSeconds(1));
        waiting.cancel();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(outcomes).hasExactlyElementsOfTypes(MemoryLimitException.class, CancellationException.class);
        assertThat(pool.hasWaiters()).isFalse();
    }

    @Test
    void aSlowRequestOutlivesItsTimeoutUntilTheCallerCancelsOrCrashes() {
        Address address = new Address(0, 0, 1);
        RpcEndpoint.bind(
                runtime.network(),
                address,
                (_, _, responder) -> RpcEndpoint.keepAlive(responder, () -> outcomes.add("abandoned")));
        RpcEndpoint client = RpcEndpoint.bindClient(simulation.node(1).start().network(), 0);
        List<Cancellable> calls = new ArrayList<>();
        for (int i = 0; i < 2; i++) {
            calls.add(client.call(
                    address,
                    new SlowRequest(),
                    Duration.ofSeconds(1).toNanos(),
                    outcomes::add,
                    () -> outcomes.add("timeout")));
        }
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(outcomes).isEmpty();
        calls.getFirst().cancel();
        simulation.runFor(Duration.ofMillis(300));
        assertThat(outcomes).containsExactly("abandoned");
        simulation.node(1).crash();
        simulation.runFor(Duration.ofSeconds(4));
        assertThat(outcomes).containsExactly("abandoned", "abandoned");
    }

    private Cancellable startAllocating(long byteCount) {
        return Computation.start(
                runtime.loop(0),
                () -> {
                    WorkMeter.chargeMemory(byteCount / 2);
                    WorkMeter.chargeMemory(byteCount / 2);
                    return "done";
                },
                outcomes::add,
                outcomes::add);
    }
}
