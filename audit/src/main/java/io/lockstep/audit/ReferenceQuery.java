package io.lockstep.audit;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.TableRowSource;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.executor.ExecutionResources;
import io.lockstep.sql.executor.QueryExecution;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Computes the expected rows of a dataflow from its tables at one cut, with the batch executor. */
final class ReferenceQuery {
    private ReferenceQuery() {}

    /** Passes every row of {@code plan} to {@code onRow}. The caller pins {@code cut}. */
    static Cancellable start(
            AuditContext context,
            Plan plan,
            Cut cut,
            AuditMode mode,
            Consumer<Object[]> onRow,
            Runnable onEnd,
            Consumer<SqlError> onError) {
        RowSource rows = new QueryExecution(
                breakLimitTies(plan),
                EvaluationContext.EMPTY,
                query -> new TableRowSource(context.scanner(), cut, query, EvaluationContext.EMPTY),
                new ExecutionResources(
                        context.loop(),
                        context.runtime().disk(),
                        context.memory(),
                        mode == AuditMode.BACKGROUND ? new ThrottledExecutor(context.loop()) : context.loop()));
        readPages(rows, onRow, onEnd, onError);
        return rows::close;
    }

    private static void readPages(
            RowSource rows, Consumer<Object[]> onRow, Runnable onEnd, Consumer<SqlError> onError) {
        rows.fetch(
                page -> {
                    page.rows().forEach(onRow);
                    if (page.isLast()) {
                        onEnd.run();
                    } else {
                        readPages(rows, onRow, onEnd, onError);
                    }
                },
                onError);
    }

    /** SQL lets LIMIT choose among tied rows, but a view orders them by all columns. */
    private static Plan breakLimitTies(Plan plan) {
        Plan rewritten = Plans.mapInputs(plan, ReferenceQuery::breakLimitTies);
        return rewritten instanceof Plan.Limit ? Plans.mapInputs(rewritten, ReferenceQuery::makeOrderTotal) : rewritten;
    }

    private static Plan makeOrderTotal(Plan plan) {
        if (plan instanceof Plan.Project) {
            return Plans.mapInputs(plan, ReferenceQuery::makeOrderTotal);
        }
        Stream<SortKey> allColumns =
                Plans.getOrdinals(plan.types().size()).stream().map(SortKey::ascending);
        return new Plan.Sort(
                plan instanceof Plan.Sort sort ? sort.input() : plan,
                Stream.concat(findOrder(plan).stream(), allColumns).toList());
    }

    private static List<SortKey> findOrder(Plan plan) {
        return switch (plan) {
            case Plan.Sort sort -> sort.keys();
            case Plan.Filter _, Plan.Limit _ -> findOrder(Plans.getInputs(plan).getFirst());
            default -> List.of();
        };
    }
}
