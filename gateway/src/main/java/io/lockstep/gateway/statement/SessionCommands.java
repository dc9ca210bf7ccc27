package io.lockstep.gateway.statement;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.query.RouteDescriber;
import io.lockstep.gateway.session.CutCoverage;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.Transaction;
import io.lockstep.gateway.settings.Setting;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.SessionCommand;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statements that only concern the session: transaction control, settings and prepared statements. */
final class SessionCommands {
    private static final String ALL = "all";

    private SessionCommands() {}

    /** Executes a command that returns no rows, other than COMMIT. */
    static LoopFuture<?> execute(Session session, StatementRegistry registry, SessionCommand command) {
        Transaction transaction = session.transaction();
        switch (command) {
            case SessionCommand.Begin begin -> transaction.begin(begin.modes());
            case SessionCommand.Rollback _ -> {
                warnIfOutsideBlock(session);
                return session.coordinator().rollBack();
            }
            case SessionCommand.Savepoint(String name) -> transaction.createSavepoint(name, registry.createSavepoint());
            case SessionCommand.ReleaseSavepoint(String name) ->
                session.coordinator().releaseSavepoint(name);
            case SessionCommand.RollbackToSavepoint(String name) -> transaction.rollBackToSavepoint(name);
            case SessionCommand.SetTransaction set
            when set.isSessionDefault() -> session.parameters().setDefaultModes(set.modes());
            case SessionCommand.SetTransaction set -> {
                warnIfOutsideBlock(session);
                transaction.isolation().setModes(set.modes());
            }
            case SessionCommand.SetSetting set -> session.parameters().set(set.name(), set.value(), set.isLocal());
            case SessionCommand.SetConstraints set -> {
                warnIfOutsideBlock(session);
                return transaction.constraints().setModes(set.names(), set.isDeferred());
            }
            case SessionCommand.ResetAll _ -> session.parameters().resetAll();
            case SessionCommand.Prepare prepare -> {
                return registry.startParsing(prepare.sql(), prepare.parameterTypes())
                        .thenCompose(registry::prepare)
                        .thenAccept(statement -> registry.addStatement(prepare.name(), statement));
            }
            case SessionCommand.Deallocate deallocate
            when deallocate.name() != null -> {
                String name = requireNonNull(deallocate.name());
                var _ = registry.getStatement(name);
                registry.closeStatement(name);
            }
            case SessionCommand.Deallocate _ -> registry.closeNamedStatements();
            case SessionCommand.CloseCursor close
            when close.name() != null -> {
                String name = requireNonNull(close.name());
                var _ = registry.getPortal(name);
                registry.closePortal(name);
            }
            case SessionCommand.CloseCursor _ -> registry.closePortals(true);
            case SessionCommand.HoldSnapshot _ -> {
                session.coordinator().checkInBlock("LOCK TABLE");
                if (!transaction.isolation().holdsOneCut()) {
                    throw SqlException.unsupported("LOCK TABLE outside a read-only transaction");
                }
                return transaction
                        .isolation()
                        .acquireSnapshot(CutCoverage.ALL_SHARDS)
                        .thenAccept(transaction.isolation()::releaseSnapshot);
            }
            case SessionCommand.DiscardAll _ -> {
                return discardAll(session, registry);
            }
            case SessionCommand.Commit _, SessionCommand.Show _, SessionCommand.Fetch _ ->
                throw new IllegalArgumentException("unexpected command " + command);
        }
        return LoopFuture.DONE;
    }

    static void warnIfOutsideBlock(Session session) {
        if (!session.coordinator().isInBlock()) {
            session.sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
        }
    }

    static List<ResultColumn> describeShow(String name) {
        Setting setting = Setting.findByName(name);
        Stream<String> columnNames = name.equals(ALL)
                ? Stream.of("name", "setting")
                : Stream.of(setting == null ? name : setting.parameterName());
        return columnNames.map(column -> ResultColumn.of(column, SqlType.TEXT)).toList();
    }

    static LoopFuture<RowSource> show(Session session, String name, @Nullable Command previousCommand) {
        if (name.equals(ALL)) {
            return LoopFuture.completedFuture(RowSource.of(session.parameters().listValues()));
        }
        LoopFuture<String> text = name.equals("lockstep.route")
                ? LoopFuture.completedFuture(
                        RouteDescriber.describeRoute(session.lane().cluster().metadata(), previousCommand))
                : session.parameters().fetch(name);
        return text.thenApply(value -> RowSource.of(List.<Object[]>of(new Object[] {value})));
    }

    /** Keeps the token: a pool's next user may see newer data than it needs, but never older. */
    private static LoopFuture<?> discardAll(Session session, StatementRegistry registry) {
        session.coordinator().checkOutsideBlock("DISCARD ALL");
        registry.closePortals(true);
        registry.closeNamedStatements();
        session.parameters().resetAll();
        session.sequenceValues().clear();
        return session.getAdvisoryLocks().releaseSessionLocks();
    }
}
