package io.lockstep.projector.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionLedgerTest {
    @Test
    void retainsNeededOutputWithinTheLimit() {
        var ledger = new RetentionLedger(List.of(), 100);
        ledger.add(10, 60);
        ledger.add(20, 60);
        assertThat(ledger.trim(15)).isEqualTo(15);
        assertThat(ledger.getExtents()).containsExactly(new RetentionLedger.Extent(20, 60));
    }

    @Test
    void dropsNeededOutputBeyondTheLimitButNotForOneLargeCut() {
        var ledger = new RetentionLedger(List.of(), 100);
        ledger.add(1, 5000);
        ledger.add(1, 5000);
        ledger.add(10, 60);
        assertThat(ledger.trim(1)).isEqualTo(1);
        ledger.add(20, 60);
        assertThat(ledger.trim(1)).isEqualTo(2);
    }
}
