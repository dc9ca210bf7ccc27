package io.lockstep.sql.analyzer;

import com.google.common.collect.Lists;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.LateralJoin;
import io.lockstep.sql.plan.LateralLoop;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.syntax.FromItem;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.TableAlias;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.system.SystemCatalog;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause. */
final class FromBinder {
    /** A plan and the names of its columns. */
    record Source(Plan plan, List<Scope.Field> fields) {}

    private static final Source NO_SOURCE = new Source(Plans.SINGLE_ROW, List.of());

    private final Analysis analysis;
    private final Scope scope;
    private final Set<String> qualifiers = new HashSet<>();

    /** The fields of the items bound so far, whose names hide those of an enclosing query from a function's arguments. */
    private final List<Scope.Field> precedingFields = new ArrayList<>();

    FromBinder(Analysis analysis, Scope scope) {
        this.analysis = analysis;
        this.scope = scope;
    }

    /** Returns the table that {@code item} reads directly under the name {@code qualifier}, or null. */
    static @Nullable Table findBaseTable(
            Analysis analysis, Scope scope, @Nullable FromItem item, @Nullable String qualifier) {
        if (item instanceof FromItem.Joined join) {
            Table table = findBaseTable(analysis, scope, join.left(), qualifier);
            return table != null ? table : findBaseTable(analysis, scope, join.right(), qualifier);
        }
        return item instanceof FromItem.Named(RelationName name, TableAlias alias)
                        && (alias == null ? name.name() : alias.name()).equals(qualifier)
                        && findCommonTable(scope, name) == null
                        && analysis.getRelations().findRelation(name) instanceof Table table
                ? table
                : null;
    }

    private static @Nullable CommonTable findCommonTable(Scope scope, RelationName name) {
        return name.schema() == null ? scope.commonTables().get(name.name()) : null;
    }

    Source bind(@Nullable FromItem item) {
        return item == null
                ? NO_SOURCE
                : analysis.descend(() -> switch (item) {
                    case FromItem.Named named -> {
                        CommonTable commonTable = findCommonTable(scope, named.name());
                        if (commonTable == null) {
                            analysis.getRelationReferences().add(named);
                        }
                        Source source = createSource(
                                commonTable != null
                                        ? commonTable.addReference(analysis, scope)
                                        : analysis.getRelations()
                                                .scanRelation(named.name(), new PlainViewExpander(analysis)::expand),
                                named.alias(),
                                named.name().name());
                        analysis.getFromItemNames()
                                .computeIfPresent(
                                        source.plan(),
                                        (_, name) -> new Analysis.FromItemName(name.alias(), commonTable != null));
                        yield source;
                    }
                    case FromItem.Derived derived when derived.isLateral() -> bindLateral(NO_SOURCE, derived, null);
                    case FromItem.Derived derived ->
                        createSource(new QueryBinder(analysis, scope).bind(derived.query()), derived.alias(), null);
                    case FromItem.TableFunction function -> bindFunction(NO_SOURCE, function);
                    case FromItem.Joined join -> bindJoin(join);
                });
    }

    /** Returns the product of a written table, named {@code alias}, and the further relations of its statement. */
    Source joinTarget(Source target, String alias, @Nullable FromItem others) {
        if (others == null) {
            return target;
        }
        qualifiers.add(alias);
        Source joined = bind(others);
        return new Source(createProduct(target, joined), concat(target.fields(), placeAfter(joined, target)));
    }

    private static Plan createProduct(Source left, Source right) {
        return new Plan.Join(Plan.JoinKind.INNER, left.plan(), right.plan(), List.of(), List.of(), Expressions.TRUE);
    }

    private Source createSource(BoundQuery query, @Nullable TableAlias alias, @Nullable String defaultQualifier) {
        String qualifier = alias == null ? defaultQualifier : alias.name();
        if (qualifier != null && !qualifiers.add(qualifier)) {
            throw new SqlException(
                    SqlState.DUPLICATE_ALIAS, "table name \"" + qualifier + "\" specified more than once");
        }

        analysis.getFromItemNames().put(query.plan(), new Analysis.FromItemName(qualifier, false));
        List<Scope.Field> fields = Scope.createFields(
                qualifier,
                query.withColumnNames(alias == null ? List.of() : alias.columnNames())
                        .columns(),
                0);
        precedingFields.addAll(fields);
        return new Source(query.plan(), fields);
    }

