package io.lockstep.testing.simulator;

import io.lockstep.testing.simulator.SqlClient.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A read of one key of a relation, or of all its rows if {@code key} is null. */
record ShopQuery(ShopRelation relation, Long key) {
    Statement toStatement() {
        String select = "SELECT * FROM " + relation.name();
        return key == null
                ? new Statement(select)
                : new Statement(select + " WHERE " + relation.keyColumn() + " = $1", key);
    }

    /** Returns the rows that are missing from {@code actualRows} or unexpected in them; empty if there are none. */
    String describeDifference(ShopModel model, List<String> actualRows) {
        List<String> unexpectedRows = new ArrayList<>(actualRows);
        List<String> missingRows = new ArrayList<>();
        relation.evaluator()
                .apply(model)
                .filter(row -> key == null || key.equals(row.getFirst()))
                .forEach(row -> {
                    String text = row.stream().map(String::valueOf).collect(Collectors.joining(","));
                    if (!unexpectedRows.remove(text)) {
                        missingRows.add(text);
                    }
                });
        return missingRows.isEmpty() && unexpectedRows.isEmpty()
                ? ""
                : this + " lacks rows " + missingRows + " and has unexpected rows " + unexpectedRows;
    }

    @Override
    public String toString() {
        return toStatement().inlineParameters();
    }
}
