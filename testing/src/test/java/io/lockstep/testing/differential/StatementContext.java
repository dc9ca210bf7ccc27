package io.lockstep.testing.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The inputs from which one statement on {@code table} is drawn, and the clauses that several forms share. */
record StatementContext(StatementShape shape, Choices choices, RandomValues values, Schema schema, Relation table) {
    RandomConditions createConditions(Relation relation, String alias) {
        return new RandomConditions(choices, values, relation, alias);
    }

    Request createRequest(String sql) {
        return values.createRequest(sql, shape.isPrepared());
    }

    Relation drawRelation() {
        return choices.drawElement(shape.readsViews() && choices.drawBoolean(0.25) ? schema.views() : schema.tables());
    }

    /** Returns a parameter to assign to {@code column}. */
    String drawAssignedValue(TypedSql column) {
        boolean isKey = table.getKeyColumns().contains(column);
        return values.addParameter(
                column.type(),
                values.drawStoredValue(column.type(), isKey ? 0.6 : 0.3, isKey ? 0.02 : 0.12),
                choices.drawBoolean(0.5));
    }

    /** Returns a scalar subquery of {@code type}, which may be correlated by one of {@code outerColumns}. */
    String drawScalarSubquery(ValueType type, List<TypedSql> outerColumns) {
        Relation relation = choices.drawBoolean(0.5) ? table : drawRelation();
        RandomConditions conditions = createConditions(relation, "s");
        List<String> conjuncts = new ArrayList<>(choices.drawBoolean(0.5) ? conditions.drawConjuncts() : List.of());
        if (relation.keyCount() > 0 && choices.drawBoolean(0.4)) {
            conjuncts.add(conditions.drawShardKeyEquality());
        }
        if (!outerColumns.isEmpty()) {
            TypedSql outer = choices.drawElement(outerColumns);
            TypedSql inner = conditions.drawColumnOfTypes(List.of(outer.type()));
            if (inner != null) {
                conjuncts.add(conditions.qualifyColumn(inner) + choices.drawOneOf(" = ", " = ", " < ") + outer.sql());
            }
        }
        String clauses = " FROM " + relation.name() + " s" + RandomConditions.formatWhere(conjuncts);
        TypedSql column = conditions.drawColumnOfTypes(List.of(type));
        String output = column == null
                ? type.drawLiteral(choices)
                : new TypedSql(conditions.qualifyColumn(column), type)
                        .normalizeScale()
                        .sql();
        return type == ValueType.INTEGER && choices.drawBoolean(0.7)
                ? "(SELECT " + choices.drawOneOf("count(*)", "max(" + output + ") % 1000 + 1") + clauses + ")"
                : "(SELECT " + output + clauses + " ORDER BY 1" + choices.drawSortOrder() + " LIMIT 1)";
    }

    String drawReturning(List<TypedSql> columns) {
        return choices.drawBoolean(0.35) ? " RETURNING " + drawOutputs(columns) : "";
    }

    /** Returns a select list over {@code columns}, which include those of the alias {@code t}. */
    String drawOutputs(List<TypedSql> columns) {
        return choices.drawBoolean(0.3)
                ? "t." + table.formatStar()
                : formatOutputs(choices.drawList(1, 4, new RandomExpressions(choices, columns)::drawExpression));
    }

    static String formatOutputs(List<TypedSql> outputs) {
        return IntStream.range(0, outputs.size())
                .mapToObj(index -> outputs.get(index).sql() + " AS o" + index)
                .collect(Collectors.joining(", "));
    }
}
