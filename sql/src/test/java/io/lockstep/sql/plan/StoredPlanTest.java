package io.lockstep.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.codec.CodecException;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StoredPlanTest {
    private static final Codec<View> CODEC = Codec.of(View.class);
    private static final byte[] VIEW_OF_RELEASE_030 = HexFormat.of().parseHex("""
            071001017601000104605b9b04017d6db79803019fd1571305120101770101010401000188e4a6a805017ab8e85c0198
            4a89420301010101016e18b88f03080801090202c3a903010402009602053fe000000000000006000000000000000100
            0000000000000207010700040100273d2d01000101040100273d2d0100010004012ea6f80801000001ebf0d389030604
            0174c5eeef010001047465787401
            """.replace("\n", ""));

    @Test
    void readsTheNodesAndLiteralsOfRelease030() {
        List<Object> everyKindOfValue =
                Arrays.asList(-5L, "é", true, new BigDecimal("1.50"), 0.5, new UUID(1, 2), new byte[] {7}, null);
        Plan values = new Plan.Values(
                List.of(List.of(new Expression.Literal(everyKindOfValue, SqlType.TEXT))), List.of(SqlType.TEXT));
        Plan filter = new Plan.Filter(
                new Plan.ViewScan(9, "w", List.of(2), List.of()),
                new Expression.Subquery(0, Expression.SubqueryKind.EXISTS, values, List.of(), SqlType.BOOLEAN));
        Plan expected = new Plan.Limit(filter, null, new Expression.Parameter(3, SqlType.BIGINT));

        assertThat(CODEC.decode(VIEW_OF_RELEASE_030))
                .usingRecursiveComparison()
                .isEqualTo(new View(8, "v", List.of(), expected, "text", true));
    }

    @Test
    void rejectsEveryTruncationOfThem() {
        for (int length = 0; length < VIEW_OF_RELEASE_030.length; length++) {
            byte[] truncated = Arrays.copyOf(VIEW_OF_RELEASE_030, length);
            assertThatThrownBy(() -> CODEC.decode(truncated)).isInstanceOf(CodecException.class);
        }
    }
}
