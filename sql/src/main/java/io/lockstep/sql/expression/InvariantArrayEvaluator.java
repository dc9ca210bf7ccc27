package io.lockstep.sql.expression;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.InvariantValues;
import io.lockstep.sql.type.Values;
import io.lockstep.storage.PackedArray;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Evaluates the array of ANY or ALL once for all rows of an execution, and makes it searchable once several rows have needed it. */
final class InvariantArrayEvaluator implements Evaluator {
    private static final int MIN_ELEMENT_COUNT = 32;
    private static final int UNITS_PER_COPIED_ELEMENT = 10;

    /** Sorting costs about as much as this many linear searches. */
    private static final int LINEAR_SEARCH_COUNT = 8;

    private static final class CachedArray {
        private volatile List<?> elements;
        private int searchCount;

        CachedArray(List<?> elements) {
            this.elements = elements;
        }

        List<?> startSearch() {
            if (!(elements instanceof SearchableArray) && ++searchCount >= LINEAR_SEARCH_COUNT) {
                WorkMeter.chargeWork((long) UNITS_PER_COPIED_ELEMENT * elements.size());
                elements = new SearchableArray(elements.toArray());
            }
            return elements;
        }
    }

    private final Expression array;
    private final Evaluator evaluator;
    private final int parameterCount;

    private InvariantArrayEvaluator(Expression array, Evaluator evaluator) {
        this.array = array;
        this.evaluator = evaluator;
        AtomicInteger count = new AtomicInteger();
        Expressions.forEachNode(array, node -> {
            if (node instanceof Expression.Parameter parameter) {
                count.accumulateAndGet(parameter.index() + 1, Math::max);
            }
        });
        parameterCount = count.get();
    }

    /** Returns {@code evaluator} itself unless {@code array} depends only on parameters. */
    static Evaluator wrapIfInvariant(Expression array, Evaluator evaluator) {
        boolean dependsOnRows = Expressions.anyMatch(
                array,
                node -> node instanceof Expression.Column
                        || node instanceof Expression.OuterReference
                        || node instanceof Expression.Subquery);
        return dependsOnRows || !Expressions.isDeterministic(array)
                ? evaluator
                : new InvariantArrayEvaluator(array, evaluator);
    }

    @Override
    public @Nullable Object evaluate(Object[] row, EvaluationContext context) {
        InvariantValues values = context.getInvariantValues();
        if (values != null && values.findValue(array) instanceof CachedArray cached) {
            return cached.startSearch();
        }
        Object value = evaluator.evaluate(row, context);
        if (values != null && value instanceof List<?> elements && elements.size() >= MIN_ELEMENT_COUNT) {
            long sizeBytes = elements instanceof PackedArray packed
                    ? packed.estimateDecodedBytes()
                    : Values.estimateValueBytes(elements);
            values.offerValue(array, parameterCount, sizeBytes, new CachedArray(elements));
        }
        return value;
    }
}
