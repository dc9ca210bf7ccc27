package io.lockstep.gateway.statement;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.query.Explainer;
import io.lockstep.gateway.session.Session;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.plan.Command;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** EXPLAIN ANALYZE: runs a statement, discards its rows, and returns its plan with what the execution read and took. */
final class ExplainAnalyze {
    private ExplainAnalyze() {}

    static LoopFuture<RowSource> execute(
            Session session, CompiledStatement statement, Command.Explain explain, Portal portal) {
        List<Object[]> lines = new ArrayList<>(Explainer.explain(session, explain.statement()));
        Map<String, Long> rowCountsByRelation = new LinkedHashMap<>();
        session.activity()
                .setScanListener(
                        (relation, rowCount) -> rowCountsByRelation.merge(relation, (long) rowCount, Long::sum));
        long startNanos = session.lane().loop().nowNanos();
        return Futures.call(() -> statement.findWritePlan() == null
                        ? countResultRows(session, statement, portal)
                        : countWrittenRows(session, statement, portal))
                .whenComplete((_, _) -> session.activity().setScanListener(null))
                .thenApply(rowCount -> {
                    double elapsedMillis = (session.lane().loop().nowNanos() - startNanos) / 1e6;
                    rowCountsByRelation.forEach((relation, count) ->
                            lines.add(new Object[] {"Rows Received from " + relation + ": " + count}));
                    lines.add(new Object[] {"Rows: " + rowCount});
                    lines.add(new Object[] {String.format(Locale.ROOT, "Execution Time: %.3f ms", elapsedMillis)});
                    return RowSource.of(lines);
                });
    }

    private static LoopFuture<Long> countResultRows(Session session, CompiledStatement statement, Portal portal) {
        return Cursors.openQuery(session, statement, portal).thenCompose(rows -> {
            ResultCursor cursor = new ResultCursor(rows, "SELECT");
            portal.setCursor(cursor);
            return cursor.sendRows(session, ResultCursor.ALL_ROWS, (_, _) -> {});
        });
    }

    private static LoopFuture<Long> countWrittenRows(Session session, CompiledStatement statement, Portal portal) {
        return statement
                .getWrite()
                .execute(session, portal.parameters())
                .thenCompose(outcome -> session.coordinator().rows().flush().thenApply(_ -> outcome.countRows()));
    }
}
