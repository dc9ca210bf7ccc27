package io.lockstep.sql.analyzer;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the scalar expressions of one clause. */
final class TermBinder {
    private final Analysis analysis;
    private final ExpressionFactory factory;
    private final Scope scope;
    private final String clause;
    private final CallBinder calls;

    /** Creates a binder for a {@code clause} that allows no aggregate, window or set-returning function. */
    TermBinder(Analysis analysis, Scope scope, String clause) {
        this(analysis, scope, clause, null);
    }

    TermBinder(Analysis analysis, Scope scope, String clause, @Nullable DerivedColumns derivedColumns) {
        this.analysis = analysis;
        this.scope = scope;
        this.clause = clause;
        factory = analysis.getFactory();
        calls = new CallBinder(analysis, this, clause, derivedColumns);
    }

    Expression bind(Term term) {
        return analysis.descend(() -> bindNode(term));
    }

    List<Expression> bindAll(List<Term> terms) {
        return List.copyOf(Lists.transform(terms, this::bind));
    }

    /** Binds a value that nothing else gives a type: an untyped literal or parameter is text. */
    Expression bindStandalone(Term term) {
        return bindAs(term, SqlType.TEXT);
    }

    /** Binds a value that takes {@code unknownType} if it is an untyped literal or parameter. */
    Expression bindAs(Term term, SqlType unknownType) {
        Expression value = bind(term);
        return value.type().isUnknown() ? factory.coerce(value, unknownType, CastContext.IMPLICIT) : value;
    }

    /** Returns a JSON object of the columns of {@code term} if that names a whole row, such as {@code t} or {@code t.*}, or else null. */
    @Nullable
    Expression tryBindRowAsObject(Term term, boolean isJsonb) {
        String qualifier = switch (term) {
            case Term.Star star -> star.qualifier();
            case Term.ColumnName name when scope.namesOnlyRelation(name) -> name.name();
            default -> null;
        };
        if (qualifier == null) {
            return null;
        }
        List<Scope.Field> fields = scope.expandStar(qualifier);
        List<Expression> arguments = new ArrayList<>();
        for (Scope.Field field : fields) {
            analysis.getRelations().recordColumnRead(field.column());
            arguments.addAll(List.of(new Expression.Literal(field.column().name(), SqlType.TEXT), field.value()));
        }
        Expression object = factory.createCall(isJsonb ? "jsonb_build_object" : "lockstep.json_build_row", arguments);
        analysis.addRepetition(object);
        if (!analysis.getOuterJoinedAliases().contains(qualifier)) {
            return object;
        }
        // The row is null where the join has no match, which only a NOT NULL column shows.
        Scope.Field required = fields.stream()
                .filter(field -> isNotNull(field.column()))
                .findFirst()
                .orElseThrow(() -> SqlException.unsupported(
                        "the whole row of \"" + qualifier + "\", which is outer-joined and has no NOT NULL column,"));
        return factory.createCase(
                List.of(new Expression.Not(new Expression.IsNull(required.value()))), List.of(object), null);
    }

    private boolean isNotNull(ResultColumn column) {
        Table table = analysis.getCatalog().findTable(column.relationId());
        return table != null
                && table.columns().get(column.attributeNumber() - 1).isNotNull();
    }

    CallBinder getCalls() {
        return calls;
    }

    /** Binds a predicate; an absent one is TRUE. */
    Expression bindCondition(@Nullable Term term) {
        return term == null ? Expressions.TRUE : factory.coerce(bind(term), SqlType.BOOLEAN, CastContext.IMPLICIT);
    }

