package io.lockstep.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.ControllerCluster.Result;
import io.lockstep.controller.leader.state.CommandHistory;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.simulation.SimulatedNetwork;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.Table;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats requests after other commands have displaced their outcomes. */
class EvictedOutcomeTest {
    private static final int SENDER_ID = 3;

    private final ControllerCluster cluster = new ControllerCluster(1, 4);
    private final Table table = cluster.createTable("t");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void truncateRunsOnceAndReportsAnUnknownOutcome(boolean isCancelled) {
        ControllerClient.Build build = cluster.getMember(SENDER_ID)
                .client()
                .changeCatalog(new CatalogChange.TruncateTable(table.id(), CatalogObject.UNASSIGNED_ID), null);
        Result<Long> result = cluster.startCall(SENDER_ID, _ -> build.effectiveCut());
        loseOutcomeAfter(() -> getStorageId() != table.storageId());
        int expectedStorageId = getStorageId();
        if (isCancelled) {
            build.cancellation().cancel();
        }

        assertThat(cluster.awaitError(result).sqlState()).isEqualTo(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
        assertThat(getStorageId()).isEqualTo(expectedStorageId);
        assertThat(cluster.createTable("later").name()).isEqualTo("later");
    }

    @Test
    void lockAndFeedWithEvictedOutcomesAreReleased() {
        Result<Boolean> lock = cluster.startCall(SENDER_ID, client -> client.tryLock(1, "key", false));
        cluster.startCall(SENDER_ID, client -> client.openChangeFeed(1, List.of(table.id()), -1));
        loseOutcomeAfter(() -> !cluster.getMetadata().dataflows().isEmpty());

        assertThat(cluster.awaitError(lock).sqlState()).isEqualTo(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
        cluster.awaitValue(cluster.<Boolean>startCall(
                SENDER_ID, client -> client.unlock(1, "key", false).thenApply(_ -> true)));

        assertThat(cluster.<Boolean>call(client -> client.tryLock(1, "key", false)))
                .isTrue();
        cluster.runUntil(() -> cluster.getMetadata().dataflows().isEmpty());
    }

    private int getStorageId() {
        return cluster.getMetadata().catalog().getTable(table.id()).storageId();
    }

    /** Withholds the controller's responses from the sender until its request {@code hasRun} and the outcome is evicted. */
    private void loseOutcomeAfter(BooleanSupplier hasRun) {
        int leaderId = cluster.getLeaderId();
        SimulatedNetwork network = cluster.simulation.network();
        network.blockLink(leaderId, SENDER_ID);
        cluster.runUntil(hasRun);
        network.blockLink(SENDER_ID, leaderId);
        for (int count = 0; count < CommandHistory.MAX_OUTCOMES; count += 256) {
            IntStream.range(0, 256)
                    .mapToObj(_ -> cluster.<Boolean>startCall(0, client -> client.tryLock(2, "other", true)))
                    .toList()
                    .forEach(cluster::awaitValue);
        }
        network.heal();
    }
}
