package io.lockstep.testing.differential;

import java.util.ArrayList;
import java.util.List;

/**
 * A second relation, with the alias {@code f}, and its join conditions with the alias {@code t}.
 *
 * @param isUnique whether a row of {@code t} matches at most one row
 */
record RandomJoin(Relation relation, List<TypedSql> columns, List<String> conjuncts, boolean isUnique) {
    static RandomJoin draw(StatementContext context, RandomConditions target) {
        Choices choices = context.choices();
        Relation relation = context.drawRelation();
        RandomConditions conditions = context.createConditions(relation, "f");
        boolean isUnique = relation.keyCount() > 0 && choices.drawBoolean(0.6);
        List<String> conjuncts = new ArrayList<>();

        for (TypedSql column : isUnique ? relation.getKeyColumns() : choices.drawSubset(relation.columns(), 1)) {
            TypedSql match = context.table().columns().contains(column) && choices.drawBoolean(0.8)
                    ? column
                    : target.drawColumnOfTypes(
                            isUnique ? List.of(column.type()) : column.type().listComparableTypes());
            if (match == null) {
                isUnique = false;
            } else {
                conjuncts.add(conditions.qualifyColumn(column) + " = " + target.qualifyColumn(match));
            }
        }
        if (choices.drawBoolean(0.4)) {
            conjuncts.addAll(conditions.drawConjuncts());
        }
        return new RandomJoin(relation, conditions.qualifyColumns(relation.columns()), conjuncts, isUnique);
    }
}
