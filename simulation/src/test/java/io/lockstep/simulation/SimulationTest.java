package io.lockstep.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.storage.StateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class SimulationTest {
    public record Numbered(int number) implements Message {}

    private static final Address RECEIVER = new Address(1, 0, 1);

    private static List<Integer> sendNumbers(Simulation simulation) {
        List<Integer> received = new ArrayList<>();
        simulation
                .node(1)
                .start()
                .network()
                .bind(RECEIVER, (_, message) -> received.add(((Numbered) message).number()));
        Endpoint sender = simulation.node(0).start().network().bindEphemeral(0, (_, _) -> {});
        IntStream.range(0, 100).forEach(number -> sender.send(RECEIVER, new Numbered(number)));
        return received;
    }

    private static List<Integer> runFaultyNetwork(long seed) {
        Simulation simulation = new Simulation(seed);
        simulation
                .network()
                .setConditions(new NetworkConditions(Duration.ofMillis(1), 0.1, 0.1, 0.1, Duration.ofMillis(50)));
        List<Integer> received = sendNumbers(simulation);
        simulation.runFor(Duration.ofSeconds(1));
        return received;
    }

    @Test
    void seedReplaysLossDuplicationAndReordering() {
        List<Integer> received = runFaultyNetwork(1);
        assertThat(received).isEqualTo(runFaultyNetwork(1)).isNotEqualTo(runFaultyNetwork(2));
        assertThat(Set.copyOf(received)).hasSizeLessThan(100).hasSizeLessThan(received.size());
    }

    @Test
    void pausedProcessReceivesInOrderAfterResume() {
        Simulation simulation = new Simulation(1);
        List<Integer> received = sendNumbers(simulation);
        simulation.node(1).process().pause();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(received).isEmpty();
        simulation.node(1).process().resume();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(received).hasSize(100).isSorted();
    }

    @Test
    void crashKeepsSyncedBytesAndTearsAWriteInProgress() throws IOException {
        Set<Long> sizes = new HashSet<>();
        for (int seed = 0; seed < 100; seed++) {
            SimulatedNode node = new Simulation(seed).node(0);
            DiskFile file = node.disk().open("file");
            Callable<Boolean> append = () -> {
                file.write(file.size(), ByteBuffer.allocate(1000));
                file.sync();
                return true;
            };
            file.write(0, ByteBuffer.allocate(1000));
            file.sync();
            node.start().loop(0).runBlocking(append, _ -> {}, _ -> {});
            node.crash();
            sizes.add(node.disk().open("file").size());
        }
        assertThat(sizes).contains(1000L, 2000L).hasSizeGreaterThan(2).allMatch(size -> size >= 1000);
    }

    @Test
    void crashKeepsAPrefixOfTheBatchesThatIncludesTheLastFlush() {
        Set<List<Integer>> outcomes = new HashSet<>();
        for (int seed = 0; seed < 50; seed++) {
            SimulatedNode node = new Simulation(seed).node(0);
            StateStore store = node.stateStores().open("store");
            for (byte key = 0; key < 4; key++) {
                StateStore.Batch batch = store.newBatch();
                batch.put(new byte[] {key}, new byte[0]);
                batch.delete(new byte[] {(byte) (key - 3)});
                batch.write();
                if (key == 1) {
                    store.flush();
                }
            }
            node.crash();
            List<Integer> keys = new ArrayList<>();
            node.stateStores()
                    .open("store")
                    .scan(new byte[0], new byte[] {9}, true, (key, _) -> keys.add((int) key[0]));
            outcomes.add(keys);
        }
        assertThat(outcomes).containsExactlyInAnyOrder(List.of(1, 0), List.of(2, 1, 0), List.of(3, 2, 1));
    }
}
