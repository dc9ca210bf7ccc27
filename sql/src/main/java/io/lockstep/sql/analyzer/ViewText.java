package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.parser.SqlText;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.syntax.FromItem;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Shows the query of a view, whose stored text has the names from when it was written. */
public final class ViewText {
    private ViewText() {}

    /** Returns the query of {@code view} as it must be written in {@code namespace}, or as it was written if it does not bind. */
    public static String formatQuery(Namespace namespace, View view) {
        Catalog catalog = namespace.catalog();
        Map<String, String> currentNamesByOldName = new HashMap<>();
        for (Plan.Scan scan : Plans.getScans(view.plan())) {
            currentNamesByOldName.put(
                    scan.name(),
                    switch (scan) {
                        case Plan.TableScan input ->
                            catalog.getTable(input.table().id()).name();
                        case Plan.ViewScan input ->
                            catalog.getView(input.viewId()).name();
                        case Plan.SystemScan _ -> scan.name();
                    });
        }
        Map<String, String> typeNames = new HashMap<>();
        catalog.listEnums(view).stream()
                .filter(type -> !namespace.isVisible(type.name()))
                .forEach(type -> typeNames.put(namespace.getLocalName(type.name()), namespace.formatName(type.name())));
        if (typeNames.isEmpty()
                && currentNamesByOldName.entrySet().stream()
                        .allMatch(entry ->
                                entry.getKey().equals(entry.getValue()) && namespace.isVisible(entry.getValue()))) {
            return view.sql();
        }
        try {
            Map<FromItem.Named, String> names = new HashMap<>();
            for (FromItem.Named reference :
                    new ViewRebinder(catalog, view, catalog::getView, new TimeZoneSearch()).findRelationReferences()) {
                String oldName = Namespace.toStoredName(
                        Objects.requireNonNullElse(reference.name().schema(), Namespace.PUBLIC),
                        reference.name().name());
                String name = currentNamesByOldName.getOrDefault(oldName, oldName);
                if (!name.equals(oldName) || !namespace.isVisible(name)) {
                    // The schema also keeps a WITH query from hiding the new name.
                    names.put(reference, namespace.formatQualifiedName(name));
                }
            }
            return SqlText.replaceNames(view.sql(), names, typeNames);
        } catch (SqlException _) {
            return view.sql();
        }
    }
}
