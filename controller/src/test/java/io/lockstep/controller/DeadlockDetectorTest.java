package io.lockstep.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.agent.DeadlockDetector;
import io.lockstep.protocol.cluster.ControllerMessage.LockWaitStatus;
import io.lockstep.protocol.cluster.ControllerMessage.ReportLockWait;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.runtime.EventLoop;
import io.lockstep.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DeadlockDetectorTest {
    private final EventLoop loop = new Simulation(1).node(0).start().loop(0);
    private DeadlockDetector detector = new DeadlockDetector(loop);
    private int waitCount;

    @Test
    void victimIsTheAbortableWaitOfTheCycleThatBeganLast() {
        Waiter first = new Waiter("a", "b", true);
        Waiter second = new Waiter("b", "c", true);
        Waiter batch = new Waiter("c", "a", false);
        Waiter outsider = new Waiter("d", "a", true);

        assertThat(listVictims(first, second, batch, outsider)).containsExactly(second);
    }

    @Test
    void victimHasTheLeastAbortCostOfItsCycle() {
        Waiter first = new Waiter("a", "b", true);
        Waiter second = new Waiter("b", "c", true);
        Waiter large = new Waiter("c", "a", true);
        large.abortCost = 100_000;

        assertThat(listVictims(first, second, large)).containsExactly(second);
    }

    @Test
    void waitThatEndedBeforeTheOtherBeganFormsNoCycle() {
        assertThat(listVictims(new Waiter("a", "b", true))).isEmpty();

        assertThat(listVictims(new Waiter("b", "a", true))).isEmpty();
    }

    @Test
    void delayedReportOfAnEndedWaitConfirmsNothing() {
        Waiter ended = new Waiter("a", "b", true);
        Waiter later = new Waiter("b", "a", true);
        assertThat(listVictims(ended)).isEmpty();
        ReportLockWait delayed = ended.createReport();

        for (int leaderCount = 0; leaderCount < 10; leaderCount++) {
            assertThat(listVictims(later)).isEmpty();
            assertThat(detector.handleReport(delayed).isDeadlockVictim()).isFalse();
            assertThat(listVictims(later)).isEmpty();
            detector = new DeadlockDetector(loop);
        }
    }

    private static List<Waiter> listVictims(Waiter... waiters) {
        List<Waiter> victims = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            for (Waiter waiter : waiters) {
                if (!victims.contains(waiter) && waiter.sendReport().isDeadlockVictim()) {
                    victims.add(waiter);
                }
            }
        }
        return victims;
    }

    private final class Waiter {
        private final int number = waitCount++;
        private final LockId heldLock;
        private final LockId awaitedLock;
        private final boolean isAbortable;
        private long abortCost;
        private long previousSequence;

        Waiter(String heldKey, String awaitedKey, boolean isAbortable) {
            this.heldLock = new LockId.Advisory(heldKey);
            this.awaitedLock = new LockId.Advisory(awaitedKey);
            this.isAbortable = isAbortable;
        }

        ReportLockWait createReport() {
            return new ReportLockWait(
                    new UUID(0, number),
                    abortCost,
                    number,
                    isAbortable,
                    Set.of(heldLock),
                    Set.of(awaitedLock),
                    previousSequence);
        }

        LockWaitStatus sendReport() {
            LockWaitStatus status = detector.handleReport(createReport());
            previousSequence = status.sequence();
            return status;
        }
    }
}
