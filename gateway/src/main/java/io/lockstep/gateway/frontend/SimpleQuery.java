package io.lockstep.gateway.frontend;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.LoopShare;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.statement.ParsedStatement;
import io.lockstep.gateway.statement.Portal;
import io.lockstep.gateway.statement.PreparedStatement;
import io.lockstep.gateway.statement.StatementExecutor;
import io.lockstep.gateway.statement.StatementRegistry;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.parser.SqlText;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import java.time.ZoneId;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs the statements of a Query message. Statements that differ only in their literals share one plan.
 *
 * @param statementListener runs before each of several statements
 */
record SimpleQuery(
        Session session, StatementRegistry registry, StatementExecutor executor, Runnable statementListener) {
    private static final Object[] NO_PARAMETERS = {};
    private static final int UNITS_PER_STATEMENT = 4000;
    private static final int BYTES_PER_STATEMENT = 56;

    /** A statement, which {@code parsed} holds as its shape if it has one. */
    private record Entry(String sql, SqlText.@Nullable Shape shape, ParsedStatement parsed) {}

    /** Only the first statement is kept in parsed form, because a message may have a million. */
    private record Script(List<String> statements, @Nullable Entry firstEntry) {}

    LoopFuture<Void> execute(String sql) {
        SessionMemory.Allocation memory = session.connection().memory().createAllocation("the text of a query");
        long textBytes = Values.estimateValueBytes(sql);
        memory.resize(textBytes);
        return SessionWork.compute(session, () -> parseScript(sql))
                .thenCompose(script -> {
                    memory.resize(textBytes + (long) BYTES_PER_STATEMENT * script.statements.size());
                    return executeScript(script);
                })
                .whenComplete((_, _) -> memory.release());
    }

    /** A syntax error anywhere prevents all statements from running. */
    private Script parseScript(String sql) {
        List<String> statements = SqlText.split(sql);
        WorkMeter meter = WorkMeter.getCurrent();
        long textBytes = meter.getAllocatedBytes();
        Entry firstEntry = statements.isEmpty() ? null : parseEntry(statements.getFirst());
        for (int index = 1; index < statements.size(); index++) {
            meter.setAllocatedBytes(textBytes);
            var _ = parseEntry(statements.get(index));
        }
        return new Script(statements, firstEntry);
    }

    private LoopFuture<Void> executeScript(Script script) {
        if (script.firstEntry == null) {
            BackendMessages.writeEmptyQueryResponse(session.output());
            return LoopFuture.DONE;
        }
        if (script.statements.size() == 1) {
            return executeEntry(script.firstEntry);
        }
        Iterator<String> statements = script.statements.iterator();
        LoopShare loopShare = new LoopShare(session);
        return Futures.repeatWhile(statements::hasNext, () -> {
            String sql = statements.next();
            statementListener.run();
            session.transaction().setContinuedByQuery(statements.hasNext());
            // These waits fail on a cancellation, so none may follow the last statement, which may have committed.
            return session.drainOutputIfFull()
                    .thenCompose(_ -> loopShare.finishStep(UNITS_PER_STATEMENT))
                    .thenCompose(_ -> SessionWork.compute(session, () -> parseEntry(sql)))
                    .thenCompose(this::executeEntry)
                    .thenCompose(_ -> executor.flushWritesIfFull());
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

    private LoopFuture<Void> executeEntry(Entry entry) {
        SqlText.Shape shape = entry.shape;
        if (shape == null) {
            return executeParsed(entry, entry.parsed);
        }
        if (session.token().isAheadOfNode() || !session.hasCurrentSchema()) {
            return executeOriginal(entry);
        }
        // If the shape fails, the original text either succeeds or gives the better error, unless it would only wait
        // again.
        return registry.prepare(entry.parsed)
                .thenCompose(statement -> bindShape(statement, shape))
                .exceptionallyCompose(failure -> Futures.hasSqlState(failure, SqlState.LOCK_NOT_AVAILABLE)
                        ? LoopFuture.failedFuture(failure)
                        : LoopFuture.completedFuture(Optional.empty()))
                .thenCompose(
                        portal -> portal.isPresent() ? executePortal(entry, portal.get()) : executeOriginal(entry));
    }

    private LoopFuture<Optional<Portal>> bindShape(PreparedStatement statement, SqlText.Shape shape) {
        ZoneId timeZone = session.settings().timeZone();
        return SessionWork.compute(session, () -> {
            if (!statement.treatsParametersAsLiterals()) {
                return Optional.empty();
            }
            Object[] parameters = new Object[shape.literals().size()];
            for (int i = 0; i < parameters.length; i++) {
                parameters[i] = TextFormat.parse(
                        shape.literals().get(i), statement.parameterTypes().get(i), timeZone);
            }
            ValueCosts.chargeRow(parameters);
            return Optional.of(new Portal(statement, parameters, FormatCodes.TEXT));
        });
    }

    private LoopFuture<Void> executeOriginal(Entry entry) {
        session.cancellation().throwIfCancelled();
        return registry.startParsing(entry.sql, List.of()).thenCompose(parsed -> executeParsed(entry, parsed));
    }

    private LoopFuture<Void> executeParsed(Entry entry, ParsedStatement parsed) {
        return registry.prepareWhenCurrent(parsed)
                .thenCompose(statement -> executePortal(entry, new Portal(statement, NO_PARAMETERS, FormatCodes.TEXT)));
    }

    private LoopFuture<Void> executePortal(Entry entry, Portal portal) {
        if (portal.parameters().decode().length
                < portal.statement().parameterTypes().size()) {
            throw new SqlException(
                    SqlState.UNDEFINED_PARAMETER,
                    "there is no parameter $"
                            + portal.statement().parameterTypes().size());
        }
        registry.addPortal("", portal);
        portal.recordExecution(session, entry.sql);
        return executor.describeAndExecute(portal);
    }
}