    /** Returns whether the arguments read {@code input}, the latest items. Refuses a reference to any earlier item. */
    private boolean checkLateralReferences(Source input, Term.Call call) {
        TermBinder terms = new TermBinder(analysis, createLateralScope(input), "functions in FROM");
        return checkLateralReferences(input, terms.bindAll(call.arguments()), call.name());
    }

    private static boolean checkLateralReferences(Source input, List<Expression> references, String itemName) {
        BitSet columns = Expressions.addReferencedColumns(new BitSet(), references);
        if (columns.length() > input.plan().types().size()) {
            throw SqlException.unsupported(
                    "a lateral reference of " + itemName + " in a right, full, USING or nested join");
        }
        return !columns.isEmpty();
    }

    /** The fields of the items before {@code input} follow its columns. */
    private Scope createLateralScope(Source input) {
        List<Scope.Field> otherFields = precedingFields.stream()
                .filter(field ->
                        input.fields().stream().noneMatch(own -> Objects.equals(own.qualifier(), field.qualifier())))
                .map(field -> field.shiftColumns(input.plan().types().size()))
                .toList();
        return scope.withFields(concat(input.fields(), otherFields));
    }

    /** Joins each row of {@code input} with a subquery that may read it. {@code join} is null if there is no input. */
    private Source bindLateral(Source input, FromItem.Derived derived, FromItem.@Nullable Joined join) {
        var correlation = new Scope.Correlation(createLateralScope(input));
        BoundQuery query = new QueryBinder(analysis, new Scope(List.of(), correlation, scope.commonTables()))
                .bind(derived.query());
        checkLateralReferences(input, correlation.arguments, "a subquery");
        // A join would rank or aggregate the rows of all keys, whichever the outer rows have.
        boolean prefersLoop = !analysis.bindsDefinition()
                && !correlation.arguments.isEmpty()
                && Plans.containsNode(
                        query.plan(), node -> node instanceof Plan.Limit || node instanceof Plan.Aggregate);
        LateralJoin lateral = prefersLoop ? null : LateralJoin.tryCreate(query.plan(), correlation.arguments);
        if (lateral == null && analysis.bindsView()) {
            throw SqlException.unsupported("this LATERAL subquery in a materialized view")
                    .withHint(
                            "It may use the outer row in its select list and in equalities of its WHERE clause, with a constant LIMIT and no volatile function.");
        }
        Source right = createSource(query, derived.alias(), null);
        List<Scope.Field> fields = concat(input.fields(), placeAfter(right, input));
        boolean isLeftJoin = join != null && join.type() == FromItem.JoinType.LEFT;
        if (isLeftJoin) {
            markOuterJoined(right.fields());
        }
        Expression condition = join == null ? Expressions.TRUE : bindCondition(join, fields);
        return new Source(
                lateral != null
                        ? lateral.join(input.plan(), isLeftJoin, condition)
                        : LateralLoop.join(
                                input.plan(),
                                query.plan(),
                                correlation.arguments,
                                isLeftJoin,
                                condition,
                                plan -> analysis.assignSubqueryId(Expression.SubqueryKind.ARRAY, plan)),
                fields);
    }

    private void markOuterJoined(List<Scope.Field> nullableFields) {
        nullableFields.stream()
                .map(Scope.Field::qualifier)
                .filter(Objects::nonNull)
                .forEach(analysis.getOuterJoinedAliases()::add);
    }

