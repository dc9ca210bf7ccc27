package io.lockstep.sql.analyzer;

import com.google.common.collect.Lists;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.function.CastContext;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.syntax.FromItem;
import io.lockstep.sql.syntax.NestingLimit;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What all binders of one statement share. */
final class Analysis {
    /** BETWEEN, IN, simple CASE, NULLIF and WITH repeat their operand, so nesting them multiplies a statement's size. */
    private static final int MAX_NODE_COUNT = 2_000_000;

    private static final int BYTES_PER_NODE = 24;

    private final Catalog catalog;
    private final RelationResolver relations;
    private final EvaluationContext session;
    private final ExpressionFactory factory;
    private final List<SqlType> parameterTypes;
    private final NestingLimit nesting = new NestingLimit();

    private final Set<String> outerJoinedAliases = new HashSet<>();
    private final List<FromItem.Named> relationReferences = new ArrayList<>();
    private final IdentityHashMap<Plan, FromItemName> fromItemNames = new IdentityHashMap<>();
    private final List<LockingPlanner> lockingPlanners = new ArrayList<>();
    private final BitSet inferredParameters = new BitSet();
    private final Map<List<Object>, Integer> repeatableSubqueryIds = new HashMap<>();
    private final IdentityHashMap<QuerySyntax.NamedQuery, CommonTable> repeatedQueries = new IdentityHashMap<>();
    private boolean bindsDefinition;
    private boolean bindsView;
    private boolean bindsStoredDefinition;
    private int subqueryCount;
    private int nodeCount;
    private boolean treatsParametersAsLiterals = true;

    /** {@code isCommonTable} is whether the FROM item refers to a WITH query. */
    record FromItemName(@Nullable String alias, boolean isCommonTable) {}

    Analysis(
            Catalog catalog,
            Map<String, List<ResultColumn>> systemViews,
            EvaluationContext session,
            List<SqlType> declaredTypes) {
        this.catalog = catalog;
        this.session = session;
        relations = new RelationResolver(Namespace.create(catalog, session.getSearchPath()), systemViews);
        parameterTypes = new ArrayList<>(Lists.transform(declaredTypes, relations::resolveType));
        factory = new ExpressionFactory(session, catalog, this::setParameterType);
    }

    Catalog getCatalog() {
        return catalog;
    }

    RelationResolver getRelations() {
        return relations;
    }

    EvaluationContext getSession() {
        return session;
    }

    ExpressionFactory getFactory() {
        return factory;
    }

    /** Returns the mutable set of the names of the FROM items whose rows an outer join may replace by nulls. */
    Set<String> getOuterJoinedAliases() {
        return outerJoinedAliases;
    }

    /** Returns the mutable list of the FROM items bound so far that name a relation and not a WITH query. */
    List<FromItem.Named> getRelationReferences() {
        return relationReferences;
    }

    /** Returns the mutable map of the WITH queries that have turned out to run more than once, to their references. */
    IdentityHashMap<QuerySyntax.NamedQuery, CommonTable> getRepeatedQueries() {
        return repeatedQueries;
    }

    /** Returns the mutable map from the plan of each FROM item bound so far to its name. */
    IdentityHashMap<Plan, FromItemName> getFromItemNames() {
        return fromItemNames;
    }

    /** Returns the mutable list of the queries with FOR UPDATE bound so far. Each follows those that it contains. */
    List<LockingPlanner> getLockingPlanners() {
        return lockingPlanners;
    }

    void recordViewDefinition(boolean isPlain) {
        bindsDefinition = true;
        bindsView = !isPlain;
    }

    /** Returns whether the statement defines a view of either kind. */
    boolean bindsDefinition() {
        return bindsDefinition;
    }

    /** Records that the statement was accepted earlier, when relations that its plan does not read may have existed. */
    void recordStoredDefinition() {
        bindsStoredDefinition = true;
    }

    boolean bindsStoredDefinition() {
        return bindsStoredDefinition;
    }

    /** Returns whether the statement defines a materialized view, whose optimizer breaks all ties. */
    boolean bindsView() {
        return bindsView;
    }

    Expression getParameter(int index) {
        while (parameterTypes.size() <= index) {
            parameterTypes.add(SqlType.UNKNOWN);
        }
        if (inferredParameters.get(index)) {
            // An untyped literal gets a type at each use, but a parameter only at the first.
            recordDifferenceFromLiterals();
        } else if (parameterTypes.get(index).isUnknown()) {
            inferredParameters.set(index);
        }
        SqlType type = parameterTypes.get(index);
        return factory.coerce(new Expression.Parameter(index, type.withEnumAsText()), type, CastContext.EXPLICIT);
    }

    /** Records that the statement might mean something else with literals instead of its parameters. */
    void recordDifferenceFromLiterals() {
        treatsParametersAsLiterals = false;
    }

    boolean treatsParametersAsLiterals() {
        // A constant in an index matches only a literal.
        return treatsParametersAsLiterals
                && relations.listRequiredGrants().stream()
                        .filter(grant -> grant.operation() == Grant.Operation.SELECT)
                        .flatMap(grant -> Stream.concat(
                                catalog.getIndexes(grant.relationId()).stream(),
                                Stream.ofNullable(catalog.findTable(grant.relationId()))
                                        .flatMap(table -> table.localIndexes().stream())))
                        .flatMap(index -> index.listComputations().stream())
                        .noneMatch(root -> Expressions.anyMatch(
                                root,
                                node -> node instanceof Expression.Literal
                                        && !node.type().is(TypeKind.BOOLEAN)));
    }

    /** Gives equal subqueries one id, so that GROUP BY can match them, unless each has its own volatile result. */
    int assignSubqueryId(Expression.SubqueryKind kind, Plan plan) {
        int newId = subqueryCount++;
        return Expressions.callsVolatileFunction(plan)
                ? newId
                : repeatableSubqueryIds.computeIfAbsent(List.of(kind, plan), _ -> newId);
    }

    int assignUniqueId() {
        return subqueryCount++;
    }

    /** Returns the types of the parameters seen so far. One that nothing constrains is text, and so is an enum. */
    List<SqlType> getParameterTypes() {
        return parameterTypes.stream()
                .map(type -> type.isUnknown() ? SqlType.TEXT : type.withEnumAsText())
                .toList();
    }

    private void setParameterType(SqlType type, int index) {
        SqlType previous = parameterTypes.set(index, type);
        if (previous.isUnknown() || previous.equals(type)) {
            return;
        }
        recordDifferenceFromLiterals();
        if (!previous.isString() || !type.isString()) {
            throw new SqlException(
                            SqlState.AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter $" + (index + 1))
                    .withDetail(previous + " versus " + type);
        }
    }

    /** Binds one nested node. */
    <T> T descend(Supplier<T> step) {
        addNodes(1);
        return nesting.descend(step);
    }

    /** Accounts for a bound expression that the plan contains once more. */
    void addRepetition(Expression expression) {
        addNodes(Plans.countNodes(expression, MAX_NODE_COUNT));
    }

    void addNodes(int count) {
        WorkMeter.chargeMemory((long) BYTES_PER_NODE * count);
        nodeCount += count;
        if (nodeCount > MAX_NODE_COUNT) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "statement expands to more than " + MAX_NODE_COUNT + " plan and expression nodes");
        }
    }
}
