package io.lockstep.protocol.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DeliveryCheckerTest {
    private static final int NODE_ID = 7;
    private static final Frame FIRST_PART = new Frame(10, 10, 0, false, new byte[] {1});
    private static final Frame LAST_PART = new Frame(10, 10, 1, true, new byte[] {2});
    private static final Frame NEXT_CUT = new Frame(11, 12, 0, true, new byte[] {3});

    @Test
    void comparesFromTheStartIfBothSumsStartAtOneCut() {
        DeliveryChecker checker = new DeliveryChecker(new StreamPosition(10, 0));
        checker.addFrame(LAST_PART);

        assertThat(compareAt(checker, 10, 10, FIRST_PART, LAST_PART)).isEqualTo(new DeliveryChecker.Mismatch(9, 10));
    }

    @Test
    void ignoresTheCutInWhichItStarted() {
        DeliveryChecker checker = new DeliveryChecker(new StreamPosition(10, 1));
        checker.takeSample(new StreamPosition(10, 1));
        checker.takeSample(new StreamPosition(10, 1));
        assertThat(checker.getComparedCut()).isNull();

        checker.addFrame(LAST_PART);
        assertThat(compareAt(checker, 10, 10, FIRST_PART, LAST_PART)).isNull();
        assertThat(compareAt(checker, 10, 12, FIRST_PART, LAST_PART, NEXT_CUT))
                .isEqualTo(new DeliveryChecker.Mismatch(10, 12));
    }

    @Test
    void leavesAnIncompleteCutOutOfItsSample() {
        DeliveryChecker checker = new DeliveryChecker(new StreamPosition(5, 0));
        checker.addFrame(FIRST_PART);
        checker.takeSample(new StreamPosition(10, 1));
        checker.takeSample(new StreamPosition(10, 1));

        assertThat(checker.getComparedCut()).isEqualTo(9);
        assertThat(checker.compareChecksum(NODE_ID, new StreamMessage.Checksum(5, 9, 0)))
                .isNull();
    }

    @Test
    void startsAgainWithARestartedReplicaAndRepeatsAMismatch() {
        DeliveryChecker checker = new DeliveryChecker(new StreamPosition(10, 0));
        checker.addFrame(FIRST_PART);
        checker.addFrame(LAST_PART);
        assertThat(compareAt(checker, 10, 10, FIRST_PART, LAST_PART)).isNull();

        assertThat(compareAt(checker, 11, 11)).isNull();
        assertThat(compareAt(checker, 11, 12, NEXT_CUT)).isEqualTo(new DeliveryChecker.Mismatch(11, 12));
        assertThat(compareAt(checker, 11, 13, NEXT_CUT)).isEqualTo(new DeliveryChecker.Mismatch(11, 13));
    }

    private static DeliveryChecker.@Nullable Mismatch compareAt(
            DeliveryChecker checker, long firstCut, long lastCut, Frame... produced) {
        checker.takeSample(new StreamPosition(lastCut + 1, 0));
        checker.takeSample(new StreamPosition(lastCut + 1, 0));
        long sum = Arrays.stream(produced).mapToLong(Frame::computeChecksum).sum();
        return checker.compareChecksum(NODE_ID, new StreamMessage.Checksum(firstCut, lastCut, sum));
    }
}
