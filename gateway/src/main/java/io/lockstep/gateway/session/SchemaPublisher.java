package io.lockstep.gateway.session;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.transaction.PartialCommits;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.ChangePreconditions;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Applies one schema change to the cluster. The existing rows are checked against its new constraints twice: before the
 * change, and again once the shards enforce it, for the rows written in between.
 */
public final class SchemaPublisher {
    /** Fails if an existing row violates a new constraint. */
    public interface Validation {
        /** Reading the transaction's own writes makes it use the altered table, so it must then adopt the change. */
        LoopFuture<Void> checkRows(boolean readsOwnWrites);
    }

    private SchemaPublisher() {}

    /** Publishes a {@code change} that predicts no ids and adds no constraints. */
    static LoopFuture<Void> publish(Session session, CatalogChange change, ChangePreconditions preconditions) {
        return publish(session, change, null, preconditions, List.of());
    }

    /**
     * Publishes {@code change}.
     *
     * @param base the catalog from which {@code change} has predicted the ids of its new objects, if it has
     */
    public static LoopFuture<Void> publish(
            Session session,
            CatalogChange change,
            @Nullable Catalog base,
            ChangePreconditions preconditions,
            List<Validation> validations) {
        ControllerClient controller = session.lane().controller();
        if (validations.isEmpty()) {
            return session.changeSchema(() -> controller.changeCatalog(change, base, preconditions));
        }
        return checkRows(validations, false)
                .thenCompose(_ -> publishTentatively(session, change, base, preconditions, validations));
    }

    static LoopFuture<Void> checkRows(List<Validation> validations, boolean readsOwnWrites) {
        return Futures.forEach(validations, validation -> validation.checkRows(readsOwnWrites));
    }

    private static LoopFuture<Void> publishTentatively(
            Session session,
            CatalogChange change,
            @Nullable Catalog base,
            ChangePreconditions preconditions,
            List<Validation> validations) {
        ControllerClient controller = session.lane().controller();
        UUID changeId = controller.createRequestId();
        return session.changeSchema(() -> controller.changeCatalogTentatively(changeId, change, base, preconditions))
                .thenCompose(_ -> checkRows(validations, false))
                .thenCompose(_ -> controller.confirmChange(changeId))
                .exceptionallyCompose(failure -> revert(session, changeId, Futures.toSqlError(failure)));
    }

    /** Reverts the change even if the statement is cancelled, and then fails with {@code cause}. */
    private static LoopFuture<Void> revert(Session session, UUID changeId, SqlError cause) {
        LoopFuture<Long> effectiveCut = session.lane()
                .controller()
                .revertChange(changeId)
                .exceptionally(failure -> {
                    throw new SqlException(
                            Futures.hasSqlState(failure, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE)
                                    ? PartialCommits.describe(
                                            cause, "the schema changes other than the new constraints")
                                    : PartialCommits.chooseError(cause, Futures.toSqlError(failure)));
                });
        return effectiveCut.thenCompose(cutNumber -> {
            session.cancellation().reset();
            session.token().addCut(cutNumber);
            return session.token().awaitNode().handle((_, _) -> {
                throw new SqlException(cause);
            });
        });
    }
}
