package io.lockstep.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MergedCutsTest {
    private final MergedCuts cuts =
            MergedCuts.NONE.openAt(2).closeAt(4).openAt(5).closeAt(6).openAt(8);

    @Test
    void roundsSkippedCutsToTheBoundariesOfTheirSpan() {
        assertThat(LongStream.rangeClosed(1, 9).map(cuts::roundDown))
                .containsExactly(1L, 1L, 1L, 4L, 4L, 6L, 7L, 7L, 7L);
        assertThat(LongStream.rangeClosed(1, 8).map(cuts::roundUp))
                .containsExactly(1L, 4L, 4L, 4L, 6L, 6L, 7L, MergedCuts.OPEN);
    }

    @Test
    void closingBeforeTheFirstCutRemovesTheSpan() {
        assertThat(cuts.closeAt(7).roundUp(8)).isEqualTo(8);
    }

    @Test
    void compactionKeepsSkippedCutsSkipped() {
        assertThat(cuts.compactBefore(6)).isEqualTo(cuts);
        assertThat(cuts.compactBefore(7).spans())
                .containsExactly(new MergedCuts.Span(0, 6), new MergedCuts.Span(8, MergedCuts.OPEN));
    }
}
