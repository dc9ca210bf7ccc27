package io.lockstep.pgwire.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.plan.CopyOptions.Format;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.RowCodec;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopyFormatTest {
    private static final CopyOptions TEXT = new CopyOptions(Format.TEXT, false, '\t', "\\N", '"', '"');
    private static final CopyOptions CSV = new CopyOptions(Format.CSV, false, ',', "", '"', '"');
    private static final List<CopyOptions> ALL_OPTIONS = List.of(
            TEXT,
            CSV,
            new CopyOptions(Format.TEXT, true, '|', "\\N", '"', '"'),
            new CopyOptions(Format.CSV, true, ';', "N", '\'', '\\'),
            new CopyOptions(Format.BINARY, false, '\t', "", '"', '"'));
    private static final List<ResultColumn> COLUMNS =
            List.of(ResultColumn.of("id", SqlType.INTEGER), ResultColumn.of("note", SqlType.TEXT));
    private static final String ALPHABET = "aN.x1 ,;|\t\r\n\\\"'é€";

    private final Random random = new Random(1);

    @Test
    void randomRowsRoundTripInRandomFragments() {
        for (int i = 0; i < 5000; i++) {
            CopyOptions options = ALL_OPTIONS.get(i % ALL_OPTIONS.size());
            List<List<Object>> rows = generateRows();
            assertThat(decode(options, encode(options, rows))).as("%s", options).isEqualTo(rows);
        }
    }

    @Test
    void corruptedDataGivesRowsOrADataError() {
        int errorCount = 0;
        for (int i = 0; i < 50_000; i++) {
            CopyOptions options = ALL_OPTIONS.get(i % ALL_OPTIONS.size());
            byte[] data = encode(options, generateRows());
            data[random.nextInt(data.length)] = (byte)
                    (random.nextBoolean() ? random.nextInt() : ALPHABET.charAt(random.nextInt(ALPHABET.length())));
            try {
                assertThat(decode(options, Arrays.copyOf(data, data.length - random.nextInt(2))))
                        .allMatch(row -> row.size() == COLUMNS.size());
            } catch (SqlException e) {
                assertThat(e.sqlState()).startsWith("22");
                errorCount++;
            }
        }
        assertThat(errorCount).isGreaterThan(10_000);
    }

    @Test
    void packedRowsRoundTripAndRefuseTruncationOrOtherColumns() {
        CopyOptions packed = new CopyOptions(Format.PACKED, false, '\t', "", '"', '"');
        for (int i = 0; i < 1000; i++) {
            List<List<Object>> rows = generateRows();
            byte[] data = encode(packed, rows);
            assertThat(decode(packed, data)).isEqualTo(rows);
            assertThatThrownBy(() -> decode(packed, Arrays.copyOf(data, data.length - 1)))
                    .hasMessageContaining("unexpected EOF");
        }
        byte[] row = encode(packed, List.of(List.of(1L, "a")));
        assertThatThrownBy(() -> decode(packed, COLUMNS.reversed(), row)).hasMessageContaining("is not of type text");
        assertThatThrownBy(() -> decode(packed, COLUMNS.subList(0, 1), row)).hasMessageContaining("extra data");
        row[row.length - 2]++;
        assertThatThrownBy(() -> decode(packed, row)).hasMessageContaining("missing data for column \"note\"");
        row[0] = -1;
        assertThatThrownBy(() -> decode(packed, row)).hasMessageContaining("missing data for column \"id\"");
    }

    @Test
    void textFormatDecodesEveryKindOfEscape() {
        assertThat(decode(TEXT, "1\t\\101\\x42\\q\\t\\\\N\n2\t\\N\n\\.\n".getBytes(UTF_8)))
                .containsExactly(List.of(1L, "ABq\t\\N"), Arrays.asList(2L, null));
    }

    @Test
    void csvAcceptsWhatSpreadsheetsSave() {
        assertThat(decode(CSV, "\uFEFF1,\"a\r\n\"\"b\"\r\n\r\n2,\r\n3,\"\"".getBytes(UTF_8)))
                .containsExactly(List.of(1L, "a\r\n\"b"), Arrays.asList(2L, null), List.of(3L, ""));
    }

    @Test
    void valueThatStartsWithAByteOrderMarkRoundTrips() {
        List<List<Object>> rows = List.of(List.of("\uFEFFa", 1L));
        for (CopyOptions options : ALL_OPTIONS) {
            assertThat(decode(options, COLUMNS.reversed(), encode(options, COLUMNS.reversed(), rows)))
                    .as("%s", options)
                    .isEqualTo(rows);
        }
    }

    @Test
    void errorNamesTheLineAndColumn() {
        assertThatThrownBy(() -> decode(CSV, "1,a\nx,b\n".getBytes(UTF_8)))
                .isInstanceOfSatisfying(
                        SqlException.class,
                        e -> assertThat(e.error().context()).isEqualTo("COPY notes, line 2, column id"));
        assertThatThrownBy(() -> decode(CSV, "1\n".getBytes(UTF_8))).hasMessage("missing data for column \"note\"");
        assertThatThrownBy(() -> decode(CSV, "1,a,\n".getBytes(UTF_8)))
                .hasMessage("extra data after last expected column");
        assertThatThrownBy(() -> decode(CSV, "1,\"a\n".getBytes(UTF_8))).hasMessage("unterminated CSV quoted field");
    }

    @Test
    void endlessRowIsRefused() {
        CopyDecoder decoder = CopyDecoder.create(CSV, "notes", COLUMNS, ZoneOffset.UTC);
        decoder.append(new byte[CopyDecoder.MAX_ROW_BYTES + 1], 0, CopyDecoder.MAX_ROW_BYTES + 1);

        assertThatThrownBy(() -> readRow(decoder)).hasMessageContaining("exceeds the limit");
    }

    private List<List<Object>> generateRows() {
        return Stream.generate(() -> {
                    String note = random.ints(random.nextInt(6), 0, ALPHABET.length())
                            .mapToObj(index -> ALPHABET.substring(index, index + 1))
                            .collect(Collectors.joining());
                    return Arrays.<Object>asList(
                            random.nextInt(5) == 0 ? null : Long.valueOf(random.nextInt()),
                            random.nextInt(5) == 0 ? null : note);
                })
                .limit(random.nextInt(1, 5))
                .toList();
    }

    private static byte[] encode(CopyOptions options, List<List<Object>> rows) {
        return encode(options, COLUMNS, rows);
    }

    private static byte[] encode(CopyOptions options, List<ResultColumn> columns, List<List<Object>> rows) {
        ByteWriter messages = new ByteWriter();
        CopyEncoder encoder = new CopyEncoder(options, columns, ZoneOffset.UTC);
        encoder.writeStart(messages);
        for (int index = 0; index < rows.size(); index++) {
            // An interrupted computation discards its output, and encodes the same rows again.
            encoder.writeRow(new ByteWriter(), rows.get(index).toArray(), index == 0);
            encoder.writeRow(messages, rows.get(index).toArray(), index == 0);
        }
        encoder.writeEnd(messages, rows.size());
        ByteWriter data = new ByteWriter();
        for (ByteReader in = new ByteReader(messages.toByteArray()); in.hasRemaining(); ) {
            byte type = in.readByte();
            byte[] body = in.readBytes(in.readInt() - Integer.BYTES);
            if (type == 'd') {
                data.writeBytes(body);
            }
        }
        return data.toByteArray();
    }

    private List<List<Object>> decode(CopyOptions options, byte[] data) {
        return decode(options, COLUMNS, data);
    }

    private List<List<Object>> decode(CopyOptions options, List<ResultColumn> columns, byte[] data) {
        CopyDecoder decoder = CopyDecoder.create(options, "notes", columns, ZoneOffset.UTC);
        List<List<Object>> rows = new ArrayList<>();
        for (int offset = 0; offset < data.length; ) {
            int length = Math.min(data.length - offset, random.nextInt(1, 12));
            decoder.append(data, offset, length);
            offset += length;
            if (offset == data.length) {
                decoder.finishInput();
            }
            Stream.generate(() -> readRow(decoder))
                    .takeWhile(Objects::nonNull)
                    .forEach(row -> rows.add(Arrays.asList(row)));
        }
        return rows;
    }

    private static Object[] readRow(CopyDecoder decoder) {
        ByteWriter row = new ByteWriter();
        return decoder.readRow(row) ? RowCodec.decode(row.toByteArray()) : null;
    }
}
