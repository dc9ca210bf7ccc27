package io.lockstep.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.view.RowDigests;
import io.lockstep.protocol.view.SampledRow;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Tests the comparison of sampled rows. */
class RowDifferenceTest {
    private final RowDifference difference = new RowDifference();
    private final SampledRow.Sampler sampler = new SampledRow.Sampler();

    @Test
    void ignoresTheScaleOfEqualNumerics() {
        difference.addActualRow(sampleRow(new BigDecimal("1.0")));
        difference.addExpectedRow(sampleRow(new BigDecimal("1.00")));

        assertThat(difference.listEntries()).isEmpty();
    }

    @Test
    void namesDuplicatedAndMissingRowsByIndexKey() {
        difference.addActualRow(sampleRow("twice", 1L));
        difference.addActualRow(sampleRow("twice", 1L));
        difference.addExpectedRow(sampleRow("twice", 1L));
        difference.addExpectedRow(sampleRow(null, 2L));

        assertThat(difference.listEntries())
                .map(entry -> entry.describe(List.of(SqlType.TEXT, SqlType.BIGINT), List.of(SortKey.ascending(1))))
                .containsExactly("key (1): unexpected row (twice, 1)", "key (2): missing row (NULL, 2)");
    }

    @Test
    void keepsOnlyPrefixesOfWideRowsAndCountsAllDifferences() {
        String prefix = "x".repeat(1000);
        for (long id = 0; id < 20_000; id++) {
            difference.addActualRow(sampleRow(id, prefix + "a"));
            difference.addExpectedRow(sampleRow(id, prefix + "b"));
        }
        List<RowDifference.Entry> entries = difference.listEntries();
        assertThat(entries.size() + difference.countUnlistedRows()).isEqualTo(40_000);
        assertThat(entries.stream()
                        .mapToLong(entry -> RowCodec.encode(entry.row()).length)
                        .sum())
                .isLessThan(2 << 20);
        assertThat(entries.getFirst().describe(List.of(SqlType.BIGINT, SqlType.TEXT), List.of(SortKey.ascending(0))))
                .isEqualTo("key (0): unexpected row (0, " + "x".repeat(61) + "...)");
    }

    private SampledRow sampleRow(@Nullable Object... row) {
        return sampler.sampleRow(RowDigests.hashRow(row), () -> row);
    }
}
