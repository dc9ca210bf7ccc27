package io.lockstep.protocol.layout;

import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Describes an {@link IndexLayout} for EXPLAIN. */
public final class LayoutPrinter {
    private LayoutPrinter() {}

    /** Returns a line for the spine and one for each lookup, with the view columns that each supplies. */
    public static List<String> print(IndexLayout layout, List<String> columnNames) {
        List<String> lines = new ArrayList<>();
        lines.add("Flat columns (from " + listTables(layout.getReferencingRows()) + "): "
                + listColumns(layout, -1, columnNames));
        for (int i = 0; i < layout.lookups().size(); i++) {
            IndexLayout.Lookup lookup = layout.lookups().get(i);
            String distribution =
                    lookup.distribution().name().toLowerCase(Locale.ROOT).replace('_', '-');
            lines.add("Lookup columns (from " + listTables(lookup.plan()) + "; " + distribution
                    + (lookup.source() == null ? "" : "; shared") + "): " + listColumns(layout, i, columnNames));
        }
        Grouping grouping = layout.grouping();
        if (grouping != null && !grouping.joinedKeys().isEmpty()) {
            lines.add("Sort keys from lookups (the read sorts small keys and merges large groups): "
                    + grouping.joinedKeys().stream()
                            .map(key -> columnNames.get(layout.outputs().indexOf(key)))
                            .collect(Collectors.joining(", ")));
        }
        if (layout.aggregation() != null) {
            lines.add("Aggregates over lookups (computed in the read for groups with few rows)");
        } else if (!layout.filter().equals(Expressions.TRUE)) {
            lines.add("Filter on lookups (applied in the read for keys with few rows)");
        }
        return lines;
    }

    public static String listTables(Plan plan) {
        return Plans.getScans(plan).stream().map(Plan.Scan::name).distinct().collect(Collectors.joining(", "));
    }

    private static String listColumns(IndexLayout layout, int lookupIndex, List<String> columnNames) {
        List<String> names = IntStream.range(
                        0, Math.min(columnNames.size(), layout.outputs().size()))
                .filter(output -> Expressions.getReferencedColumns(
                                layout.outputs().get(output))
                        .stream()
                        .anyMatch(column -> layout.findLookupOf(column) == lookupIndex))
                .mapToObj(columnNames::get)
                .toList();
        return names.isEmpty() ? "none" : String.join(", ", names);
    }
}
