package io.lockstep.gateway.schema;

import io.lockstep.gateway.lane.CutWaiters;
import io.lockstep.gateway.lock.LockContext;
import io.lockstep.gateway.transaction.TransactionCoordinator;
import io.lockstep.protocol.cluster.ControllerClient;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.ChangePreconditions;
import io.lockstep.sql.catalog.Privilege;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a {@link SchemaTransaction} needs from its session. */
public interface SchemaContext extends LockContext {
    /** The part of the session's token that orders DDL with its rows. */
    interface TokenState {
        void addCut(long cutNumber);

        /** Waits until this node has the token's cut. */
        LoopFuture<Void> awaitNode();

        /** Returns the condition that a cut covers the token's current log positions. Later changes of the token do not affect it. */
        CutWaiters.Condition captureCoverageCondition();
    }

    /** What the session's current transaction sees. */
    interface TransactionView {
        /** Returns the schema that statements are bound against. */
        Catalog getCatalog();

        /** Returns the cluster's catalog, at the transaction's cut if it holds one. */
        Catalog getPublishedCatalog();

        boolean hasHeldSnapshot();

        /** Returns whether the transaction may have statements after the current one, even outside a block. */
        boolean mayContinue();
    }

    TokenState token();

    TransactionView transaction();

    TransactionCoordinator coordinator();

    SchemaTransaction schema();

    String user();

    /** Returns the session's user as the author of a schema change, or null if the session has no user. */
    ChangePreconditions.@Nullable Author findAuthor(Privilege required);

    /** Sends DDL once a cut covers the session's writes. After a cancellation, the controller's reply still decides. */
    LoopFuture<Void> changeSchema(Supplier<ControllerClient.Build> request);

    /** Sends a request that writes nothing, and adds the position that it observed to the token. */
    LoopFuture<ShardResult> callShard(Supplier<LoopFuture<ShardResult>> request);

    /** Waits, for at most {@code lockstep.wait_timeout}, until the latest cut satisfies {@code condition}. */
    LoopFuture<Void> awaitCut(Predicate<Cut> condition, Function<Cut, String> describeLag);

    LoopFuture<Catalog> awaitCatalogAfter(long version);

    /** Runs repeatable {@code work} within the call if it is cheap, and otherwise off the loop. */
    <T> LoopFuture<T> compute(Supplier<T> work);

    void sendWarning(String sqlState, String message);
}
