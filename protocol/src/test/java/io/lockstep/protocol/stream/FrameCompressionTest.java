package io.lockstep.protocol.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameCompressionTest {
    private final Random random = new Random(1);

    @Test
    void storesInterleavedChannelsInLessThanAThird() {
        List<Frame> frames = List.of(
                new Frame(5, 9, 0, false, createPayload(300)),
                new Frame(9, 9, 1, true, createPayload(1)),
                new Frame(10, 1L << 40, 0, true, new byte[0]));

        assertThat(encodeAndCheck(frames)).isLessThan(frames.getFirst().payload().length / 3);
    }

    @Test
    void restoresPayloadsThatAreNotValidChanges() {
        for (int round = 0; round < 2000; round++) {
            List<Frame> frames = new ArrayList<>();
            for (int cut = random.nextInt(3); cut < 3; cut++) {
                byte[] payload = createPayload(random.nextInt(1, 20));
                payload[random.nextInt(payload.length)] = (byte) (random.nextBoolean() ? random.nextInt() : 0x80);
                frames.add(new Frame(cut, cut, 0, true, payload));
            }
            encodeAndCheck(frames);
        }
    }

    private byte[] createPayload(int orderCount) {
        var payload = new ByteWriter();
        for (int i = 0; i < orderCount; i++) {
            long id = (1L << 40) + random.nextInt(1 << 20);
            byte[] row = RowCodec.encode(new Object[] {id, random.nextBoolean() ? "placed" : "delivered", 3L});
            ChangeFormat.writeChange(payload, ChangeFormat.SPINE_CHANNEL, KeyCodec.encode(id), row, i % 5 - 2);
            byte[] value = i % 7 == 0 ? new byte[0] : RowCodec.encode(new Object[] {"name", (long) i});
            ChangeFormat.writeChange(payload, 300, KeyCodec.encode(id), value, value.length == 0 ? -1 : 1);
        }
        return payload.toByteArray();
    }

    /** Returns the size of the encoding. */
    private static int encodeAndCheck(List<Frame> frames) {
        var output = new ByteWriter(0);
        FrameCompression.writeFrames(frames, output);
        assertThat(FrameCompression.readFrames(new ByteReader(output.toByteArray())))
                .usingRecursiveComparison()
                .isEqualTo(frames);
        return output.size();
    }
}