    /** Joins each row of {@code input}, whose columns the arguments may read, with the function's rows. */
    private Source bindFunction(Source input, FromItem.TableFunction function) {
        Term.Call call = function.call();
        RelationName recordSet = new RelationName("pg_catalog", call.name() + "()", 0);
        if (input.fields().isEmpty()
                && call.arguments().isEmpty()
                && !function.hasOrdinality()
                && SystemCatalog.findColumns(recordSet.toString()) != null) {
            return createSource(
                    analysis.getRelations().scanRelation(recordSet, UnaryOperator.identity()),
                    function.alias(),
                    call.name());
        }
        boolean isLateral = checkLateralReferences(input, call);
        TermBinder terms = new TermBinder(analysis, scope.withFields(input.fields()), "functions in FROM");
        String name = function.alias() == null
                ? call.getUnqualifiedName()
                : function.alias().name();
        List<Expression> arrays = bindArrays(call, terms);
        // A lateral plan evaluates the call for each input row, which only a volatile function can tell.
        boolean isEvaluatedOnce = !isLateral && arrays.stream().anyMatch(Expressions::callsVolatileFunction);
        BoundQuery elements = unnestArrays(isEvaluatedOnce ? Plans.SINGLE_ROW : input.plan(), arrays, call, name);
        List<ResultColumn> columns = function.hasOrdinality()
                ? Stream.concat(elements.columns().stream(), Stream.of(ResultColumn.of("ordinality", SqlType.BIGINT)))
                        .toList()
                : elements.columns();
        Source rows = createSource(new BoundQuery(elements.plan(), columns), function.alias(), name);
        // This plan also contains the preceding items, which keep their own names.
        analysis.getFromItemNames().remove(rows.plan());
        List<Scope.Field> fields = placeAfter(rows, input);
        return new Source(
                isEvaluatedOnce && !input.equals(NO_SOURCE) ? createProduct(input, rows) : rows.plan(),
                concat(
                        input.fields(),
                        fields.size() == 1 ? List.of(fields.getFirst().asWholeRow()) : fields));
    }

    /** Left-joins a function that reads {@code input}. With ON true, an empty array gets one element, which a view can maintain. */
    private Source bindOuterFunction(Source input, FromItem.TableFunction function, FromItem.Joined join) {
        List<Expression> arrays = bindArrays(
                function.call(), new TermBinder(analysis, scope.withFields(input.fields()), "functions in FROM"));
        if (!(join.condition() instanceof Term.Constant constant
                        && constant.value().equals(Expressions.TRUE))
                || arrays.size() > 1
                || Expressions.callsVolatileFunction(arrays.getFirst())) {
            String name = function.alias() == null
                    ? function.call().getUnqualifiedName()
                    : function.alias().name();
            return bindLateral(
                    input,
                    new FromItem.Derived(
                            QuerySyntax.Select.selectAll(function),
                            /* isLateral= */ true,
                            new TableAlias(name, List.of())),
                    join);
        }
        Source rows = bindFunction(input, function);
        markOuterJoined(
                rows.fields().subList(input.fields().size(), rows.fields().size()));
        return new Source(
                SetReturningFunctions.keepEmptyArrays(analysis.getFactory(), (Plan.Unnest) rows.plan()), rows.fields());
    }

    /** Returns one array with the values of each result column of {@code call}. */
    private List<Expression> bindArrays(Term.Call call, TermBinder terms) {
        if (call.name().equals("unnest") && call.arguments().size() > 1) {
            return terms.getCalls().bindPlainArguments(call);
        }
        Collection<String> columnFunctions =
                SetReturningFunctions.getColumnFunctions(call.name()).values();
        if (!columnFunctions.isEmpty()) {
            List<Expression> arguments = terms.getCalls().bindPlainArguments(call);
            return columnFunctions.stream()
                    .map(function -> analysis.getFactory().createCall(function, arguments))
                    .toList();
        }
        Expression value = terms.getCalls().bindPlainCall(call);
        return List.of(
                SetReturningFunctions.contains(call.name())
                        ? value
                        : analysis.getFactory().createArray(List.of(value)));
    }

    private BoundQuery unnestArrays(Plan input, List<Expression> arrays, Term.Call call, String columnName) {
        if (arrays.size() > 1) {
            return SetReturningFunctions.unnestSideBySide(analysis.getFactory(), input, arrays)
                    .withColumnNames(SetReturningFunctions.getColumnFunctions(call.name())
                            .keySet()
                            .asList());
        }
        Expression array = arrays.getFirst();
        ResultColumn element = ResultColumn.of(
                call.name().startsWith("jsonb_array_elements") ? "value" : columnName,
                array.type().elementType());
        return new BoundQuery(new Plan.Unnest(input, array), List.of(element));
    }

