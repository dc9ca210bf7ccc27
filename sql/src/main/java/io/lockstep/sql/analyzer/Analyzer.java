package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.BoundStatement;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.LockingQuery;
import io.lockstep.sql.plan.Optimizer;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.SessionCommand;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds parsed statements under one catalog version. */
public final class Analyzer {
    private final Catalog catalog;
    private final Map<String, List<ResultColumn>> systemViews;
    private final EvaluationContext session;

    /**
     * Creates an analyzer.
     *
     * @param systemViews the columns of the system relations that the caller serves, by qualified name
     * @param session supplies the time zone of literals, and {@code now()} for the default of an added column
     */
    public Analyzer(Catalog catalog, Map<String, List<ResultColumn>> systemViews, EvaluationContext session) {
        this.catalog = catalog;
        this.systemViews = systemViews;
        this.session = session;
    }

    /** Binds {@code statement}, inferring the type of each parameter that {@code declaredTypes} omits or has as unknown. */
    public BoundStatement analyze(Statement statement, List<SqlType> declaredTypes) {
        return bindStatement(statement, new Analysis(catalog, systemViews, session, declaredTypes));
    }

    /** Like {@link #analyze}, for a query or write that computes the views that it reads from their tables. */
    public BoundStatement analyzeWithExpandedViews(Statement statement, List<SqlType> declaredTypes) {
        Analysis analysis = new Analysis(catalog, systemViews, session, declaredTypes);
        analysis.getRelations().enableViewExpansion();
        return bindStatement(statement, analysis);
    }

    /** Loads the grammar, the functions and the system relations, which would otherwise stall the first statement's event loop. */
    public static void warmUp() {
        SqlParser.parse("INSERT INTO t (a) VALUES (1) ON CONFLICT (a) DO UPDATE SET a = 1 RETURNING a");
        SqlParser.parse("UPDATE t SET a = 1 WHERE a = 1");
        SqlParser.parse("DELETE FROM t WHERE a = 1");
        new Analyzer(Catalog.EMPTY, Map.of(), EvaluationContext.EMPTY).analyze(SqlParser.parse("""
        SELECT count(*) + 1 FROM pg_class c JOIN pg_am a ON a.oid = c.relam LEFT JOIN (SELECT 1) s ON true
        WHERE relkind = 'r' GROUP BY amname ORDER BY 1 LIMIT 1
        """), List.of());
    }

    private static BoundCommand bind(Statement statement, Analysis analysis) {
        return switch (statement) {
            case Statement.Utility utility -> BoundCommand.withoutRows(utility.command());
            case Statement.Definition definition ->
                BoundCommand.withoutRows(new DdlBinder(analysis).bind(definition.ddl()));
            case Statement.Select select -> bindSelect(select.query(), analysis);
            case Statement.Insert insert -> new InsertBinder(analysis, insert.target()).bind(insert);
            case Statement.Update update -> ModificationBinder.bindUpdate(analysis, update);
            case Statement.Delete delete -> ModificationBinder.bindDelete(analysis, delete);
            case Statement.CopyFrom copy ->
                BoundCommand.withoutRows(new InsertBinder(
                                analysis,
                                new Statement.Target(copy.table(), copy.table().name(), List.of()))
                        .bindCopy(copy));
            case Statement.CopyTo copy -> {
                BoundQuery query = bindResult(copy.query(), analysis);
                yield BoundCommand.withoutRows(new Command.CopyTo(query.plan(), query.columns(), copy.options()));
            }
            case Statement.Export export ->
                BoundCommand.withoutRows(new Command.Export(
                        export.storageId(),
                        export.firstShardId(),
                        export.lastShardId(),
                        export.snapshot(),
                        export.options()));
            case Statement.Subscribe subscribe -> {
                List<Integer> relationIds = subscribe.relations().stream()
                        .map(name ->
                                analysis.getRelations().getStoredRelation(name).id())
                        .distinct()
                        .sorted()
                        .toList();
                relationIds.forEach(id -> analysis.getRelations().requireGrant(id, Grant.Operation.SELECT));
                yield BoundCommand.withoutRows(
                        new Command.Subscribe(relationIds, subscribe.afterCut(), subscribe.options()));
            }
            case Statement.Lock lock -> {
                lock.names().forEach(name -> analysis.getRelations().scanRelation(name, UnaryOperator.identity()));
                yield BoundCommand.withoutRows(new SessionCommand.HoldSnapshot());
            }
            case Statement.Explain explain ->
                new BoundCommand(
                        new Command.Explain(bindStatement(explain.statement(), analysis), explain.executes()),
                        List.of(ResultColumn.of("QUERY PLAN", SqlType.TEXT)));
            case Statement.DeclareCursor declare ->
                BoundCommand.withoutRows(new Command.DeclareCursor(
                        declare.name(), declare.isHoldable(), bindStatement(declare.query(), analysis)));
            case Statement.Execute execute ->
                BoundCommand.withoutRows(new Command.Execute(execute.name(), bindArguments(execute, analysis)));
        };
    }

