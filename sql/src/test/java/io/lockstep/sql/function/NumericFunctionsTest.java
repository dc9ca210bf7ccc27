package io.lockstep.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionCompiler;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class NumericFunctionsTest {
    @ParameterizedTest
    @ValueSource(strings = {"power(numeric,numeric)", "power(numeric,numeric)@2"})
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void extremePowerOfBaseNearOneIsNotComputed(String signature) {
        assertThatThrownBy(() -> computePower(signature, "1.00000000000000001", "1e26"))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        error -> assertThat(error.sqlState()).isEqualTo(SqlState.NUMERIC_VALUE_OUT_OF_RANGE));
        assertThat(computePower(signature, "1.00000000000000001", "-1e26")).isZero();
        assertThat(computePower(signature, "0.999999999999999999", "1e27")).isZero();
    }

    private static BigDecimal computePower(String signature, String base, String exponent) {
        Expression call = new Expression.Call(
                signature,
                List.of(ExpressionFactory.createNumber(base), ExpressionFactory.createNumber(exponent)),
                SqlType.NUMERIC);
        return (BigDecimal) ExpressionCompiler.compile(call).evaluate(new Object[0], EvaluationContext.EMPTY);
    }
}
