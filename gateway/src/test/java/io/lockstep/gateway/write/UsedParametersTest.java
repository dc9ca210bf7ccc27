package io.lockstep.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.RowCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

class UsedParametersTest {
    @Test
    void planKeepsOnlyTheStatementParametersThatItReads() {
        WritePlan plan = createUpsert(5, 3, 1, 6);

        UsedParameters used = UsedParameters.findUsedParameters(plan, 5);

        assertThat(RowCodec.decode(used.encodeValues(new Object[] {"a", "b", "c", "d", "e"})))
                .containsExactly("b", "d");
        assertThat(used.renumberParameters(plan)).isEqualTo(createUpsert(2, 1, 0, 3));
    }

    private static WritePlan createUpsert(int keyIndex, int assignmentIndex, int returningIndex, int valueIndex) {
        return new WritePlan.Insert(
                1,
                createParameter(keyIndex),
                List.of(createParameter(keyIndex), createParameter(valueIndex)),
                new WritePlan.OnConflict(
                        WritePlan.OnConflict.PRIMARY_KEY,
                        List.of(new WritePlan.Assignment(1, createParameter(assignmentIndex))),
                        Expressions.TRUE),
                List.of(createParameter(returningIndex)));
    }

    private static Expression createParameter(int index) {
        return new Expression.Parameter(index, SqlType.TEXT);
    }
}