    private static BoundStatement bindStatement(Statement statement, Analysis analysis) {
        requireWriteGrants(statement, analysis.getRelations());
        BoundCommand bound = bind(statement, analysis);

        return new BoundStatement(
                bound.command(),
                statement.tag(),
                analysis.getParameterTypes(),
                bound.columns(),
                analysis.treatsParametersAsLiterals(),
                analysis.getRelations().listRequiredGrants(),
                planLockingQueries(bound.command(), analysis));
    }

    private static List<LockingQuery> planLockingQueries(Command command, Analysis analysis) {
        if (analysis.getLockingPlanners().isEmpty()) {
            return List.of();
        }
        int parameterCount = analysis.getParameterTypes().size();
        List<LockingQuery> queries = analysis.getLockingPlanners().stream()
                .map(planner -> planner.createQuery(parameterCount))
                .toList();
        return switch (command) {
            case Command.Query query -> LockingQuery.selectReadQueries(queries, query.plan());
            case Command.Write write -> LockingQuery.selectReadQueries(queries, write.combineReads());
            case Command.CopyTo copy -> LockingQuery.selectReadQueries(queries, copy.plan());
            case Command.DeclareCursor cursor -> cursor.query().lockingQueries();
            case Command.Explain explain ->
                explain.executes() ? explain.statement().lockingQueries() : List.of();
            default -> throw SqlException.unsupported("FOR UPDATE in a definition");
        };
    }

    private static void requireWriteGrants(Statement statement, RelationResolver relations) {
        BiConsumer<RelationName, Grant.Operation> require = (name, operation) ->
                relations.requireGrant(relations.getTable(name).id(), operation);
        BiConsumer<Statement.Target, Grant.Operation> requireForTarget = (target, operation) -> {
            require.accept(target.table(), operation);
            if (!target.returning().isEmpty()) {
                require.accept(target.table(), Grant.Operation.SELECT);
            }
        };
        switch (statement) {
            case Statement.Insert insert -> {
                requireForTarget.accept(insert.target(), Grant.Operation.INSERT);
                if (insert.onConflict() != null
                        && !insert.onConflict().assignments().isEmpty()) {
                    require.accept(insert.target().table(), Grant.Operation.UPDATE);
                    require.accept(insert.target().table(), Grant.Operation.SELECT);
                }
            }
            case Statement.Update update -> requireForTarget.accept(update.target(), Grant.Operation.UPDATE);
            case Statement.Delete delete -> requireForTarget.accept(delete.target(), Grant.Operation.DELETE);
            case Statement.CopyFrom copy -> require.accept(copy.table(), Grant.Operation.INSERT);
            default -> {}
        }
    }

    private static List<Expression> bindArguments(Statement.Execute execute, Analysis analysis) {
        List<Expression> arguments =
                new TermBinder(analysis, Scope.EMPTY, "EXECUTE parameters").bindAll(execute.arguments());
        if (arguments.stream().anyMatch(Expressions::containsSubquery)) {
            throw SqlException.unsupported("a subquery in an EXECUTE parameter");
        }
        return arguments;
    }

    private static BoundCommand bindSelect(QuerySyntax syntax, Analysis analysis) {
        if (!(syntax instanceof QuerySyntax.Locking locking)) {
            return createQuery(bindResult(syntax, analysis), null);
        }
        BoundQuery body = new QueryBinder(analysis, Scope.EMPTY).bind(locking.body());
        BoundQuery lockedRows = LockingPlanner.bind(analysis, locking, body);
        // One request can take the lock on one value and read its rows.
        BoundQuery result = prepareResult(body, analysis);
        WritePlan.Lock lock = locking.waitPolicy() == LockingQuery.WaitPolicy.WAIT
                ? LockingPlanner.findNamedLock(result.plan())
                : null;
        if (lock == null) {
            return createQuery(prepareResult(lockedRows, analysis), null);
        }
        analysis.getRelations().requireGrant(lock.tableId(), Grant.Operation.UPDATE);
        return createQuery(result, lock);
    }

    private static BoundCommand createQuery(BoundQuery query, WritePlan.@Nullable Lock lock) {
        return new BoundCommand(new Command.Query(query.plan(), lock), query.columns());
    }

    private static BoundQuery bindResult(QuerySyntax syntax, Analysis analysis) {
        return prepareResult(new QueryBinder(analysis, Scope.EMPTY).bind(syntax), analysis);
    }

    /** Optimizes a query whose rows go to the client. Object identifiers become names, which only the catalog knows. */
    private static BoundQuery prepareResult(BoundQuery bound, Analysis analysis) {
        BoundQuery query = bound.mapOutputs((output, _) ->
                output.type().isObjectIdentifier() && !output.type().is(TypeKind.OID)
                        ? analysis.getFactory().coerce(output, SqlType.TEXT, CastContext.EXPLICIT)
                        : output);
        return new BoundQuery(Optimizer.optimizeQuery(query.plan()), query.columns());
    }
}
