package io.lockstep.sql.catalog;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.ResultColumn;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A materialized or plain view. {@code plan} scans tables and other views; {@link Plans#inlineViews} makes it self-contained.
 *
 * @param sql the text of the defining query
 * @param isFlat whether {@code WITH (join_strategy = 'flat')} forbids lookup joins
 * @param bindingError null unless the view is an {@link InvalidDefinition}; then {@code plan} only names its inputs
 * @param isPlain whether it stores no rows. Its {@code plan} is then not optimized, and may have whatever a query may
 */
public record View(
        int id,
        String name,
        List<ResultColumn> columns,
        Plan plan,
        String sql,
        boolean isFlat,
        @Nullable String bindingError,
        boolean isPlain)
        implements CatalogObject {
    public View(int id, String name, List<ResultColumn> columns, Plan plan, String sql, boolean isFlat) {
        this(id, name, columns, plan, sql, isFlat, null, false);
    }

    /** Throws if the view is an {@link InvalidDefinition}. */
    public void checkValid() {
        if (bindingError != null) {
            throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, bindingError)
                    .withHint("Correct it with CREATE OR REPLACE %s, or drop it. %s has its query."
                            .formatted(RelationKind.of(this).getKeywords(), isPlain ? "pg_views" : "pg_matviews"));
        }
    }

    /** Returns the ids of the tables and views that {@code plan} scans. */
    public List<Integer> listInputIds() {
        return Plans.getScans(plan).stream()
                .flatMap(scan -> switch (scan) {
                    case Plan.TableScan input -> Stream.of(input.table().id());
                    case Plan.ViewScan input -> Stream.of(input.viewId());
                    case Plan.SystemScan _ -> Stream.<Integer>empty();
                })
                .distinct()
                .toList();
    }

    View withIdentity(int newId, String newName) {
        return new View(newId, newName, columns, plan, sql, isFlat, bindingError, isPlain);
    }

    public View withBindingError(String message) {
        return new View(id, name, columns, plan, sql, isFlat, message, isPlain);
    }

    /** Returns its kind and its name, for messages. */
    public String describe() {
        return RelationKind.of(this) + " " + name;
    }
}
