package io.lockstep.sql.packed;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.PortableContext;
import io.lockstep.sql.type.SqlType;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code column = ANY($1)} for many rows and a large array. */
class InvariantArrayTest {
    private static final int ELEMENT_COUNT = 1000;

    private final Evaluator search = ExpressionCompiler.compile(new Expression.ArrayComparison(
            ComparisonOperator.EQUAL,
            new Expression.Column(0, SqlType.BIGINT),
            new Expression.Parameter(0, SqlType.BIGINT.arrayType()),
            /* isAll= */ false));
    private long elementReadCount;

    @Test
    void readsTheArrayOnlyForTheFirstRows() {
        List<Long> array = new AbstractList<>() {
            @Override
            public Long get(int index) {
                elementReadCount++;
                return (long) index;
            }

            @Override
            public int size() {
                return ELEMENT_COUNT;
            }
        };

        assertFindsOnly(new PortableContext(new Object[] {array}, 0, null).startExecution(), 0);

        assertThat(elementReadCount).isLessThan(20L * ELEMENT_COUNT);
    }

    @Test
    void forgetsTheArrayWithItsParameter() {
        PackedContext context = new PackedContext();
        byte[] first = packArray(0);
        byte[] second = packArray(ELEMENT_COUNT);

        context.setParameters(first, 0, first.length);
        assertFindsOnly(context, 0);
        context.replaceParameters(second, 0, second.length, /* unchangedCount= */ 0);
        assertFindsOnly(context, ELEMENT_COUNT);
        context.setParameters(first, 0, first.length);
        assertFindsOnly(context, 0);
    }

    private void assertFindsOnly(EvaluationContext context, long firstValue) {
        assertThat(LongStream.range(0, 2 * ELEMENT_COUNT)
                        .filter(value -> search.test(new Object[] {value}, context))
                        .boxed()
                        .toList())
                .isEqualTo(listValues(firstValue));
    }

    private static byte[] packArray(long firstValue) {
        return MeteredRows.encodeRow(new Object[] {listValues(firstValue)});
    }

    private static List<Long> listValues(long firstValue) {
        return LongStream.range(firstValue, firstValue + ELEMENT_COUNT).boxed().toList();
    }
}
