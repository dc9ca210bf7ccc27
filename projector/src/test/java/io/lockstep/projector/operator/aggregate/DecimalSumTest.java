package io.lockstep.projector.operator.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.Numerics;
import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DecimalSumTest {
    @Test
    void sumsAndQuotientsEqualThoseOfBigDecimal() {
        Random random = new Random(1);
        var actual = new DecimalSum();
        for (int round = 0; round < 20_000; round++) {
            BigDecimal expected = BigDecimal.ZERO;
            actual.setZero();
            for (int i = 0; i < 4; i++) {
                var operand = new BigDecimal(
                                new BigInteger(random.nextInt(1 + round % 70), random),
                                random.nextInt(round % 100 == 0 ? 1500 : 1 + round % 20))
                        .multiply(BigDecimal.valueOf(random.nextBoolean() ? 1 : -1));
                long weight = random.nextLong() >> (random.nextBoolean() ? 62 : random.nextInt(64));
                expected = expected.add(operand.multiply(BigDecimal.valueOf(weight)));
                actual.addField(RowCodec.encode(new Object[] {operand}), 0, weight);
                ByteWriter field = new ByteWriter();
                actual.writeField(field);
                assertThat(field.toByteArray()).isEqualTo(RowCodec.encode(new Object[] {expected}));
                actual.readField(field.array(), 0);
            }
            long divisor = 1 + (random.nextLong() >>> random.nextInt(5, 64));
            actual.divideBy(divisor);
            ByteWriter quotient = new ByteWriter();
            actual.writeField(quotient);
            assertThat(quotient.toByteArray())
                    .as("%s / %s", expected, divisor)
                    .isEqualTo(RowCodec.encode(new Object[] {Numerics.divide(expected, BigDecimal.valueOf(divisor))}));
        }
    }
}
