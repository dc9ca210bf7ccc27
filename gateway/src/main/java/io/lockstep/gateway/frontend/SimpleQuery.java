package io.lockstep.gateway.frontend;

import com.google.common.collect.Lists;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.statement.ParsedStatement;
import io.lockstep.gateway.statement.Portal;
import io.lockstep.gateway.statement.PreparedStatement;
import io.lockstep.gateway.statement.StatementExecutor;
import io.lockstep.gateway.statement.StatementRegistry;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.parser.SqlText;
import io.lockstep.sql.type.TextFormat;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs the statements of a Query message. Statements that differ only in their literals share one plan. */
record SimpleQuery(Session session, StatementRegistry registry, StatementExecutor executor) {
    private static final Object[] NO_PARAMETERS = {};

    /** A statement, which {@code parsed} holds as its shape if it has one. */
    private record Entry(String sql, SqlText.@Nullable Shape shape, ParsedStatement parsed) {}

    CompletableFuture<Void> execute(String sql) {
        // A syntax error anywhere prevents all statements from running.
        List<Entry> entries = List.copyOf(Lists.transform(SqlText.split(sql), this::parseEntry));
        if (entries.isEmpty()) {
            BackendMessages.writeEmptyQueryResponse(session.output());
        }
        return entries.size() == 1 ? executeEntry(entries.getFirst()) : executeEntries(entries.iterator());
    }

    private CompletableFuture<Void> executeEntries(Iterator<Entry> entries) {
        return Futures.repeatWhile(entries::hasNext, () -> {
            Entry entry = entries.next();
            session.transaction().setContinuedByQuery(entries.hasNext());
            return executeEntry(entry)
                    .thenCompose(_ -> executor.flushWritesIfFull())
                    .thenCompose(_ -> session.drainOutputIfFull());
        });
    }

    private Entry parseEntry(String sql) {
        SqlText.Shape shape = SqlText.normalize(sql);
        if (shape != null) {
            try {
                return new Entry(sql, shape, registry.parse(shape.sql(), shape.types()));
            } catch (SqlException _) {
                // Either the literal cannot be a parameter, or the original text gives the better error.
            }
        }
        return new Entry(sql, null, registry.parse(sql, List.of()));
    }

    private CompletableFuture<Void> executeEntry(Entry entry) {
        Portal portal =
                entry.shape == null || session.token().isAheadOfNode() ? null : tryBindShape(entry.parsed, entry.shape);
        if (portal != null) {
            return executePortal(portal);
        }
        return registry.prepareWhenCurrent(entry.shape == null ? entry.parsed : registry.parse(entry.sql, List.of()))
                .thenCompose(statement -> executePortal(new Portal(statement, NO_PARAMETERS, FormatCodes.TEXT)));
    }

    private @Nullable Portal tryBindShape(ParsedStatement parsed, SqlText.Shape shape) {
        try {
            PreparedStatement statement = registry.prepare(parsed);
            if (!statement.treatsParametersAsLiterals()) {
                return null;
            }
            Object[] parameters = new Object[shape.literals().size()];
            for (int i = 0; i < parameters.length; i++) {
                parameters[i] = TextFormat.parse(
                        shape.literals().get(i),
                        statement.parameterTypes().get(i),
                        session.settings().timeZone());
            }
            return new Portal(statement, parameters, FormatCodes.TEXT);
        } catch (SqlException _) {
            return null;
        }
    }

    private CompletableFuture<Void> executePortal(Portal portal) {
        if (portal.parameters().length < portal.statement().parameterTypes().size()) {
            throw new SqlException(
                    SqlState.UNDEFINED_PARAMETER,
                    "there is no parameter $"
                            + portal.statement().parameterTypes().size());
        }
        registry.addPortal("", portal);
        return executor.describeAndExecute(portal);
    }
}
