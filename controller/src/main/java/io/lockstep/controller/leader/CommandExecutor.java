package io.lockstep.controller.leader;

import io.lockstep.controller.leader.dataflow.BuildCoordinator;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord;
import io.lockstep.controller.state.ControllerRecord.AdvisoryLock;
import io.lockstep.controller.state.ControllerRecord.Outcome;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ControllerCommand;
import io.lockstep.protocol.cluster.ReadFreshness;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CatalogChange;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Runs each {@link ControllerCommand} once, and records its outcome in the same log entry as its effects. */
final class CommandExecutor {
    private static final int MAX_AUDITS = 1000;

    private final UncommittedState uncommitted;
    private final BuildCoordinator builds;
    private final SessionResources sessions;
    private final ChangeFeeds feeds;

    CommandExecutor(
            UncommittedState uncommitted, BuildCoordinator builds, SessionResources sessions, ChangeFeeds feeds) {
        this.uncommitted = uncommitted;
        this.builds = builds;
        this.sessions = sessions;
        this.feeds = feeds;
    }

    void execute(int nodeId, UUID requestId, ControllerCommand command) {
        if (uncommitted.history().isRecorded(requestId) || uncommitted.history().isEvicted(requestId)) {
            return;
        }
        uncommitted.history().registerClient(nodeId, requestId);
        try {
            switch (command) {
                // It waits for the earlier changes. A new catalog version would only invalidate every plan.
                case ControllerCommand.ChangeCatalog request
                when request.change() instanceof CatalogChange.Batch batch
                        && batch.changes().isEmpty() ->
                    uncommitted.recordOutcome(new Outcome(requestId, uncommitted.requireCut(), null, 0L));
                case ControllerCommand.ChangeCatalog request -> {
                    checkPredictedIds(request.expectedNextId());
                    builds.startChange(requestId, request.change(), request.preconditions());
                }

                case ControllerCommand.AlterSystem(String name, String value)
                when name.equals(ReadFreshness.CONSISTENCY_SETTING) ->
                    setReadConsistency(requestId, ReadFreshness.parseConsistency(value));
                case ControllerCommand.Rebuild(int relationId) -> builds.startRelationRebuild(requestId, relationId);

                default -> uncommitted.recordOutcome(new Outcome(requestId, computeValue(nodeId, command), null, null));
            }
        } catch (SqlException e) {
            uncommitted.recordOutcome(new Outcome(requestId, 0, e.error(), null));
        }
    }

    /** Like a schema change, it returns once no node can serve a statement without it. */
    private void setReadConsistency(UUID requestId, boolean isLatest) {
        long cutNumber = uncommitted.requireCut();
        uncommitted
                .metadata()
                .setFreshness(uncommitted.metadata().getFreshness().withConsistency(isLatest, cutNumber));
        uncommitted.recordOutcome(new Outcome(requestId, cutNumber, null, 0L));
    }

    /** A change that names its new objects by the ids of others must not even be validated, or its error would mislead. */
    private void checkPredictedIds(@Nullable Integer expectedNextId) {
        if (expectedNextId != null
                && expectedNextId != uncommitted.metadata().catalog().nextId()) {
            throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the schema was changed concurrently");
        }
    }

    private long computeValue(int nodeId, ControllerCommand command) {
        return switch (command) {
            case ControllerCommand.AllocateSequenceRange(int counterId, int count) ->
                uncommitted.allocateRange(
                        uncommitted
                                .metadata()
                                .catalog()
                                .getSequenceByCounter(counterId)
                                .getCounterId(),
                        Long.MIN_VALUE,
                        count);
            case ControllerCommand.TryLock(long sessionId, String key, boolean shared) ->
                sessions.tryLock(new AdvisoryLock(sessions.identifySession(nodeId, sessionId), key, shared)) ? 1 : 0;
            case ControllerCommand.OpenChangeFeed(long sessionId, List<Integer> relationIds, long startCut) ->
                feeds.openFeed(sessions.identifySession(nodeId, sessionId), relationIds, startCut);
            default -> {
                applyEffect(nodeId, command);
                yield 0;
            }
        };
    }

    private void applyEffect(int nodeId, ControllerCommand command) {
        switch (command) {
            case ControllerCommand.Cancel(UUID requestId) -> builds.cancel(requestId);
            case ControllerCommand.AlterSystem(String name, String value) ->
                SystemAlteration.apply(uncommitted.metadata(), name, value);
            case ControllerCommand.SetSequenceCallCount(int counterId, long callCount) ->
                setCallCount(
                        uncommitted
                                .metadata()
                                .catalog()
                                .getSequenceByCounter(counterId)
                                .getCounterId(),
                        callCount);
            case ControllerCommand.Unlock(long sessionId, String key, boolean shared) ->
                uncommitted.remove(new AdvisoryLock(sessions.identifySession(nodeId, sessionId), key, shared));
            case ControllerCommand.CloseChangeFeed(long sessionId, long dataflowId, boolean hasCompletedCut) ->
                feeds.closeFeed(sessions.identifySession(nodeId, sessionId), dataflowId, hasCompletedCut);
            case ControllerCommand.RecordAudit(AuditRecord audit) -> {
                uncommitted.put(new ControllerRecord.Audit(audit));
                uncommitted
                        .recordStore()
                        .listExcess(ControllerRecord.Audit.class, MAX_AUDITS)
                        .forEach(uncommitted::remove);
            }
            default ->
                throw new IllegalArgumentException(
                        "unexpected command " + command.getClass().getName());
        }
    }

    private void setCallCount(int counterId, long callCount) {
        ControllerRecord.Counter counter = uncommitted.recordStore().find(ControllerRecord.Counter.class, counterId);
        if (callCount < (counter == null ? 0 : counter.nextValue())) {
            var _ = uncommitted.allocateRange(ControllerRecord.Counter.SEQUENCE_RESETS, 0, 1);
        }
        uncommitted.put(new ControllerRecord.Counter(counterId, callCount));
    }
}
