package io.lockstep.sql.expression;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of the volatile terms of one row. A row is evaluated again from its start after a subquery has suspended
 * the execution, which must neither repeat a side effect nor draw another random value.
 */
final class VolatileResults {
    private static final Object ABSENT = new Object();

    private final List<@Nullable Object> results = new ArrayList<>();

    Evaluator memoizeTerm(Evaluator term) {
        int index = results.size();
        results.add(ABSENT);
        return (row, context) -> {
            if (ABSENT.equals(results.get(index))) {
                results.set(index, term.evaluate(row, context));
            }
            return results.get(index);
        };
    }

    /** Makes {@code lastExpression} of the row discard the results when it returns. */
    Evaluator clearResultsAfter(Evaluator lastExpression) {
        if (results.isEmpty()) {
            return lastExpression;
        }
        return (row, context) -> {
            Object value = lastExpression.evaluate(row, context);
            Collections.fill(results, ABSENT);
            return value;
        };
    }
}
