package io.lockstep.projector.output;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamMessage;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RecentChecksumsTest {
    @Test
    void answersForRecentCutsWithOrWithoutChanges() {
        RecentChecksums checksums = new RecentChecksums(10);
        assertThat(checksums.findChecksum(8)).isNull();
        assertThat(checksums.findChecksum(11)).isEqualTo(new StreamMessage.Checksum(10, 11, 0));

        Map<Long, Long> sumsByCut = new HashMap<>();
        long sum = 0;
        for (long cut = 12; cut < 8000; cut += 2) {
            for (int part = 0; part < 2; part++) {
                Frame frame = new Frame(cut, cut, part, part == 1, new byte[] {(byte) cut});
                checksums.addFrame(frame);
                sum += frame.computeChecksum();
            }
            sumsByCut.put(cut, sum);
        }

        assertThat(checksums.findChecksum(12)).isNull();
        for (long cut = 6000; cut < 8000; cut++) {
            assertThat(checksums.findChecksum(cut))
                    .isEqualTo(new StreamMessage.Checksum(10, cut, sumsByCut.get(cut - cut % 2)));
        }
    }
}
