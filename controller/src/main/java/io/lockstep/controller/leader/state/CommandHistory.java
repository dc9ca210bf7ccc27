package io.lockstep.controller.leader.state;

import static java.util.Objects.requireNonNull;

import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.ControllerRecord.CommandClient;
import io.lockstep.controller.state.ControllerRecord.Outcome;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Knows which requests may have run. It keeps the latest outcomes, and for each client the highest sequence number among
 * the evicted ones. Requests finish out of order, so the highest finished one would also refuse requests that have yet to arrive.
 */
public final class CommandHistory {
    public static final int MAX_OUTCOMES = 16_384;

    private final UncommittedState uncommitted;

    CommandHistory(UncommittedState uncommitted) {
        this.uncommitted = uncommitted;
    }

    /** Returns whether {@code requestId} is running, or has an outcome. */
    public boolean isRecorded(UUID requestId) {
        return uncommitted.recordStore().find(Outcome.class, requestId) != null
                || uncommitted.recordStore().find(ControllerRecord.Build.class, requestId) != null;
    }

    /** Returns whether {@code requestId} may have had an outcome that is gone. It must then neither run nor get another one. */
    public boolean isEvicted(UUID requestId) {
        CommandClient client = findClient(requestId);
        return client != null
                && requestId.getLeastSignificantBits() <= client.maxEvictedSequence()
                && !isRecorded(requestId);
    }

    /** Starts to track the sender of {@code requestId}, which runs in the registered process of {@code nodeId}. */
    public void registerClient(int nodeId, UUID requestId) {
        if (findClient(requestId) != null) {
            return;
        }
        long incarnation =
                requireNonNull(uncommitted.metadata().findNode(nodeId)).incarnation();
        // The requests of the node's earlier processes are refused by their incarnation.
        uncommitted.recordStore().list(CommandClient.class).stream()
                .filter(client -> client.nodeId() == nodeId && client.incarnation() != incarnation)
                .forEach(uncommitted::remove);
        uncommitted.put(new CommandClient(requestId.getMostSignificantBits(), nodeId, incarnation, Long.MIN_VALUE));
    }

    void recordOutcome(Outcome outcome) {
        uncommitted.put(outcome);
        for (ControllerRecord evicted : uncommitted.recordStore().listExcess(Outcome.class, MAX_OUTCOMES)) {
            uncommitted.remove(evicted);
            UUID requestId = ((Outcome) evicted).key();
            CommandClient client = findClient(requestId);
            if (client != null && requestId.getLeastSignificantBits() > client.maxEvictedSequence()) {
                uncommitted.put(new CommandClient(
                        client.key(), client.nodeId(), client.incarnation(), requestId.getLeastSignificantBits()));
            }
        }
    }

    private @Nullable CommandClient findClient(UUID requestId) {
        return uncommitted.recordStore().find(CommandClient.class, requestId.getMostSignificantBits());
    }
}
