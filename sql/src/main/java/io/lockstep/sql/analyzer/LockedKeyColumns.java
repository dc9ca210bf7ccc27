package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Appends to the rows of a bound query the key columns of the tables that its FOR UPDATE clause locks. */
final class LockedKeyColumns {
    private final Analysis analysis;
    private final List<String> lockedAliases;
    private final Function<Table, List<Integer>> keySelector;
    private final Set<String> seenAliases = new HashSet<>();
    private final List<Table> tables = new ArrayList<>();

    /** An empty {@code lockedAliases} stands for all FROM items. {@code keySelector} gives the ordinals to append for a table. */
    LockedKeyColumns(Analysis analysis, List<String> lockedAliases, Function<Table, List<Integer>> keySelector) {
        this.analysis = analysis;
        this.lockedAliases = lockedAliases;
        this.keySelector = keySelector;
    }

    Plan appendTo(Plan query) {
        Plan result = appendKeys(query, /* isInFromItem= */ false);
        for (String alias : lockedAliases) {
            if (!seenAliases.contains(alias)) {
                throw new SqlException(
                        SqlState.UNDEFINED_TABLE,
                        "relation \"" + alias + "\" in FOR UPDATE clause not found in FROM clause");
            }
        }
        return result;
    }

    /** Returns the locked tables, in the order of their columns. */
    List<Table> getTables() {
        return tables;
    }

    private Plan appendKeys(Plan plan, boolean isInFromItem) {
        Analysis.FromItemName item = analysis.getFromItemNames().get(plan);
        return item == null || isLocked(item, isInFromItem)
                ? appendKeysOfNode(plan, isInFromItem || item != null)
                : plan;
    }

    private boolean isLocked(Analysis.FromItemName item, boolean isInFromItem) {
        if (isInFromItem || lockedAliases.isEmpty()) {
            return !item.isCommonTable();
        }
        if (item.alias() == null || !lockedAliases.contains(item.alias())) {
            return false;
        }
        if (item.isCommonTable()) {
            throw createRefusal("cannot be applied to a WITH query");
        }
        seenAliases.add(item.alias());
        return true;
    }

    private Plan appendKeysOfNode(Plan plan, boolean isInFromItem) {
        return switch (plan) {
            case Plan.TableScan scan -> appendKeysOfScan(scan);
            case Plan.ViewScan scan ->
                throw new SqlException(
                        SqlState.WRONG_OBJECT_TYPE, "cannot lock rows in materialized view \"" + scan.name() + "\"");
            case Plan.SystemScan _, Plan.Values _ -> plan;
            case Plan.Filter _, Plan.Sort _, Plan.Limit _, Plan.Materialize _ ->
                Plans.mapInputs(plan, input -> appendKeys(input, isInFromItem));
            case Plan.Project project -> {
                Plan input = appendKeys(project.input(), isInFromItem);
                yield new Plan.Project(
                        input,
                        Stream.concat(
                                        project.expressions().stream(),
                                        Plans.getColumnReferences(input).stream()
                                                .skip(project.input().types().size()))
                                .toList());
            }
            case Plan.Unnest unnest -> {
                Plan input = appendKeys(unnest.input(), isInFromItem);
                yield moveKeysToEnd(new Plan.Unnest(input, unnest.array()), unnest.input(), input, 2);
            }
            case Plan.Join join -> appendKeysOfJoin(join, isInFromItem);
            default ->
                throw createRefusal("is not allowed with aggregates, window functions, DISTINCT or set operations");
        };
    }

    private Plan appendKeysOfScan(Plan.TableScan scan) {
        // A table without a primary key has no shard key to lock.
        if (!scan.table().hasPrimaryKey()) {
            return scan;
        }
        tables.add(scan.table());
        Plan allColumns = Plans.scanTable(scan.table());
        return new Plan.Project(
                allColumns,
                Stream.concat(scan.columns().stream(), keySelector.apply(scan.table()).stream())
                        .map(Plans.getColumnReferences(allColumns)::get)
                        .toList());
    }

    private Plan appendKeysOfJoin(Plan.Join join, boolean isInFromItem) {
        int leftWidth = join.left().types().size();
        int rightWidth = join.right().types().size();
        Plan left = appendKeys(join.left(), isInFromItem);
        Plan right = appendKeys(join.right(), isInFromItem);
        int leftKeyCount = left.types().size() - leftWidth;
        if ((join.kind() != Plan.JoinKind.INNER && right.types().size() > rightWidth)
                || (join.kind() == Plan.JoinKind.FULL && leftKeyCount > 0)) {
            throw createRefusal("cannot be applied to the nullable side of an outer join");
        }
        Expression residual =
                Expressions.remapColumns(join.residual(), index -> index < leftWidth ? index : index + leftKeyCount);
        return moveKeysToEnd(
                new Plan.Join(join.kind(), left, right, join.leftKeys(), join.rightKeys(), residual),
                join.left(),
                left,
                rightWidth);
    }

    /** The columns of {@code plan} start with those of {@code inputWithKeys}. Moves its keys behind the next {@code columnCount} ones. */
    private static Plan moveKeysToEnd(Plan plan, Plan input, Plan inputWithKeys, int columnCount) {
        List<Expression> columns = new ArrayList<>(Plans.getColumnReferences(plan));
        Collections.rotate(
                columns.subList(input.types().size(), inputWithKeys.types().size() + columnCount), columnCount);
        return new Plan.Project(plan, columns);
    }

    private static SqlException createRefusal(String reason) {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, "FOR UPDATE " + reason);
    }
}
