package io.lockstep.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests the comparison of sampled rows. */
class RowDifferenceTest {
    private final RowDifference difference = new RowDifference();

    @Test
    void ignoresTheScaleOfEqualNumerics() {
        difference.addActualRow(new Object[] {new BigDecimal("1.0")});
        difference.addExpectedRow(new Object[] {new BigDecimal("1.00")});

        assertThat(difference.listEntries()).isEmpty();
    }

    @Test
    void namesDuplicatedAndMissingRowsByIndexKey() {
        difference.addActualRow(new Object[] {"twice", 1L});
        difference.addActualRow(new Object[] {"twice", 1L});
        difference.addExpectedRow(new Object[] {"twice", 1L});
        difference.addExpectedRow(new Object[] {null, 2L});

        assertThat(difference.listEntries())
                .map(entry -> entry.describe(List.of(SqlType.TEXT, SqlType.BIGINT), List.of(SortKey.ascending(1))))
                .containsExactly("key (1): unexpected row (twice, 1)", "key (2): missing row (NULL, 2)");
    }
}
