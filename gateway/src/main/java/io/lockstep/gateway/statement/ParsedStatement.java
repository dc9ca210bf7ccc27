package io.lockstep.gateway.statement;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.query.SystemViews;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.analyzer.Analyzer;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.parser.SqlText;
import io.lockstep.sql.plan.BoundStatement;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.system.SystemCatalog;
import io.lockstep.sql.type.SqlType;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax of one statement, with its most recent compilation. The sessions of one event loop share it. */
public final class ParsedStatement {
    private static final int MIN_BYTES = 2048;

    private final @Nullable Statement syntax;
    private final List<SqlType> declaredTypes;
    private final int textLength;
    private final long syntaxBytes;
    private long planBytes;
    private int holderCount;
    private @Nullable MemoryReservation memory;
    private @Nullable CompiledStatement compiled;

    private record Compilation(CompiledStatement statement, long sizeBytes) {}

    /** Parses {@code sql}, which holds at most one statement. It may run off the loop. */
    ParsedStatement(String sql, List<SqlType> declaredTypes) {
        long previousBytes = WorkMeter.getCurrent().getAllocatedBytes();
        List<String> statements = SqlText.split(sql);
        if (statements.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        this.syntax = statements.isEmpty() ? null : SqlParser.parse(statements.getFirst());
        this.declaredTypes = declaredTypes;
        this.textLength = sql.length();
        // The other half was for tokens and copies of the text.
        this.syntaxBytes = (WorkMeter.getCurrent().getAllocatedBytes() - previousBytes) / 2;
    }

    /** Creates a copy of {@code original} with other parameter types, and a compilation of its own. */
    ParsedStatement(ParsedStatement original, List<SqlType> declaredTypes) {
        this.syntax = original.syntax;
        this.declaredTypes = declaredTypes;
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

    int textLength() {
        return textLength;
    }

    /** Returns the result of {@link #compile} if it is cached. */
    @Nullable
    CompiledStatement findCompiled(Session session, Catalog catalog) {
        return compiled != null
                        && isShareable(session)
                        && compiled.isValidFor(catalog, session.settings().timeZone())
                ? compiled
                : null;
    }

    /** Returns whether {@code statement} is the cached compilation, and so depends on no transaction's schema or clock. */
    boolean isSharedCompilation(CompiledStatement statement) {
        return statement.equals(compiled);
    }

    /** Binds this statement to {@code catalog} and the session's time zone. */
    LoopFuture<CompiledStatement> compile(Session session, Catalog catalog) {
        CompiledStatement cached = findCompiled(session, catalog);
        if (cached != null) {
            return LoopFuture.completedFuture(cached);
        }
        ZoneId timeZone = session.settings().timeZone();
        long timestamp = session.coordinator().getTimestamp();
        boolean isShared = isShareable(session);
        BindingContext context = new BindingContext(catalog, timeZone, timestamp);
        return SessionWork.compute(session, () -> {
                    var statement = new CompiledStatement(
                            catalog,
                            timeZone,
                            bind(context),
                            newer -> bind(new BindingContext(newer, timeZone, timestamp)));
                    return new Compilation(statement, WorkMeter.getCurrent().getAllocatedBytes());
                })
                .thenApply(result -> {
                    planBytes = result.sizeBytes();
                    if (isShared && !context.hasReadClock && !result.statement().needsCompleteCatalog()) {
                        compiled = result.statement();
                    }
                    return result.statement();
                });
    }

    /** The versions of a transaction's private catalogs are not unique. */
    private static boolean isShareable(Session session) {
        return !session.schema().hasUnpublishedChanges();
    }

    private BoundStatement bind(BindingContext context) {
        return syntax == null
                ? CompiledStatement.EMPTY_STATEMENT
                : new Analyzer(context.catalog, SystemViews.COLUMNS, context).analyze(syntax, declaredTypes);
    }

    /** Evaluates literals. It knows no session, since other sessions reuse the result. */
    private static final class BindingContext implements EvaluationContext {
        final Catalog catalog;
        final ZoneId timeZone;
        final long timestamp;
        boolean hasReadClock;

        BindingContext(Catalog catalog, ZoneId timeZone, long timestamp) {
            this.catalog = catalog;
            this.timeZone = timeZone;
            this.timestamp = timestamp;
        }

        @Override
        public long getTransactionTimestamp() {
            hasReadClock = true;
            return timestamp;
        }

        @Override
        public ZoneId getTimeZone() {
            return timeZone;
        }

        @Override
        public @Nullable Object callSessionFunction(String name, Object[] arguments) {
            return SystemCatalog.hasFunction(name)
                    ? new SystemCatalog(catalog).callFunction(name, arguments)
                    : EvaluationContext.super.callSessionFunction(name, arguments);
        }
    }
}
