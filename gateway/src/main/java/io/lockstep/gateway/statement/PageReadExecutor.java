package io.lockstep.gateway.statement;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.lane.GatewayMetrics;
import io.lockstep.gateway.query.PageRead;
import io.lockstep.gateway.query.ReadAhead;
import io.lockstep.gateway.session.Session;
import io.lockstep.pgwire.PackedParameters;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Privilege;
import org.jspecify.annotations.Nullable;

/** Executes the statements of one session that are {@link PageRead}s. */
final class PageReadExecutor {
    private final Session session;
    private final StatementRegistry registry;
    private final LazyTransaction transaction;
    private final EventLoop loop;
    private final GatewayMetrics.OperationMeter meter;
    private @Nullable ReadAhead readAhead;

    PageReadExecutor(Session session, StatementRegistry registry) {
        this.session = session;
        this.registry = registry;
        this.transaction = registry.transaction();
        this.loop = session.lane().loop();
        this.meter = session.lane().resources().metrics().reads();
    }

    /** Returns the current compilation of {@code prepared} if it is a page read that may run without a transaction. */
    @Nullable
    CompiledStatement findStandaloneQuery(PreparedStatement prepared) {
        CompiledStatement statement = prepared.compiled();
        PageRead pageRead = statement.pageRead();
        return pageRead != null
                        && pageRead.isDeterministic()
                        && prepared.parsed().isSharedCompilation(statement)
                        && statement.isValidFor(
                                session.lane().cluster().metadata().catalog(), session)
                        && statement.catalog().tableLocks().isEmpty()
                        && statement.requiredPrivilege() == Privilege.READ
                        && (session.hasPrivilege(Privilege.READ)
                                || session.findMissingGrant(statement.bound().requiredGrants()) == null)
                        && pageRead.isAvailable(session)
                ? statement
                : null;
    }

    boolean canExecute(CompiledStatement statement) {
        PageRead pageRead = statement.pageRead();
        return pageRead != null && pageRead.isAvailable(session);
    }

    /** Runs a statement that {@link #findStandaloneQuery} or {@link #canExecute} has just accepted. */
    LoopFuture<Void> execute(CompiledStatement statement, Portal portal) {
        PageRead pageRead = requireNonNull(statement.pageRead());
        long startNanos = meter.start(loop);
        transaction.recordPageRead();
        LoopFuture<Void> outcome =
                transaction.isStarted() && session.transaction().isolation().holdsOneCut()
                        ? pageRead.executeAtSnapshot(session, portal.parameters(), portal.formats())
                        : pageRead.execute(session, portal.parameters(), portal.formats(), readAhead);
        if (outcome.hasSucceeded()) {
            meter.finish(loop, startNanos);
            return outcome;
        }
        boolean startsReadAhead = pageRead.isForwarded() && (readAhead == null || !readAhead.isInUse());
        return outcome.thenRun(() -> {
            meter.finish(loop, startNanos);
            if (startsReadAhead) {
                startReadAhead();
            }
        });
    }

    /** Starts the pipelined page reads that follow a forwarded one, at the cut that it has just returned. */
    private void startReadAhead() {
        if (session.coordinator().isInBlock()) {
            return;
        }
        ReadAhead reads = new ReadAhead(session);
        PackedParameters parameters = new PackedParameters();
        session.connection().peekBinds(message -> {
            PreparedStatement next = registry.getStatement(message.statementName());
            CompiledStatement compiled =
                    next.findCompiled(session, session.transaction().getCatalog());
            PageRead pageRead = compiled == null ? null : compiled.pageRead();
            if (pageRead == null) {
                return false;
            }
            message.readParameters(next.parameterTypes(), session.settings().timeZone(), parameters);
            return reads.startRead(
                    pageRead,
                    parameters,
                    message.readResultFormats(next.columns().size(), next.getLastFormats()));
        });
        readAhead = reads;
    }
}
