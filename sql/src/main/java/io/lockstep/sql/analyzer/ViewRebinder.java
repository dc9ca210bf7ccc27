package io.lockstep.sql.analyzer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.syntax.DdlSyntax;
import io.lockstep.sql.syntax.FromItem;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.syntax.RelationName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Binds the text of a stored view against its inputs as they were when it was written. A scan of a table records that
 * table. A scan of a view records the name and the used columns, but not how many columns {@code *} stood for.
 */
final class ViewRebinder {
    private static final int MAX_COLUMN_COUNT_COMBINATIONS = 256;

    private final Catalog catalog;

    private final View view;
    private final IntFunction<View> reboundViews;
    private final TimeZoneSearch timeZones;
    private final SetMultimap<Integer, Integer> usedColumnsByViewId;
    private final Set<FromItem.Named> relationReferences = new HashSet<>();

    ViewRebinder(Catalog catalog, View view, IntFunction<View> reboundViews, TimeZoneSearch timeZones) {
        this.catalog = catalog;

        this.view = view;
        this.reboundViews = reboundViews;
        this.timeZones = timeZones;
        usedColumnsByViewId = listUsedViewColumns(view.plan());
    }

    /**
     * Hides the last columns of the input views, which may have been added later. Positions such as {@code ORDER BY 4}
     * depend on that, so it looks for the column counts that yield the stored plan.
     */
    View bindText() {
        QuerySyntax query = SqlParser.parseQuery(view.sql());
        Set<Map<Integer, Integer>> combinations = listPossibleColumnCounts();
        List<View> candidates = new ArrayList<>();
        SqlException firstFailure = null;
        for (Map<Integer, Integer> columnCounts : combinations) {
            Catalog original = catalog.withDefinitions(listOriginalInputs(columnCounts));
            if (combinations.size() == 1 || reproducesStoredPlan(query, original)) {
                return bindQuery(query, original);
            }
            try {
                candidates.add(bindQuery(query, original));
            } catch (SqlException e) {
                firstFailure = Objects.requireNonNullElse(firstFailure, e);
            }
        }
        if (candidates.isEmpty()) {
            throw requireNonNull(firstFailure);
        }
        return selectSimilarCandidate(candidates);
    }

    /** Returns the items of the view's text that name a relation. */
    Set<FromItem.Named> findRelationReferences() {
        var _ = bindText();
        return relationReferences;
    }

    private boolean reproducesStoredPlan(QuerySyntax query, Catalog original) {
        try {
            return haveEqualPlans(view, bindQuery(query, original));
        } catch (SqlException _) {
            return false;
        }
    }

