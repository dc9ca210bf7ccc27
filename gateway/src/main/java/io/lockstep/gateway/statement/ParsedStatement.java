package io.lockstep.gateway.statement;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import io.lockstep.gateway.activity.QueryText;
import io.lockstep.gateway.activity.StatementCounters;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.SystemViews;
import io.lockstep.gateway.schema.CommittedCatalog;
import io.lockstep.gateway.schema.CommittedSchema;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.catalog.UndoValidator;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.parser.SqlText;
import io.lockstep.sql.plan.BoundStatement;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.SessionCommand;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.system.SystemCatalog;
import io.lockstep.sql.type.SqlType;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax of one statement, with its most recent compilation. The sessions of one event loop share it. */
public final class ParsedStatement {
    private static final SqlError SCHEMA_CHANGED =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "the schema was changed concurrently");

    private static final int MIN_BYTES = 2048;

    private final @Nullable Statement syntax;
    private final List<SqlType> declaredTypes;
    private final String text;
    private final int textLength;
    private final long syntaxBytes;
    private final boolean expandsViews;
    private long planBytes;
    private int holderCount;
    private @Nullable MemoryReservation memory;
    private @Nullable CompiledStatement compiled;
    private @Nullable StatementCounters counters;

    /** The outcome of binding. */
    private sealed interface Attempt {}

    private record Compilation(CompiledStatement statement, long sizeBytes) implements Attempt {}

    /** The outcome would depend on the uncommitted changes of another transaction, which holds {@code lock}. */
    private record Conflict(TableLock lock) implements Attempt {}

    /** Parses {@code sql}, which holds at most one statement. It may run off the loop. */
    ParsedStatement(String sql, List<SqlType> declaredTypes) {
        long previousBytes = WorkMeter.getCurrent().getAllocatedBytes();
        List<String> statements = SqlText.split(sql);
        if (statements.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        this.syntax = statements.isEmpty() ? null : SqlParser.parse(statements.getFirst());
        this.declaredTypes = declaredTypes;
        this.text = QueryText.truncate(sql);
        this.textLength = sql.length();
        this.expandsViews = false;
        // The other half was for tokens and copies of the text.
        this.syntaxBytes = (WorkMeter.getCurrent().getAllocatedBytes() - previousBytes) / 2;
    }

    /**
     * Creates a copy of {@code original} with other parameter types, and a compilation of its own.
     *
     * @param expandsViews whether the copy computes the views that it reads from their tables
     */
    ParsedStatement(ParsedStatement original, List<SqlType> declaredTypes, boolean expandsViews) {
        this.expandsViews = expandsViews;
        this.syntax = original.syntax;
        this.declaredTypes = declaredTypes;
        this.text = original.text;
        this.textLength = original.textLength;
        this.syntaxBytes = 0;
    }

    long estimateBytes() {
        return MIN_BYTES + syntaxBytes + planBytes;
    }

    /** Counts this statement until the matching {@link #release}, once for all sessions that hold it. */
    void retain(SessionMemory sessionMemory, long sharedBytes) {
        if (holderCount == 0) {
            memory = sessionMemory.reserveShared(estimateBytes(), sharedBytes, "a parsed statement");
        }
        holderCount++;
    }

    void release() {
        if (--holderCount == 0) {
            requireNonNull(memory).release();
        }
    }

    /** Returns the beginning of the statement's text. */
    String getText() {
        return text;
    }

    StatementCounters getCounters(Session session) {
        if (counters == null || !counters.isCurrentFor(session.user())) {
            // Each request of a pool may set another token.
            String query =
                    syntax instanceof Statement.Utility(var _, SessionCommand.SetSetting set) && set.value() != null
                            ? QueryText.truncate("SET " + set.name() + " = $1")
                            : CharMatcher.whitespace().trimAndCollapseFrom(text, ' ');
            counters = session.lane().statementStatistics().getCounters(session.user(), query);
        }
        return counters;
    }

    int textLength() {
        return textLength;
    }

    /** Returns the result of {@link #compile} if it is cached. */
    @Nullable
    CompiledStatement findCompiled(Session session, Catalog catalog) {
        return compiled != null
                        && isShareable(session)
                        && compiled.isValidFor(catalog, session)
                        && (catalog.tableLocks().isEmpty() || findConflict(session, compiled) == null)
                ? compiled
                : null;
    }

    /** Returns whether {@code statement} is the cached compilation, and so depends on no transaction's schema or clock. */
    boolean isSharedCompilation(CompiledStatement statement) {
        return statement.equals(compiled);
    }

    /**
     * Binds this statement to {@code catalog} and the session's settings. If it meets the uncommitted DDL of another
     * transaction, it waits for the end of that, and binds to a newer catalog.
     */
    LoopFuture<CompiledStatement> compile(Session session, Catalog catalog) {
        CompiledStatement cached = findCompiled(session, catalog);
        if (cached != null) {
            return LoopFuture.completedFuture(cached);
        }
        BindingSettings settings = BindingSettings.of(session, catalog);
        List<String> searchPath = session.getSearchPath();
        long timestamp = session.coordinator().getTimestamp();
        boolean isShared = isShareable(session);
        boolean isPrivate = !isShared && !catalog.equals(session.transaction().getPublishedCatalog());
        List<TableLock> locks = session.coordinator().isFailed()
                ? List.of()
                : session.schema().tableLocks().listOtherProvisionalLocks(catalog);
        BindingContext context = new BindingContext(catalog, locks, isPrivate, settings, searchPath, timestamp);
        LoopFuture<Attempt> outcome = Futures.call(() -> SessionWork.compute(session, () -> tryCompile(context)));
        if (isPrivate) {
            outcome = outcome.exceptionallyCompose(failure -> explainPrivateFailure(session, context, failure));
        }
        return outcome.thenCompose(attempt -> switch (attempt) {
            case Conflict(TableLock lock) -> compileAfterRelease(session, lock, isPrivate);
            case Compilation(CompiledStatement statement, long sizeBytes) -> {
                planBytes = sizeBytes;
                boolean dependsOnSession = context.hasReadClock
                        || (context.committed != null && !catalog.tableLocks().isEmpty());
                if (isShared && !dependsOnSession && !statement.needsCompleteCatalog()) {
                    compiled = statement;
                }
                // A statement of a private catalog is bound to the published one before it accesses rows.
                TableLock conflict = locks.isEmpty() || isPrivate ? null : findConflict(session, statement);
                yield conflict == null
                        ? LoopFuture.completedFuture(statement)
                        : compileAfterRelease(session, conflict, false);
            }
        });
    }

    /** Fails with 40001 instead of {@code failure} if the statement needs a change of another session, which the private catalog lacks. */
    private LoopFuture<Attempt> explainPrivateFailure(Session session, BindingContext context, Throwable failure) {
        Catalog base = session.schema().findPrivateBase();
        Catalog current = session.transaction().getPublishedCatalog();
        if (base == null || base.version() == current.version()) {
            return LoopFuture.failedFuture(failure);
        }
        return SessionWork.compute(
                        session, () -> !canBind(context.withCatalog(base)) && canBind(context.withCatalog(current)))
                .thenCompose(
                        isOutdated -> LoopFuture.failedFuture(isOutdated ? new SqlException(SCHEMA_CHANGED) : failure));
    }

    private boolean canBind(BindingContext context) {
        try {
            var _ = bind(context);
            return true;
        } catch (SqlException _) {
            return false;
        }
    }

    private LoopFuture<CompiledStatement> compileAfterRelease(Session session, TableLock lock, boolean isPrivate) {
        return session.schema().tableLocks().awaitRelease(lock).thenCompose(_ -> {
            if (isPrivate) {
                throw new SqlException(SCHEMA_CHANGED);
            }
            Transaction transaction = session.transaction();
            return compile(
                    session, isShareable(session) ? transaction.getCatalog() : transaction.getPublishedCatalog());
        });
    }

    private static @Nullable TableLock findConflict(Session session, CompiledStatement statement) {
        return session.schema()
                .tableLocks()
                .findConflict(statement.catalog(), lock -> lock.undo() != null && statement.conflictsWith(lock));
    }

    /** It may run off the loop. */
    private Attempt tryCompile(BindingContext context) {
        Catalog catalog = context.catalog;
        try {
            BoundStatement bound = bind(context);
            TableLock conflict = bound.command() instanceof Command.Ddl ddl ? findDdlConflict(context, ddl) : null;
            if (conflict != null) {
                return new Conflict(conflict);
            }
            BindingSettings settings = context.settings;
            List<String> searchPath = context.searchPath;
            long timestamp = context.timestamp;
            var statement = new CompiledStatement(
                    catalog,
                    settings,
                    bound,
                    newer -> bind(new BindingContext(newer, List.of(), false, settings, searchPath, timestamp)));
            return new Compilation(statement, WorkMeter.getCurrent().getAllocatedBytes());
        } catch (SqlException e) {
            TableLock committing = context.committed != null && e.error().equals(CommittedCatalog.COMMIT_PENDING)
                    ? context.committed.committingLock()
                    : null;
            return new Conflict(
                    committing != null
                            ? committing
                            : CommittedSchema.findCause(e, catalog, context.locks, committed -> {
                                if (bind(context.withCatalog(committed)).command() instanceof Command.Ddl ddl
                                        && ddl.change() != null) {
                                    var _ = committed.apply(ddl.change());
                                }
                            }));
        }
    }

    /** Returns a lock that protects what {@code ddl} changes, or whose rollback would change what IF [NOT] EXISTS has found. */
    private @Nullable TableLock findDdlConflict(BindingContext context, Command.Ddl ddl) {
        Catalog catalog = context.catalog;
        for (TableLock lock : context.locks) {
            CatalogChange change = ddl.change();
            if ((change != null && UndoValidator.conflictsWith(lock, catalog, catalog.apply(change)))
                    || (!ddl.notices().isEmpty()
                            && !hasNotices(
                                    context.withCatalog(catalog.revertProvisional(List.of(lock))), ddl.notices()))) {
                return lock;
            }
        }
        return null;
    }

    private boolean hasNotices(BindingContext context, List<String> notices) {
        try {
            return bind(context).command() instanceof Command.Ddl ddl
                    && ddl.notices().equals(notices);
        } catch (SqlException _) {
            return false;
        }
    }

    /** The versions of a transaction's private catalogs are not unique. */
    private static boolean isShareable(Session session) {
        return !session.schema().hasUnpublishedChanges();
    }

    private BoundStatement bind(BindingContext context) {
        if (syntax == null) {
            return CompiledStatement.EMPTY_STATEMENT;
        }
        Analyzer analyzer = new Analyzer(context.catalog, SystemViews.COLUMNS, context);
        return expandsViews
                ? analyzer.analyzeWithExpandedViews(syntax, declaredTypes)
                : analyzer.analyze(syntax, declaredTypes);
    }

    /** Evaluates literals. It knows no session, since other sessions reuse the result. */
    private static final class BindingContext implements EvaluationContext {
        final Catalog catalog;

        /** The locks of other transactions, whose changes the catalog functions do not show. */
        final List<TableLock> locks;

        final boolean isPrivate;
        final BindingSettings settings;
        final List<String> searchPath;
        final long timestamp;
        boolean hasReadClock;

        /** Present once a catalog function has been called. */
        @Nullable
        CommittedCatalog committed;

        BindingContext(
                Catalog catalog,
                List<TableLock> locks,
                boolean isPrivate,
                BindingSettings settings,
                List<String> searchPath,
                long timestamp) {
            this.catalog = catalog;
            this.locks = locks;
            this.isPrivate = isPrivate;
            this.settings = settings;
            this.searchPath = searchPath;
            this.timestamp = timestamp;
        }

        BindingContext withCatalog(Catalog other) {
            return new BindingContext(other, locks, isPrivate, settings, searchPath, timestamp);
        }

        @Override
        public long getTransactionTimestamp() {
            hasReadClock = true;
            return timestamp;
        }

        @Override
        public ZoneId getTimeZone() {
            return settings.timeZone();
        }

        @Override
        public List<String> getSearchPath() {
            return searchPath;
        }

        @Override
        public @Nullable Object callSessionFunction(String name, Object[] arguments) {
            if (!SystemCatalog.hasFunction(name)) {
                return EvaluationContext.super.callSessionFunction(name, arguments);
            }
            if (committed == null) {
                committed = CommittedCatalog.create(catalog, locks, isPrivate);
            }
            return committed.callFunction(searchPath, name, arguments);
        }
    }
}
