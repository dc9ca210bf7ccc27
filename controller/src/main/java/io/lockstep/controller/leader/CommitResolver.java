package io.lockstep.controller.leader;

import io.lockstep.controller.leader.dataflow.BuildCoordinator;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.cluster.ControllerCommand;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.TableLock;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the outcome of a transaction whose gateway has failed, or does not know it, after its provisional schema changes got a
 * {@link TableLock.CommitPoint}. It confirms the changes, or removes the commit point so that they can be reverted.
 */
final class CommitResolver {
    private final Set<UUID> pendingOwnerIds = new HashSet<>();
    private final UncommittedState uncommitted;
    private final BuildCoordinator builds;
    private final Supplier<@Nullable ShardClient> shards;

    /** {@code shards} returns null until this node has joined the cluster. */
    CommitResolver(UncommittedState uncommitted, BuildCoordinator builds, Supplier<@Nullable ShardClient> shards) {
        this.uncommitted = uncommitted;
        this.builds = builds;
        this.shards = shards;
    }

    /** Like {@link #tryResolve(UUID)}, for a command that may be a rollback. */
    boolean tryResolve(ControllerCommand command) {
        return !(command instanceof ControllerCommand.ChangeCatalog request
                        && request.change() instanceof CatalogChange.RevertProvisional(UUID ownerId))
                || tryResolve(ownerId);
    }

    /** Returns whether a rollback of {@code ownerId} may start, because no committed changes remain for it to revert. */
    boolean tryResolve(UUID ownerId) {
        TableLock.CommitPoint commitPoint = findCommitPoint(ownerId);
        if (commitPoint == null) {
            return true;
        }
        Integer shardId = commitPoint.shardId();
        if (shardId == null) {
            applyOutcome(ownerId, true);
            return findCommitPoint(ownerId) == null;
        }
        ShardClient client = shards.get();
        if (client != null && pendingOwnerIds.add(ownerId)) {
            client.submit(
                    shardId,
                    new Operation.ResolveSchemaChanges(ownerId),
                    result -> uncommitted.schedule(0, () -> onShardResult(ownerId, result)));
        }
        return false;
    }

    /** After an error, the next call of {@link #tryResolve} asks again. */
    private void onShardResult(UUID ownerId, ShardResult result) {
        pendingOwnerIds.remove(ownerId);
        // Other sessions read from the cut of the confirmation on, so that cut must have the rows.
        if (result.error() == null
                && findCommitPoint(ownerId) != null
                && (!result.committed() || uncommitted.latestCut().covers(result.shardId(), result.index()))) {
            applyOutcome(ownerId, result.committed());
        }
    }

    private void applyOutcome(UUID ownerId, boolean isCommitted) {
        builds.startChange(
                new UUID(
                        uncommitted.loop().random().nextLong(),
                        uncommitted.loop().random().nextLong()),
                isCommitted
                        ? new CatalogChange.ConfirmProvisional(ownerId)
                        : new CatalogChange.PrepareProvisional(ownerId, null));
    }

    private TableLock.@Nullable CommitPoint findCommitPoint(UUID ownerId) {
        TableLock lock = uncommitted.metadata().catalog().findProvisionalLock(ownerId);
        return lock == null ? null : lock.commitPoint();
    }
}
