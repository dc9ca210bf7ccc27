package io.lockstep.gateway.statement;

import io.lockstep.gateway.query.SystemViews;
import io.lockstep.gateway.session.Session;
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
    private final @Nullable Statement syntax;
    private final List<SqlType> declaredTypes;
    private final int textLength;
    private @Nullable CompiledStatement compiled;

    /** Parses {@code sql}, which holds at most one statement. */
    ParsedStatement(String sql, List<SqlType> declaredTypes) {
        List<String> statements = SqlText.split(sql);
        if (statements.size() > 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        this.syntax = statements.isEmpty() ? null : SqlParser.parse(statements.getFirst());
        this.declaredTypes = declaredTypes;
        this.textLength = sql.length();
    }

    int textLength() {
        return textLength;
    }

    /** Returns this statement bound to {@code catalog} and the session's time zone. */
    CompiledStatement compile(Session session, Catalog catalog) {
        ZoneId timeZone = session.settings().timeZone();
        // The versions of a transaction's private catalogs are not unique.
        boolean isShared = !session.transaction().hasUnpublishedSchema();
        if (isShared && compiled != null && compiled.isValidFor(catalog, timeZone)) {
            return compiled;
        }
        long timestamp = session.transaction().getTimestamp();
        BindingContext context = new BindingContext(catalog, timeZone, timestamp);
        CompiledStatement result = new CompiledStatement(
                catalog, timeZone, bind(context), newer -> bind(new BindingContext(newer, timeZone, timestamp)));
        if (isShared && !context.hasReadClock && !result.needsCompleteCatalog()) {
            compiled = result;
        }
        return result;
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
