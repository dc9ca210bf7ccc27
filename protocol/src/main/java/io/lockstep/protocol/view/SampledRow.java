package io.lockstep.protocol.view;

import com.google.common.base.Ascii;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What an audit keeps of a row in a differing bucket. Its size does not depend on the width of the row.
 *
 * @param hash see {@link RowDigests#hashRow}
 * @param shortenedRow the row with its long values truncated, in the {@link RowCodec} encoding, or null if the sample was full
 */
public record SampledRow(long hash, byte @Nullable [] shortenedRow) {
    /** A report shows no more characters of a value. */
    public static final int MAX_VALUE_LENGTH = 64;

    /** Creates the rows of one sample, of which only the first keep their values. */
    public static final class Sampler {
        private static final int MAX_SAMPLE_BYTES = 1 << 20;

        private long sampleBytes;

        public SampledRow sampleRow(long hash, Supplier<@Nullable Object[]> row) {
            if (sampleBytes >= MAX_SAMPLE_BYTES) {
                return new SampledRow(hash, null);
            }
            byte[] shortened = RowCodec.encode(
                    Arrays.stream(row.get()).map(Sampler::truncateValue).toArray());
            sampleBytes += shortened.length;
            return new SampledRow(hash, shortened);
        }

        private static @Nullable Object truncateValue(@Nullable Object value) {
            int length = MAX_VALUE_LENGTH + 1;
            return switch (value) {
                case String text -> Ascii.truncate(text, length, "");
                case byte[] bytes -> Arrays.copyOf(bytes, Math.min(bytes.length, length));
                case List<?> elements ->
                    elements.stream().limit(length).map(Sampler::truncateValue).toList();
                case null, default -> value;
            };
        }
    }
}
