package io.lockstep.protocol.view;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RowDigestsTest {
    @Test
    void hashesEqualValuesEqually() {
        assertThat(hashRow(1L, new BigDecimal("1.50"), "a")).isEqualTo(hashRow(1L, new BigDecimal("1.5"), "a"));
        assertThat(hashRow(new BigDecimal("10.00"))).isEqualTo(hashRow(BigDecimal.TEN));
        assertThat(hashRow(0.0, List.of(new BigDecimal("1.0")))).isEqualTo(hashRow(-0.0, List.of(BigDecimal.ONE)));
    }

    @Test
    void distinguishesDifferentRows() {
        Stream<Long> decimalHashes =
                Stream.of("1", "10", "100.0", "1.1", "1.01", "-1", "0").map(text -> hashRow(new BigDecimal(text)));
        assertThat(decimalHashes).doesNotHaveDuplicates();
        assertThat(List.of(
                        hashRow("ab", ""),
                        hashRow("a", "b"),
                        hashRow("ab", null),
                        hashRow(1.0, "a"),
                        hashRow(1.0, "b")))
                .doesNotHaveDuplicates();
    }

    @Test
    void distinguishesValuesThatHaveMoved() {
        assertThat(List.of(hashRow(1L, 2L), hashRow(2L, 1L), hashRow(0L, null), hashRow(null, 0L), hashRow(null, null)))
                .doesNotHaveDuplicates();
        assertThat(hashRow(1L, "a") + hashRow(2L, "b")).isNotEqualTo(hashRow(1L, "b") + hashRow(2L, "a"));
    }

    private static long hashRow(@Nullable Object... row) {
        byte[] stored = RowCodec.encode(row);
        long hash = RowDigests.hashRow(row);
        assertThat(RowDigests.hashStoredRow(stored, 0, stored.length)).isEqualTo(hash);
        return hash;
    }
}
