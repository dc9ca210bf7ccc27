package io.lockstep.storage.compression;

import com.google.common.math.LongMath;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Arrays;

/**
 * Encodes a sequence of longs, whose count the caller stores. A value is the minimum plus a multiple of a common divisor,
 * such as the resolution of timestamps. The multiples take the smallest of three forms. All arithmetic wraps around.
 *
 * <pre>
 * column       signed varint minimum, varint divisor; unless that is 0, a byte for the form, and one of:
 * plain        the multiples in {@link BitPacking}
 * deltas       varint first multiple, signed varint least difference, each difference minus that in BitPacking
 * dictionary   varint count, the distinct multiples and then the index of each in BitPacking
 * </pre>
 */
public final class IntegerColumn {
    private static final int PLAIN = 0;
    private static final int DELTAS = 1;
    private static final int DICTIONARY = 2;

    /** About what the header of the deltas or of a dictionary adds. */
    private static final int HEADER_BITS = 40;

    /** A column that starts with this many distinct values gets no dictionary. */
    private static final int MAX_DISTINCT_PREFIX = 12;

    private IntegerColumn() {}

    /** Appends the first {@code count} of {@code values}, at least one. */
    public static void writeValues(long[] values, int count, ByteWriter output) {
        long minimum = values[0];
        long maximum = values[0];
        long differingBits = 0;
        for (int i = 1; i < count; i++) {
            minimum = Math.min(minimum, values[i]);
            maximum = Math.max(maximum, values[i]);
            differingBits |= values[i] ^ values[0];
        }
        output.writeSignedVarLong(minimum);
        long range = maximum - minimum;
        // The test for even differences is free, and spares most columns the divisions.
        long divisor = range == 0 ? 0 : range < 0 || (differingBits & 1) != 0 ? 1 : findDivisor(values, count, minimum);
        output.writeVarLong(divisor);
        if (divisor == 0) {
            return;
        }
        long[] multiples = new long[count];
        for (int i = 0; i < count; i++) {
            multiples[i] = divisor == 1 ? values[i] - minimum : (values[i] - minimum) / divisor;
        }
        writeMultiples(multiples, BitPacking.computeWidth(range / divisor), output);
    }

    public static long[] readValues(ByteReader input, int count) {
        long minimum = input.readSignedVarLong();
        long divisor = input.readVarLong();
        if (divisor == 0) {
            long[] values = new long[count];
            Arrays.fill(values, minimum);
            return values;
        }
        long[] values = switch (input.readByte()) {
            case DELTAS -> readDeltas(input, count);
            case DICTIONARY -> readDictionary(input, count);
            default -> BitPacking.readValues(input, count);
        };
        for (int i = 0; i < count; i++) {
            values[i] = minimum + values[i] * divisor;
        }
        return values;
    }

    private static long findDivisor(long[] values, int count, long minimum) {
        long divisor = 0;
        for (int i = 0; i < count && divisor != 1; i++) {
            long difference = values[i] - minimum;
            if (divisor == 0 || difference % divisor != 0) {
                divisor = LongMath.gcd(divisor, difference);
            }
        }
        return divisor;
    }

    private static void writeMultiples(long[] multiples, int width, ByteWriter output) {
        int count = multiples.length;
        long minDelta = Long.MAX_VALUE;
        long maxDelta = Long.MIN_VALUE;
        for (int i = 1; i < count; i++) {
            minDelta = Math.min(minDelta, multiples[i] - multiples[i - 1]);
            maxDelta = Math.max(maxDelta, multiples[i] - multiples[i - 1]);
        }
        int deltaWidth = BitPacking.computeWidth(maxDelta - minDelta);
        int deltaBits = HEADER_BITS + width + (count - 1) * deltaWidth;
        if (tryWriteDictionary(multiples, width, Math.min(deltaBits, count * width), output)) {
            return;
        }
        if (deltaBits >= count * width) {
            output.writeByte(PLAIN);
            BitPacking.writeValues(multiples, count, width, output);
            return;
        }
        output.writeByte(DELTAS);
        output.writeVarLong(multiples[0]);
        output.writeSignedVarLong(minDelta);
        for (int i = 0; i < count - 1; i++) {
            multiples[i] = multiples[i + 1] - multiples[i] - minDelta;
        }
        BitPacking.writeValues(multiples, count - 1, deltaWidth, output);
    }

    private static boolean tryWriteDictionary(long[] multiples, int width, int maxBits, ByteWriter output) {
        int count = multiples.length;
        if (maxBits <= count * Byte.SIZE / 2) {
            return false;
        }
        var numbering = new ValueNumbering(count);
        long[] indexes = new long[count];
        for (int i = 0; i < count; i++) {
            indexes[i] = numbering.findOrAdd(multiples[i]);
            if (i == MAX_DISTINCT_PREFIX && indexes[i] == i) {
                return false;
            }
        }
        int distinctCount = numbering.getDistinctCount();
        int indexWidth = BitPacking.computeWidth(distinctCount - 1L);
        if (HEADER_BITS + distinctCount * width + count * indexWidth >= maxBits) {
            return false;
        }
        output.writeByte(DICTIONARY);
        output.writeVarInt(distinctCount);
        BitPacking.writeValues(numbering.getDistinctValues(), distinctCount, width, output);
        BitPacking.writeValues(indexes, count, indexWidth, output);
        return true;
    }

    private static long[] readDeltas(ByteReader input, int count) {
        long[] multiples = new long[count];
        multiples[0] = input.readVarLong();
        long minDelta = input.readSignedVarLong();
        long[] deltas = BitPacking.readValues(input, count - 1);
        for (int i = 1; i < count; i++) {
            multiples[i] = multiples[i - 1] + minDelta + deltas[i - 1];
        }
        return multiples;
    }

    private static long[] readDictionary(ByteReader input, int count) {
        long[] distinctMultiples = BitPacking.readValues(input, input.readVarInt());
        long[] multiples = BitPacking.readValues(input, count);
        for (int i = 0; i < count; i++) {
            multiples[i] = distinctMultiples[(int) multiples[i]];
        }
        return multiples;
    }
}
