package io.lockstep.controller.leader;

import io.lockstep.controller.leader.dataflow.BuildCoordinator;
import io.lockstep.controller.leader.dataflow.DataflowPlacer;
import io.lockstep.controller.leader.dataflow.DataflowSpec;
import io.lockstep.controller.leader.dataflow.FeatureUpgrades;
import io.lockstep.controller.state.CutChain;
import io.lockstep.controller.state.LedgerRecord;
import io.lockstep.controller.state.LedgerRecord.AdvisoryLock;
import io.lockstep.controller.state.LedgerRecord.Outcome;
import io.lockstep.protocol.cluster.AuditRecord;
import io.lockstep.protocol.cluster.ControllerCommand;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.FeatureVersion;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Runs each {@link ControllerCommand} once, and records its outcome in the same log entry as its effects. */
final class CommandExecutor {
    private static final int MAX_AUDITS = 1000;

    private final Draft draft;
    private final CutChain committedCuts;
    private final BuildCoordinator builds;
    private final DataflowPlacer placer;
    private final SessionResources sessions;
    private final TentativeChanges tentativeChanges;
    private final FeatureUpgrades upgrades;

    CommandExecutor(
            Draft draft,
            CutChain committedCuts,
            BuildCoordinator builds,
            DataflowPlacer placer,
            SessionResources sessions,
            TentativeChanges tentativeChanges) {
        this.draft = draft;
        this.committedCuts = committedCuts;
        this.builds = builds;
        this.placer = placer;
        this.sessions = sessions;
        this.tentativeChanges = tentativeChanges;
        this.upgrades = new FeatureUpgrades(draft, builds);
    }

    void execute(int nodeId, UUID requestId, ControllerCommand command) {
        if (draft.history().isRecorded(requestId) || draft.history().isEvicted(requestId)) {
            return;
        }
        draft.history().registerClient(nodeId, requestId);
        try {
            switch (command) {
                // It waits for the earlier changes. A new catalog version would only invalidate every plan.
                case ControllerCommand.ChangeCatalog request
                when request.change() instanceof CatalogChange.Batch batch
                        && batch.changes().isEmpty() ->
                    draft.recordOutcome(new Outcome(requestId, draft.requireCut(), null, 0L));
                case ControllerCommand.ChangeCatalog request -> {
                    checkPredictedIds(request.expectedNextId());
                    builds.startChange(requestId, request.change(), request.preconditions());
                }
                case ControllerCommand.ChangeCatalogTentatively request -> {
                    checkPredictedIds(request.expectedNextId());
                    tentativeChanges.startChange(nodeId, requestId, request);
                }
                case ControllerCommand.RevertChange(UUID changeId) ->
                    tentativeChanges.revertChange(requestId, changeId);
                case ControllerCommand.Rebuild(int relationId) -> builds.startRelationRebuild(requestId, relationId);
                case ControllerCommand.AlterSystem(String name, String value)
                when name.equals(FeatureVersion.SETTING_NAME) ->
                    upgrades.startUpgrade(requestId, SystemAlteration.parseValue(name, value));
                default -> draft.recordOutcome(new Outcome(requestId, computeValue(nodeId, command), null, null));
            }
        } catch (SqlException e) {
            draft.recordOutcome(new Outcome(requestId, 0, e.error(), null));
        }
    }

    /** A change that names its new objects by the ids of others must not even be validated, or its error would mislead. */
    private void checkPredictedIds(@Nullable Integer expectedNextId) {
        if (expectedNextId != null
                && expectedNextId != draft.metadata().catalog().nextId()) {
            throw new SqlException(SqlState.SERIALIZATION_FAILURE, "the schema was changed concurrently");
        }
    }

    private long computeValue(int nodeId, ControllerCommand command) {
        return switch (command) {
            case ControllerCommand.AllocateSequenceRange(int sequenceId, int count) ->
                draft.allocateRange(
                        draft.metadata().catalog().getSequence(sequenceId).id(), Long.MIN_VALUE, count);
            case ControllerCommand.TryLock(long sessionId, String key, boolean shared) ->
                sessions.tryLock(new AdvisoryLock(sessions.identifySession(nodeId, sessionId), key, shared)) ? 1 : 0;
            case ControllerCommand.OpenChangeFeed(long sessionId, int relationId, long startCut) ->
                sessions.openChangeFeed(
                        sessions.identifySession(nodeId, sessionId), () -> startChangeFeed(relationId, startCut));
            default -> {
                applyEffect(nodeId, command);
                yield 0;
            }
        };
    }

    private void applyEffect(int nodeId, ControllerCommand command) {
        switch (command) {
            case ControllerCommand.ConfirmChange(UUID changeId) -> tentativeChanges.confirmChange(changeId);
            case ControllerCommand.Cancel(UUID requestId) -> builds.cancel(requestId);
            case ControllerCommand.AlterSystem(String name, String value) ->
                SystemAlteration.apply(draft.metadata(), name, value);
            case ControllerCommand.SetSequenceCallCount(int sequenceId, long callCount) ->
                setCallCount(draft.metadata().catalog().getSequence(sequenceId).id(), callCount);
            case ControllerCommand.Unlock(long sessionId, String key, boolean shared) ->
                draft.remove(new AdvisoryLock(sessions.identifySession(nodeId, sessionId), key, shared));
            case ControllerCommand.CloseChangeFeed(long sessionId, long dataflowId)
            when dataflowId == ControllerCommand.CloseChangeFeed.ALL_FEEDS ->
                sessions.closeChangeFeeds(sessions.identifySession(nodeId, sessionId));
            case ControllerCommand.CloseChangeFeed(long sessionId, long dataflowId) ->
                sessions.closeChangeFeed(
                        new LedgerRecord.ChangeFeed(dataflowId, sessions.identifySession(nodeId, sessionId)));
            case ControllerCommand.RecordAudit(AuditRecord audit) -> {
                draft.put(new LedgerRecord.Audit(audit));
                draft.ledger().listExcess(LedgerRecord.Audit.class, MAX_AUDITS).forEach(draft::remove);
            }
            default ->
                throw new IllegalArgumentException(
                        "unexpected command " + command.getClass().getName());
        }
    }

    private void setCallCount(int sequenceId, long callCount) {
        LedgerRecord.Counter counter = draft.ledger().find(LedgerRecord.Counter.class, sequenceId);
        if (callCount < (counter == null ? 0 : counter.nextValue())) {
            var _ = draft.allocateRange(LedgerRecord.Counter.SEQUENCE_RESETS, 0, 1);
        }
        draft.put(new LedgerRecord.Counter(sequenceId, callCount));
    }

    private long startChangeFeed(int relationId, long startCutNumber) {
        Cut startCut = startCutNumber < 0 ? draft.latestCut() : committedCuts.findCut(startCutNumber);
        long retainedNumber = draft.metadata().current().retainedCut().number();
        if (startCut == null || startCut.number() < retainedNumber) {
            throw new SqlException(
                    SqlState.SNAPSHOT_TOO_OLD,
                    "cut %d is outside the retained cuts %d to %d"
                            .formatted(
                                    startCutNumber,
                                    retainedNumber,
                                    draft.latestCut().number()));
        }
        builds.checkChangeFeed(relationId);
        Catalog catalog = draft.metadata().catalog();
        // If the provisional changes commit and affect the relation, the gateway ends the feed.
        return placer.startDataflow(
                DataflowSpec.createChangeFeed(catalog.revertProvisional(catalog.tableLocks()), relationId), startCut);
    }
}