    private Expression bindNode(Term term) {
        return switch (term) {
            case Term.ColumnName name -> {
                Scope.Field field = scope.resolveColumn(name);
                analysis.getRelations().recordColumnRead(field.column());
                yield field.value();
            }
            case Term.Constant constant -> constant.value();
            case Term.Parameter parameter -> analysis.getParameter(parameter.index());
            case Term.Infix(String symbol, Term.RowValue left, Term.RowValue right) ->
                factory.createRowComparison(symbol, bindAll(left.fields()), bindAll(right.fields()));
            case Term.Infix infix -> factory.createOperator(infix.symbol(), bind(infix.left()), bind(infix.right()));
            case Term.Prefix prefix -> factory.createPrefixOperator(prefix.symbol(), bind(prefix.operand()));
            case Term.Logical logical -> {
                List<Expression> operands = List.copyOf(Lists.transform(logical.operands(), this::bindCondition));
                yield logical.isConjunction() ? new Expression.And(operands) : new Expression.Or(operands);
            }
            case Term.Not not -> new Expression.Not(bindCondition(not.operand()));
            case Term.IsNull isNull -> new Expression.IsNull(bind(isNull.operand()));
            case Term.IsDistinct distinct -> {
                Expression result = factory.createIsDistinct(bind(distinct.left()), bind(distinct.right()));
                analysis.addRepetition(result);
                yield result;
            }
            case Term.InList(Term.RowValue row, List<Term> candidates) -> bindRowInList(row, candidates);
            case Term.InList in -> bindInList(in);
            case Term.Quantified quantified ->
                factory.createArrayComparison(
                        quantified.symbol(),
                        bind(quantified.left()),
                        bind(quantified.candidates()),
                        quantified.isAll());
            case Term.Case node -> bindCase(node);
            case Term.Cast(Term.ArrayValue array, SqlType type)
            when type.isArray() ->
                new Expression.ArrayConstructor(
                        bindAll(Lists.transform(
                                array.elements(), element -> new Term.Cast(element, type.elementType()))),
                        analysis.getRelations().resolveType(type));
            case Term.Cast cast ->
                factory.coerce(
                        bind(cast.operand()), analysis.getRelations().resolveType(cast.type()), CastContext.EXPLICIT);
            case Term.ArrayValue array -> factory.createArray(bindAll(array.elements()));
            case Term.Call call -> calls.bindCall(call);
            case Term.WindowCall call -> calls.bindWindowCall(call);
            case Term.FieldAccess access ->
                SetReturningFunctions.selectField(factory, bind(access.operand()), access.name());
            case Term.Subquery subquery -> bindSubquery(subquery);
            case Term.Default _ ->
                throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
            case Term.RowValue _, Term.Star _ ->
                throw SqlException.unsupported(
                        "a row value in " + clause + ", other than in a comparison with row constructors,");
        };
    }

    private Expression bindCase(Term.Case node) {
        Expression operand = node.operand() == null ? null : bindStandalone(node.operand());
        List<Expression> conditions = new ArrayList<>(bindAll(node.conditions()));
        boolean repeatsOperand = operand != null && !Expressions.isVolatile(operand);
        if (operand != null && repeatsOperand) {
            conditions.replaceAll(candidate -> {
                analysis.addRepetition(operand);
                return factory.createOperator("=", operand, candidate);
            });
        }
        List<Expression> results = bindAll(node.results());
        Expression otherwise = node.otherwise() == null ? null : bind(node.otherwise());
        return operand == null || repeatsOperand
                ? factory.createCase(conditions, results, otherwise)
                : factory.createSimpleCase(operand, conditions, results, otherwise);
    }

    private Expression bindInList(Term.InList in) {
        Expression operand = bind(in.operand());
        Expression result = factory.createIn(operand, bindAll(in.candidates()));
        if (result instanceof Expression.Or alternatives) {
            alternatives.operands().forEach(_ -> analysis.addRepetition(operand));
        }
        return result;
    }

    /** Adds the implied IN list of the first field, which an access path can use. */
    private Expression bindRowInList(Term.RowValue row, List<Term> candidates) {
        List<Expression> equalities =
                bindAll(Lists.transform(candidates, candidate -> new Term.Infix("=", row, candidate)));
        if (equalities.size() == 1) {
            return equalities.getFirst();
        }
        List<Expression.Comparison> leadingPairs = equalities.stream()
                .map(equality -> (Expression.Comparison)
                        Expressions.splitConjuncts(equality).getFirst())
                .toList();
        Expression field = leadingPairs.getFirst().left();
        Expression anyMatch = new Expression.Or(equalities);
        if (leadingPairs.stream()
                .anyMatch(pair -> !pair.left().equals(field)
                        || Expressions.isVolatile(pair)
                        || !Expressions.getReferencedColumns(pair.right()).isEmpty())) {
            return anyMatch;
        }
        Expression leadingMatch = factory.createIn(field, Lists.transform(leadingPairs, Expression.Comparison::right));
        analysis.addRepetition(leadingMatch);
        return new Expression.And(List.of(leadingMatch, anyMatch));
    }

    private Expression bindSubquery(Term.Subquery subquery) {
        Scope.Correlation correlation = new Scope.Correlation(scope);
        Plan plan = new QueryBinder(analysis, new Scope(List.of(), correlation, scope.commonTables()))
                .bind(subquery.query())
                .plan();
        int id = analysis.assignSubqueryId(subquery.kind(), plan);
        if (subquery.kind() == Expression.SubqueryKind.EXISTS) {
            return new Expression.Subquery(
                    id, subquery.kind(), new Plan.Project(plan, List.of()), correlation.arguments, SqlType.BOOLEAN);
        }
        if (plan.types().size() != 1) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
        }
        SqlType type = plan.types().getFirst();
        boolean isArray = subquery.kind() == Expression.SubqueryKind.ARRAY;
        if (isArray && type.isArray()) {
            throw SqlException.unsupported("a multidimensional array");
        }
        return new Expression.Subquery(
                id, subquery.kind(), plan, correlation.arguments, isArray ? type.arrayType() : type);
    }
}
