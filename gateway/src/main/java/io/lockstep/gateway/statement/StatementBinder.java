package io.lockstep.gateway.statement;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.schema.SchemaChanges;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.plan.Command;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the plan under which a statement of one session may run, waits for table locks, and repeats both if the plan turns out stale. */
final class StatementBinder {
    /** Runs one attempt of a statement. */
    interface Dispatcher {
        LoopFuture<Void> dispatchCommand(CompiledStatement statement, Portal portal, long rowLimit);
    }

    private final Session session;
    private final Transaction transaction;
    private final StatementRegistry registry;
    private final LazyTransaction lazyTransaction;
    private final DeferredReplies replies;
    private final Dispatcher dispatcher;

    /** Present once the current statement has failed. */
    private @Nullable StatementRetries retries;

    StatementBinder(Session session, StatementRegistry registry, DeferredReplies replies, Dispatcher dispatcher) {
        this.session = session;
        this.transaction = session.transaction();
        this.registry = registry;
        this.lazyTransaction = registry.transaction();
        this.replies = replies;
        this.dispatcher = dispatcher;
    }

    /** Precedes the first attempt of a statement. */
    void resetRetries() {
        retries = null;
        session.freshness().beginStatement();
    }

    /** Binds the statement to the schema that it has to run under. */
    LoopFuture<Void> bindToCatalog(Portal portal, long rowLimit) {
        session.freshness().endPageReads();
        lazyTransaction.start();
        Catalog catalog = transaction.getCatalog();
        CompiledStatement cached = portal.statement().findCompiled(session, catalog);
        return cached != null
                ? startCompiled(cached, portal, rowLimit)
                : portal.recompile(session, catalog)
                        .thenCompose(statement -> startCompiled(statement, portal, rowLimit));
    }

    private LoopFuture<Void> startCompiled(CompiledStatement statement, Portal portal, long rowLimit) {
        session.checkAccess(
                statement.requiredPrivilege(),
                statement.bound().requiredGrants(),
                statement.bound().tag());
        if (statement.command() instanceof Command.Ddl || statement.command() instanceof Command.CopyFrom) {
            session.freshness().recordWrite();
        }
        if (statement.command() instanceof Command.Subscribe
                && (session.schema().isActive() || session.coordinator().rows().isActive())
                && !session.coordinator().isInBlock()) {
            // A feed does not end, so it is the end of its script.
            if (transaction.isContinuedByQuery()) {
                throw new SqlException(
                        SqlState.ACTIVE_SQL_TRANSACTION,
                        "SUBSCRIBE must be the last statement of a query string that writes");
            }
            return replies.writeAfter(session.coordinator().commit(), false)
                    .thenCompose(_ -> bindToCatalog(portal, rowLimit));
        }
        if (statement.command() instanceof Command.Ddl ddl && !portal.isInternal()) {
            Table rekeyed = PrimaryKeyChange.findTable(session, statement.catalog(), ddl.change());
            if (rekeyed != null) {
                return new PrimaryKeyChange(session, registry, rekeyed, this::executeStep)
                        .execute(portal.statement())
                        .thenRun(() -> BackendMessages.writeCommandComplete(
                                session.output(), statement.bound().tag()));
            }
        }
        // The stored rows of a view lack uncommitted writes.
        if (session.coordinator().hasScriptWrites()
                && statement.readsViewOf(session.coordinator().rows().getUsedTableIds())) {
            return portal.statement()
                    .compileWithExpandedViews(session, transaction.getCatalog())
                    .thenCompose(expanded -> runWithRetry(expanded, portal, rowLimit));
        }
        if (!session.schema().hasUnpublishedChanges() || !statement.accessesRows()) {
            return runWithRetry(statement, portal, rowLimit);
        }
        Catalog published = session.lane().cluster().metadata().catalog();
        SchemaChanges changes = session.schema().getChanges();
        // Concurrent DDL can publish the same ids and revisions as this transaction has assigned to other definitions.
        return statement.accessesSameRelationsIn(changes.getBaseCatalog())
                        && statement.accessesSameRelationsIn(published)
                ? portal.statement()
                        .recompile(session, published)
                        .thenCompose(rebound -> runWithRetry(rebound, portal, rowLimit))
                : replies.flushWrites()
                        .thenCompose(_ -> changes.publishProvisionally())
                        .thenCompose(_ -> bindToCatalog(portal, rowLimit));
    }

    private LoopFuture<Void> executeStep(PreparedStatement step) {
        resetRetries();
        return bindToCatalog(Portal.createInternal(step), ResultCursor.ALL_ROWS)
                .thenCompose(_ -> session.coordinator().rows().flush());
    }

    private LoopFuture<Void> runWithRetry(CompiledStatement statement, Portal portal, long rowLimit) {

        if (!statement.catalog().tableLocks().isEmpty()
                || session.schema().provisionalChanges().isActive()) {
            TableLock conflict = checkTableLocks(statement);
            if (conflict != null) {
                return session.schema()
                        .tableLocks()
                        .awaitRelease(conflict)
                        .thenCompose(_ -> bindToCatalog(portal, rowLimit));
            }
        }
        long progress = session.progress();
        boolean followsDdl = session.schema().isActive();
        LoopFuture<Void> outcome = retries != null && retries.canReuseFreshness(statement)
                ? session.token().runReusingFreshness(() -> dispatcher.dispatchCommand(statement, portal, rowLimit))
                : statement.getLockingQueries().isEmpty()
                        ? dispatcher.dispatchCommand(statement, portal, rowLimit)
                        : lockRowsAndDispatch(statement, portal, rowLimit);
        return retryIfStale(outcome, progress, followsDdl, statement, portal, rowLimit);
    }

    private LoopFuture<Void> lockRowsAndDispatch(CompiledStatement statement, Portal portal, long rowLimit) {
        Map<String, List<Object[]>> results = new HashMap<>();
        transaction.setLockedResults(results);
        return Futures.forEach(
                        statement.getLockingQueries(),
                        query -> query.execute(session, portal.parameters().decode())
                                .thenAccept(
                                        rows -> results.put(query.definition().resultName(), rows)))
                .thenCompose(_ -> dispatcher.dispatchCommand(statement, portal, rowLimit))
                .whenComplete((_, _) -> transaction.setLockedResults(Map.of()));
    }

    /** Starts the statement again if its plan is stale or its cut expires while the session is still at {@code progress}. */
    LoopFuture<Void> retryIfStale(
            LoopFuture<Void> outcome,
            long progress,
            boolean followsDdl,
            CompiledStatement statement,
            Portal portal,
            long rowLimit) {
        if (outcome.hasSucceeded()) {
            return outcome;
        }
        return outcome.exceptionallyCompose(failure -> {
            if (retries == null) {
                retries = new StatementRetries(session);
            }
            return retries.awaitRetry(statement, portal, failure, session.progress() != progress, followsDdl)
                    .thenCompose(_ -> bindToCatalog(portal, rowLimit));
        });
    }

    /** Returns the lock of another transaction for which {@code statement} has to wait, if there is one. */
    private @Nullable TableLock checkTableLocks(CompiledStatement statement) {
        if (!statement.accessesRows()) {
            return null;
        }
        session.schema().provisionalChanges().checkInEffect(statement.catalog());

        return session.schema().tableLocks().findConflict(statement.catalog(), statement::conflictsWith);
    }
}