    /** For a plan from a binder that this release no longer has. Throws unless one meaning remains. */
    private View selectSimilarCandidate(List<View> candidates) {
        List<View> remaining = retainSimilar(
                retainSimilar(candidates, ViewRebinder::listScannedColumns), ViewRebinder::listFunctionNames);
        if (!remaining.stream().allMatch(candidate -> haveEqualPlans(candidate, remaining.getFirst()))) {
            throw new SqlException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "its query depends on how many columns * stood for when it was written");
        }
        return remaining.getFirst();
    }

    /** Returns the candidates that share {@code property} with the stored view, or all if none does. */
    private List<View> retainSimilar(List<View> candidates, Function<View, Set<String>> property) {
        Set<String> expected = property.apply(view);
        List<View> similar = candidates.stream()
                .filter(candidate -> property.apply(candidate).equals(expected))
                .toList();
        return similar.isEmpty() ? candidates : similar;
    }

    private static Set<String> listScannedColumns(View view) {
        return Plans.getScans(view.plan()).stream()
                .flatMap(scan -> scan.columns().stream().map(column -> scan.name() + "." + column))
                .collect(Collectors.toSet());
    }

    private static Set<String> listFunctionNames(View view) {
        Set<String> names = new HashSet<>();
        listExpressions(view)
                .forEach(root -> Expressions.forEachNode(root, node -> {
                    if (node instanceof Expression.Call call) {
                        names.add(call.function().substring(0, call.function().indexOf('(')));
                    }
                }));
        return names;
    }

    private static boolean haveEqualPlans(View first, View second) {
        return Arrays.equals(Plans.computeFingerprint(first.plan()), Plans.computeFingerprint(second.plan()));
    }

    private View bindQuery(QuerySyntax query, Catalog original) {
        DdlSyntax.CreateView syntax = new DdlSyntax.CreateView(
                new RelationName(null, view.name(), 0),
                /* ifNotExists= */ false,
                /* orReplace= */ false,
                Lists.transform(view.columns(), ResultColumn::name),
                view.isFlat(),
                view.isPlain(),
                query,
                view.sql());
        View rebound = timeZones.bindLike(
                view,
                context -> {
                    Analysis analysis = new Analysis(original, Map.of(), context, List.of());
                    analysis.recordStoredDefinition();
                    View bound = new DdlBinder(analysis).bindView(syntax, view.id());
                    relationReferences.addAll(analysis.getRelationReferences());
                    return bound;
                },
                ViewRebinder::listExpressions);
        if (rebound.columns().size() != view.columns().size()
                || !usedColumnsByViewId
                        .entries()
                        .containsAll(listUsedViewColumns(rebound.plan()).entries())) {
            throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, "its query would now read further columns");
        }
        return rebound;
    }

    /** Returns column counts by input view: the current ones, the least possible ones, then those in between. */
    private Set<Map<Integer, Integer>> listPossibleColumnCounts() {
        Set<Integer> viewIds = new TreeSet<>(view.listInputIds());
        viewIds.removeIf(id -> catalog.findView(id) == null);
        Map<Integer, Integer> current =
                Maps.toMap(viewIds, id -> reboundViews.apply(id).columns().size());
        Map<Integer, Integer> least =
                Maps.toMap(viewIds, id -> usedColumnsByViewId.get(id).stream().reduce(0, Math::max) + 1);
        Set<Map<Integer, Integer>> combinations = new LinkedHashSet<>(List.of(current, least));
        Queue<Map<Integer, Integer>> unvisited = new ArrayDeque<>(List.of(current));
        while (!unvisited.isEmpty() && combinations.size() < MAX_COLUMN_COUNT_COMBINATIONS) {
            Map<Integer, Integer> counts = unvisited.remove();
            least.forEach((viewId, leastCount) -> {
                Map<Integer, Integer> narrower = new HashMap<>(counts);
                if (narrower.merge(viewId, -1, Integer::sum) >= leastCount && combinations.add(narrower)) {
                    unvisited.add(narrower);
                }
            });
        }
        return combinations;
    }

    private List<CatalogObject> listOriginalInputs(Map<Integer, Integer> columnCountsByViewId) {
        List<CatalogObject> inputs = new ArrayList<>();
        for (Plan.Scan scan : Plans.getScans(view.plan())) {
            if (scan instanceof Plan.TableScan tableScan) {
                inputs.add(tableScan.table());
            } else if (scan instanceof Plan.ViewScan viewScan) {
                View input = reboundViews.apply(viewScan.viewId());
                int columnCount = columnCountsByViewId.getOrDefault(
                        input.id(), input.columns().size());
                inputs.add(new View(
                        input.id(),
                        scan.name(),
                        List.copyOf(input.columns().subList(0, columnCount)),
                        input.plan(),
                        input.sql(),
                        input.isFlat(),
                        input.bindingError(),
                        input.isPlain()));
            }
        }
        return inputs;
    }

    private static SetMultimap<Integer, Integer> listUsedViewColumns(Plan plan) {
        SetMultimap<Integer, Integer> columns =
                MultimapBuilder.treeKeys().treeSetValues().build();
        Iterables.filter(Plans.getScans(plan), Plan.ViewScan.class)
                .forEach(scan -> columns.putAll(scan.viewId(), scan.columns()));
        return columns;
    }

    private static List<Expression> listExpressions(View view) {
        List<Expression> expressions = new ArrayList<>();
        Plans.forEachNode(view.plan(), node -> expressions.addAll(Plans.getExpressions(node)));
        return expressions;
    }
}
