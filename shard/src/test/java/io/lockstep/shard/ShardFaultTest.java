package io.lockstep.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ChangeEntry;
import io.lockstep.protocol.shard.ChangeStreamClient;
import io.lockstep.protocol.shard.ChangeSubscription;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.protocol.shard.ShardPlan;
import io.lockstep.protocol.shard.ShardStatement;
import io.lockstep.simulation.NetworkConditions;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs transactions that each increment a counter and record an event, under crashes and an unreliable network. */
class ShardFaultTest {
    private static final int KEY_COUNT = 6;
    /** Small enough that stores are written and flushed between the crashes. */
    private static final int MEMORY_BYTES = 128 << 10;

    private final Set<Long> acknowledgedIds = new HashSet<>();
    private final Set<Long> refusedIds = new HashSet<>();
    private ShardCluster cluster;
    private ShardPlan increment;
    private ShardPlan insertEvent;
    private long lastEventId;
    private boolean stopped;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("shard.seeds", 10));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void appliesAndStreamsEachAcknowledgedTransactionExactlyOnce(long seed) {
        cluster = new ShardCluster(
                seed,
                MEMORY_BYTES,
                "CREATE TABLE counters (id bigint PRIMARY KEY, total bigint)",
                "CREATE TABLE events (counter bigint, id bigint, PRIMARY KEY (counter, id))");
        increment = cluster.prepare(
                        "INSERT INTO counters VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET total = counters.total + 1")
                .plan();
        insertEvent = cluster.prepare("INSERT INTO events VALUES ($1, $2) ON CONFLICT DO NOTHING")
                .plan();
        List<Long> streamedIds = streamEventIds();
        IntStream.range(0, 8).forEach(_ -> submitNext());
        List<Cut> cuts = injectFaults();
        stopped = true;
        cluster.simulation.runFor(Duration.ofSeconds(20));

        List<Long> storedIds = scanEventIds(cluster.awaitCut());
        assertThat(acknowledgedIds).hasSizeGreaterThan(20);
        assertThat(Sets.difference(acknowledgedIds, Set.copyOf(storedIds))).isEmpty();
        assertThat(storedIds).noneMatch(refusedIds::contains);
        assertThat(streamedIds.stream().sorted().toList()).isEqualTo(storedIds);
        assertThat(cuts.stream().map(cut -> scanEventIds(cut).size()).toList())
                .isSorted()
                .first()
                .matches(count -> count < storedIds.size());
    }

    private List<Cut> injectFaults() {
        Simulation simulation = cluster.simulation;
        List<Cut> cuts = new ArrayList<>();
        simulation
                .network()
                .setConditions(new NetworkConditions(Duration.ofMillis(2), 0.02, 0.02, 0.02, Duration.ofMillis(800)));
        for (int round = 0; round < 8; round++) {
            simulation.runFor(Duration.ofMillis(1500));
            cuts.add(cluster.view.latestCut());
            int nodeId = simulation.drawElement(ShardCluster.NODE_IDS);
            simulation.network().blockLink(nodeId, simulation.random().nextInt(4));
            simulation.runFor(Duration.ofMillis(simulation.random().nextInt(1000)));
            simulation.node(nodeId).crash();
            simulation.runFor(Duration.ofMillis(simulation.random().nextInt(2000)));
            simulation.network().heal();
            cluster.startNode(nodeId);
        }
        simulation.network().setConditions(NetworkConditions.HEALTHY);
        return cuts;
    }

    private void submitNext() {
        long key = cluster.simulation.random().nextInt(KEY_COUNT);
        long eventId = ++lastEventId;
        List<ShardStatement> statements = List.of(
                new ShardStatement(increment, new Object[] {key}),
                new ShardStatement(insertEvent, new Object[] {key, eventId}));
        cluster.submitTransaction(KeyCodec.encodeValue(key), statements, ShardCluster.OPTIONS, result -> {
            if (result.error() == null) {
                acknowledgedIds.add(eventId);
            } else if (!result.error().sqlState().equals(SqlState.TRANSACTION_RESOLUTION_UNKNOWN)) {
                refusedIds.add(eventId);
            }
            if (!stopped) {
                cluster.clientRuntime.loop(0).schedule(MILLISECONDS.toNanos(30), this::submitNext);
            }
        });
    }

    /** Returns the sorted event ids at {@code cut}, after checking that the counters agree with them. */
    private List<Long> scanEventIds(Cut cut) {
        List<Long> eventIds = cluster.scan(cut, cluster.getStorageId("events")).stream()
                .map(row -> (Long) row[1])
                .sorted()
                .toList();
        assertThat(cluster.scan(cut, cluster.getStorageId("counters")).stream()
                        .mapToLong(row -> (Long) row[1])
                        .sum())
                .isEqualTo(eventIds.size());
        return eventIds;
    }

    private List<Long> streamEventIds() {
        List<Long> eventIds = new ArrayList<>();
        List<ChangeSubscription> subscriptions = new ArrayList<>();
        ChangeStreamClient streams = new ChangeStreamClient(
                cluster.clientRuntime,
                0,
                cluster.view,
                () -> subscriptions.forEach(subscription -> drainEventIds(subscription, eventIds)));
        for (int shardId = 0; shardId < ShardCluster.SHARD_COUNT; shardId++) {
            subscriptions.add(streams.subscribe(shardId, 0, 500));
        }
        return eventIds;
    }

    private void drainEventIds(ChangeSubscription subscription, List<Long> eventIds) {
        for (ChangeEntry entry = subscription.poll(Long.MAX_VALUE);
                entry != null;
                entry = subscription.poll(Long.MAX_VALUE)) {
            RowChangeCursor change = new RowChangeCursor(entry.payload());
            while (change.next()) {
                if (change.storageId() == cluster.getStorageId("events")) {
                    eventIds.add((Long) RowCodec.decode(change.copyAfter())[1]);
                }
            }
        }
    }
}
