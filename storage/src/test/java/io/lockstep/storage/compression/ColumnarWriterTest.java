package io.lockstep.storage.compression;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColumnarWriterTest {
    private static final int TYPE_COUNT = 9;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.02, 1})
    void restoresAnyRecords(double damagedShare) {
        for (int round = 0; round < 3000; round++) {
            int[] types = random.ints(random.nextInt(6), 0, TYPE_COUNT).toArray();
            int keyColumnCount = random.nextInt(types.length + 1);
            int descendingBits = random.nextInt();
            List<byte[]> parts = new ArrayList<>();
            for (int remaining = random.nextInt(1, 100); remaining > 0; remaining--) {
                Object[] row = Arrays.stream(types).mapToObj(this::drawValue).toArray();
                var key = new ByteWriter();
                for (int i = 0; i < keyColumnCount; i++) {
                    KeyCodec.writeValue(key, row[i], (descendingBits >> i & 1) == 1, i % 2 == 0);
                }
                parts.add(damage(key.toByteArray(), damagedShare));
                parts.add(damage(RowCodec.encode(row), damagedShare));
            }
            encodeAndCheck(parts);
        }
    }

    @Test
    void storesAnIndexKeyOnlyOnce() {
        List<byte[]> parts = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            long id = random.nextLong(1L << 32);
            var key = new ByteWriter();
            KeyCodec.writeValue(key, -7L);
            KeyCodec.writeValue(key, id, /* descending= */ true, /* nullsFirst= */ true);
            parts.add(key.toByteArray());
            parts.add(RowCodec.encode(new Object[] {"delivered", id, null, -7L}));
        }

        assertThat(encodeAndCheck(parts)).isBetween(400, 460);
    }

    private @Nullable Object drawValue(int type) {
        return switch (type) {
            case 0, 1 -> random.nextLong() >> random.nextInt(Long.SIZE);
            case 2 -> random.nextInt(4) == 0 ? null : (Object) random.nextLong(-200, 200);
            case 3 -> "text\0 ".repeat(random.nextInt(3) * random.nextInt(30));
            case 4 -> BigDecimal.valueOf(random.nextInt(), 2);
            case 5 -> random.nextDouble();
            case 6 -> new UUID(random.nextLong(), 1);
            case 7 -> List.of(random.nextLong(), "element");
            default -> drawValue(random.nextInt(TYPE_COUNT));
        };
    }

    private byte[] damage(byte[] bytes, double probability) {
        if (random.nextDouble() >= probability) {
            return bytes;
        }
        byte[] damaged = Arrays.copyOf(bytes, random.nextBoolean() ? bytes.length : random.nextInt(bytes.length + 2));
        if (damaged.length > 0) {
            damaged[random.nextInt(damaged.length)] = (byte) (random.nextBoolean() ? random.nextInt() : 0);
        }
        return damaged;
    }

    /** {@code parts} are alternately keys and rows. Returns the size of their encoding. */
    private static int encodeAndCheck(List<byte[]> parts) {
        var records = new ByteWriter();
        parts.forEach(records::writeBytes);
        var writer = new ColumnarWriter(records.toByteArray());
        for (int i = 0, start = 0; i < parts.size(); i += 2) {
            int rowStart = start + parts.get(i).length;
            int end = rowStart + parts.get(i + 1).length;
            writer.addRecord(start, rowStart, rowStart, end);
            start = end;
        }
        var encoded = new ByteWriter(0);
        writer.writeColumns(encoded);
        var input = new ByteReader(encoded.toByteArray());
        var reader = new ColumnarReader(input, parts.size() / 2);
        assertThat(input.hasRemaining()).isFalse();
        for (int i = 0; i < parts.size(); i++) {
            var part = new ByteWriter(0);
            if (i % 2 == 0) {
                reader.appendKey(i / 2, part);
            } else {
                reader.appendRow(i / 2, part);
            }
            assertThat(part.toByteArray()).isEqualTo(parts.get(i));
        }
        return encoded.size();
    }
}
