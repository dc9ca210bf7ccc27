package io.lockstep.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.simulation.SimulatedLoop;
import io.lockstep.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DispatchQueueTest {
    private final Simulation simulation = new Simulation(1);
    private final SimulatedLoop loop = simulation.node(0).start().loop(0);
    private final DispatchQueue queue = new DispatchQueue(loop);

    @Test
    void shortTurnsPrecedeLongOnesWithoutStarvingThem() {
        StringBuilder turns = new StringBuilder();
        addRepeatingSource(turns, false);
        addRepeatingSource(turns, true);

        simulation.runUntil(() -> turns.length() >= 6, Duration.ofSeconds(1));

        assertThat(turns).startsWith("SLSLSL");
    }

    private void addRepeatingSource(StringBuilder turns, boolean isShort) {
        queue.add(
                new DispatchQueue.Entry(_ -> {
                    turns.append(isShort ? 'S' : 'L');
                    addRepeatingSource(turns, isShort);
                    return 1;
                }),
                isShort);
    }

    @ParameterizedTest
    @CsvSource({"true, 1, 1", "true, 39, 20", "true, 5000, 25", "false, 39, 1"})
    void sliceOfShortTurnsGrowsWithTheOtherWork(boolean isShort, int otherWorkMillis, int expectedTurnCount) {
        StringBuilder events = new StringBuilder();
        loop.pause();
        for (int i = 0; i < 100; i++) {
            queue.add(
                    new DispatchQueue.Entry(_ -> {
                        events.append('T');
                        // Each turn takes 1 ms, in which the loop runs nothing else.
                        loop.pause();
                        simulation.runFor(Duration.ofMillis(1));
                        loop.resume();
                        loop.execute(() -> events.append('O'));
                        return 1;
                    }),
                    isShort);
        }
        simulation.runFor(Duration.ofMillis(otherWorkMillis));
        loop.resume();
        simulation.runUntil(() -> events.indexOf("O") >= 0, Duration.ofSeconds(1));

        assertThat(events.indexOf("O")).as("turns before the next other task").isEqualTo(expectedTurnCount);
    }

    @ParameterizedTest
    @CsvSource({"150, 1000, 52", "150, 0, 0", "10, 1000, 0"})
    void overloadNeedsBothDelayAndQueuedWork(int connectionCount, int delayMillis, int expectedOverloadedCount) {
        List<Boolean> turns = new ArrayList<>();
        loop.pause();
        for (int i = 0; i < connectionCount; i++) {
            queue.add(
                    new DispatchQueue.Entry(isOverloaded -> {
                        turns.add(isOverloaded);
                        return DispatchQueue.MAX_MESSAGES_PER_TURN;
                    }),
                    false);
        }
        simulation.runFor(Duration.ofMillis(delayMillis));
        loop.resume();
        simulation.runUntil(() -> turns.size() == connectionCount, Duration.ofSeconds(1));

        assertThat(turns).isSorted().filteredOn(isOverloaded -> isOverloaded).hasSize(expectedOverloadedCount);
    }

    @Test
    void refusalsThatKeepEveryTurnLateGetAQuarterOfTheTime() {
        List<Boolean> turns = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            addBusySource(turns);
        }

        simulation.runUntil(() -> turns.size() >= 8000, Duration.ofMinutes(1));

        // In each window of 50 turns, 13 start within the first quarter.
        assertThat(turns.subList(1000, 8000))
                .filteredOn(isOverloaded -> isOverloaded)
                .hasSizeBetween(1810, 1830);
    }

    /** Each of its turns takes 1 ms. */
    private void addBusySource(List<Boolean> turns) {
        queue.add(
                new DispatchQueue.Entry(isOverloaded -> {
                    turns.add(isOverloaded);
                    loop.pause();
                    simulation.runFor(Duration.ofMillis(1));
                    loop.resume();
                    addBusySource(turns);
                    return DispatchQueue.MAX_MESSAGES_PER_TURN;
                }),
                false);
    }
}
