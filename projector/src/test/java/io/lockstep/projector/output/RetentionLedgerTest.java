package io.lockstep.projector.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetentionLedgerTest {
    @Test
    void retainsNeededOutputWithinTheLimit() {
        var ledger = new RetentionLedger(List.of(), 100);
        ledger.add(10, 60);
        ledger.add(20, 60);
        assertThat(ledger.trim(15, 0)).isEqualTo(15);
        assertThat(ledger.getExtents()).containsExactly(new RetentionLedger.Extent(20, 60));
    }

    @Test
    void dropsNeededOutputBeyondTheLimitButNotForOneLargeCut() {
        var ledger = new RetentionLedger(List.of(), 100);
        ledger.add(1, 5000);
        ledger.add(1, 5000);
        ledger.add(10, 60);
        assertThat(ledger.trim(1, 10)).isEqualTo(1);
        ledger.add(20, 60);
        assertThat(ledger.trim(1, 20)).isEqualTo(2);
    }

    @Test
    void keepsOutputThatNoReplicaHasConsumed() {
        var ledger = new RetentionLedger(List.of(), 100);
        LongStream.rangeClosed(1, 5).forEach(cut -> ledger.add(cut, 60));

        assertThat(ledger.trim(1, 1)).isEqualTo(2);
        assertThat(ledger.isHalfFullAfter(3)).isTrue();
        assertThat(ledger.isHalfFullAfter(4)).isFalse();
    }
}