    private Source bindJoin(FromItem.Joined join) {
        Source left = bind(join.left());
        if (join.right() instanceof FromItem.TableFunction function
                && join.type() == FromItem.JoinType.INNER
                && !join.isNatural()
                && join.usingColumns().isEmpty()) {
            Source product = bindFunction(left, function);
            return new Source(new Plan.Filter(product.plan(), bindCondition(join, product.fields())), product.fields());
        }
        if (join.right() instanceof FromItem.TableFunction function
                && join.type() == FromItem.JoinType.LEFT
                && !join.isNatural()
                && join.usingColumns().isEmpty()
                && checkLateralReferences(left, function.call())) {
            return bindOuterFunction(left, function, join);
        }
        if (join.right() instanceof FromItem.Derived derived
                && derived.isLateral()
                && !join.isNatural()
                && join.usingColumns().isEmpty()) {
            return analysis.descend(() -> bindLateral(left, derived, join));
        }
        Source right = bind(join.right());
        boolean isSwapped = join.type() == FromItem.JoinType.RIGHT;
        List<Scope.Field> nullableFields = switch (join.type()) {
            case INNER -> List.of();
            case LEFT -> right.fields();
            case RIGHT -> left.fields();
            case FULL -> concat(left.fields(), right.fields());
        };
        markOuterJoined(nullableFields);
        List<Scope.Field> leftFields = new ArrayList<>(isSwapped ? placeAfter(left, right) : left.fields());
        List<Scope.Field> rightFields = new ArrayList<>(isSwapped ? right.fields() : placeAfter(right, left));
        List<Expression> conjuncts = Lists.newArrayList(bindCondition(join, concat(leftFields, rightFields)));
        List<Scope.Field> mergedFields = new ArrayList<>();
        for (String name : getUsingColumns(join, leftFields, rightFields)) {
            List<Expression> pair = List.of(hideColumn(leftFields, name), hideColumn(rightFields, name));
            List<Expression> unified = analysis.getFactory().unify(pair, "JOIN/USING");
            conjuncts.add(analysis.getFactory().createOperator("=", pair.getFirst(), pair.getLast()));
            Expression merged = join.type() == FromItem.JoinType.FULL
                    ? analysis.getFactory().createCoalesce(unified)
                    : isSwapped || showsRightColumn(join, pair, unified) ? unified.getLast() : unified.getFirst();
            mergedFields.add(new Scope.Field(null, ResultColumn.of(name, merged.type()), merged, false));
        }
        Plan.JoinKind kind = switch (join.type()) {
            case INNER -> Plan.JoinKind.INNER;
            case LEFT, RIGHT -> Plan.JoinKind.LEFT;
            case FULL -> Plan.JoinKind.FULL;
        };
        Plan plan = new Plan.Join(
                kind,
                (isSwapped ? right : left).plan(),
                (isSwapped ? left : right).plan(),
                List.of(),
                List.of(),
                Expressions.combineConjuncts(conjuncts));
        return new Source(plan, concat(mergedFields, concat(leftFields, rightFields)));
    }

    /** An inner join shows the USING column that needs no conversion, which matters for equal values such as 1.0 and 1.00. */
    private boolean showsRightColumn(FromItem.Joined join, List<Expression> pair, List<Expression> unified) {
        SqlType type = unified.getFirst().type();
        return join.type() == FromItem.JoinType.INNER
                && !type.hasUniqueRepresentation()
                && !pair.getFirst().type().equals(type)
                && pair.getLast().type().equals(type);
    }

    private Expression bindCondition(FromItem.Joined join, List<Scope.Field> fields) {
        return new TermBinder(analysis, scope.withFields(fields), "JOIN conditions").bindCondition(join.condition());
    }

    private static List<String> getUsingColumns(
            FromItem.Joined join, List<Scope.Field> leftFields, List<Scope.Field> rightFields) {
        RelationResolver.checkDistinctColumns(join.usingColumns());
        return join.isNatural()
                ? getVisibleNames(leftFields).stream()
                        .filter(getVisibleNames(rightFields)::contains)
                        .toList()
                : join.usingColumns();
    }

    private static List<String> getVisibleNames(List<Scope.Field> fields) {
        return fields.stream()
                .filter(field -> !field.needsQualifier())
                .map(field -> field.column().name())
                .toList();
    }

    /** Makes the column {@code name} of {@code fields} visible only with its qualifier, and returns its value. */
    private static Expression hideColumn(List<Scope.Field> fields, String name) {
        Scope.Field field = Scope.EMPTY.withFields(fields).resolveColumn(new Term.ColumnName(null, name, 0));
        fields.set(fields.indexOf(field), new Scope.Field(field.qualifier(), field.column(), field.value(), true));
        return field.value();
    }

    private static List<Scope.Field> placeAfter(Source source, Source predecessor) {
        int offset = predecessor.plan().types().size();
        return source.fields().stream().map(field -> field.shiftColumns(offset)).toList();
    }

    private static List<Scope.Field> concat(List<Scope.Field> first, List<Scope.Field> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
