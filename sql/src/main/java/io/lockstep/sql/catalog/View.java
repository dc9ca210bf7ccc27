package io.lockstep.sql.catalog;

import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ResultColumn;
import java.util.List;

/**
 * A materialized view. {@code plan} scans tables and other views; {@link Plans#inlineViews} makes it self-contained.
 *
 * @param sql the text of the defining query
 * @param isFlat whether {@code WITH (join_strategy = 'flat')} forbids lookup joins
 */
public record View(int id, String name, List<ResultColumn> columns, Plan plan, String sql, boolean isFlat)
        implements CatalogObject {
    View withIdentity(int newId, String newName) {
        return new View(newId, newName, columns, plan, sql, isFlat);
    }
}
