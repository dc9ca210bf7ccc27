package io.lockstep.protocol.stream;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.compression.Compressor;
import io.lockstep.storage.compression.IntegerColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Stores the consecutive frames of a stream together. See journal/design/columnar-compression.md.
 *
 * <pre>
 * frames   varint count, an {@link IntegerColumn} for each of: cut, cut minus first cut, part times 2 plus 1 if it is the
 *          last, payload length; a byte that is 1 if the rest is compressed; the concatenated payloads
 * </pre>
 */
public final class FrameCompression {
    private static final Compressor COMPRESSOR = new Compressor(new ChangeTransform());

    private FrameCompression() {}

    /** Appends at least one frame. */
    public static void writeFrames(List<Frame> frames, ByteWriter output) {
        output.writeVarInt(frames.size());
        writeColumn(frames, Frame::cut, output);
        writeColumn(frames, frame -> frame.cut() - frame.firstCut(), output);
        writeColumn(frames, frame -> 2L * frame.part() + (frame.isLast() ? 1 : 0), output);
        writeColumn(frames, frame -> frame.payload().length, output);
        output.writeBoolean(false);
        int start = output.size();
        frames.forEach(frame -> output.writeBytes(frame.payload()));
        if (COMPRESSOR.tryCompress(output, start)) {
            output.array()[start - 1] = 1;
        }
    }

    /** Reads the result of one {@link #writeFrames}, which must be the rest of {@code input}. */
    public static List<Frame> readFrames(ByteReader input) {
        int count = input.readVarInt();
        long[] cuts = IntegerColumn.readValues(input, count);
        long[] skippedCutCounts = IntegerColumn.readValues(input, count);
        long[] parts = IntegerColumn.readValues(input, count);
        long[] lengths = IntegerColumn.readValues(input, count);
        ByteReader payloads = input.readBoolean()
                ? new ByteReader(COMPRESSOR.decompress(
                        input, Math.toIntExact(Arrays.stream(lengths).sum())))
                : input;
        List<Frame> frames = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            frames.add(new Frame(
                    cuts[i] - skippedCutCounts[i],
                    cuts[i],
                    (int) (parts[i] / 2),
                    parts[i] % 2 == 1,
                    payloads.readBytes((int) lengths[i])));
        }
        return frames;
    }

    private static void writeColumn(List<Frame> frames, ToLongFunction<Frame> field, ByteWriter output) {
        IntegerColumn.writeValues(frames.stream().mapToLong(field).toArray(), frames.size(), output);
    }
}
