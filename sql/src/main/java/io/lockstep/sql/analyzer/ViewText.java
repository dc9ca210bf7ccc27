package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.parser.SqlText;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.HashMap;
import java.util.Map;

/** Shows the query of a view, whose stored text has the names from when it was written. */
public final class ViewText {
    private ViewText() {}

    /** Returns the query of {@code view} with the current names of its relations, or as written if it does not bind. */
    public static String formatQuery(Catalog catalog, View view) {
        Map<String, String> newNamesByOldName = new HashMap<>();
        for (Plan.Scan scan : Plans.getScans(view.plan())) {
            String name = switch (scan) {
                case Plan.TableScan input ->
                    catalog.getTable(input.table().id()).name();
                case Plan.ViewScan input -> catalog.getView(input.viewId()).name();
                case Plan.SystemScan _ -> scan.name();
            };
            if (!name.equals(scan.name())) {
                newNamesByOldName.put(scan.name(), name);
            }
        }
        if (newNamesByOldName.isEmpty()) {
            return view.sql();
        }
        try {
            ViewRebinder rebinder = new ViewRebinder(catalog, view, catalog::getView, new TimeZoneSearch());
            return SqlText.renameRelations(view.sql(), rebinder.findRelationReferences(), newNamesByOldName);
        } catch (SqlException _) {
            return view.sql();
        }
    }
}
