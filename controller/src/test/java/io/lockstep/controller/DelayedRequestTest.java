package io.lockstep.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.controller.ControllerCluster.Result;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.Service;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Delivers requests to the controller after their process has exited, or after their caller has timed out. */
class DelayedRequestTest {
    private static final int SENDER_ID = 3;

    private final ControllerCluster cluster = new ControllerCluster(1, 4);
    private final Table table = cluster.createTable("t");
    private final List<Runnable> deliveries = new ArrayList<>();
    private boolean isDelaying;

    DelayedRequestTest() {
        cluster.simulation.network().setInterceptor((sender, destination, message) -> {
            if (isDelaying
                    && sender.nodeId() == SENDER_ID
                    && destination.equals(Service.CONTROLLER.addressOn(destination.nodeId()))
                    && (message instanceof FeedMessage.Join || !(message instanceof FeedMessage))) {
                deliveries.add(() -> cluster.simulation.network().deliver(sender, destination, message));
                return null;
            }
            return message;
        });
    }

    @Test
    void exitedProcessAcquiresNoLockOrFeed() {
        isDelaying = true;
        startTryLock(SENDER_ID);
        startOpenFeed();
        restartSender();
        deliverRequests();
        assertThat(cluster.getMetadata().dataflows().values()).isEmpty();
        assertThat(tryLock(0)).isTrue();
    }

    @Test
    void exitedProcessDoesNotUnlockForItsSuccessor() {
        isDelaying = true;
        startUnlock();
        assertSuccessorKeepsLock();
    }

    @Test
    void exitedProcessDoesNotDisplaceItsSuccessor() {
        cluster.crashNode(SENDER_ID);
        isDelaying = true;
        cluster.startNode(SENDER_ID);
        assertSuccessorKeepsLock();
    }

    @Test
    void timedOutRequestsLeaveNoLockOrFeed() {
        isDelaying = true;
        for (Result<?> result : List.of(startTryLock(SENDER_ID), startOpenFeed())) {
            assertThat(cluster.awaitError(result).sqlState()).isEqualTo(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
        }
        isDelaying = false;
        cluster.awaitValue(startUnlock());
        deliverRequests();
        assertThat(cluster.getMetadata().dataflows().values()).isEmpty();
        assertThat(tryLock(0)).isTrue();
    }

    private void assertSuccessorKeepsLock() {
        restartSender();
        assertThat(tryLock(SENDER_ID)).isTrue();
        deliverRequests();
        assertThat(tryLock(0)).isFalse();
    }

    private void restartSender() {
        cluster.runUntil(() -> !deliveries.isEmpty());
        cluster.crashNode(SENDER_ID);
        isDelaying = false;
        cluster.startNode(SENDER_ID);
        cluster.runUntil(() -> cluster.members.containsKey(SENDER_ID));
        cluster.awaitStable();
    }

    private void deliverRequests() {
        deliveries.forEach(Runnable::run);
        cluster.simulation.runFor(Duration.ofSeconds(3));
    }

    private boolean tryLock(int nodeId) {
        return cluster.awaitValue(startTryLock(nodeId));
    }

    private Result<Boolean> startTryLock(int nodeId) {
        return cluster.startCall(nodeId, client -> client.tryLock(1, "key", false));
    }

    private Result<Boolean> startUnlock() {
        return cluster.startCall(
                SENDER_ID, client -> client.unlock(1, "key", false).thenApply(_ -> true));
    }

    private Result<Long> startOpenFeed() {
        return cluster.startCall(SENDER_ID, client -> client.openChangeFeed(1, List.of(table.id()), -1));
    }
}
