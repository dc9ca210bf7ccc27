package io.lockstep.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * A latency distribution.
 *
 * @param histogram microseconds as a compressed HdrHistogram in Base64, so that reports can be merged
 */
public record Latency(
        long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis, byte[] histogram) {
    static Latency fromHistogram(Histogram micros) {
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoCompressedByteBuffer(buffer);
        return new Latency(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3,
                Arrays.copyOf(buffer.array(), length));
    }

    Histogram toHistogram() {
        try {
            return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(histogram), 0);
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("the report holds a corrupt histogram", e);
        }
    }
}
