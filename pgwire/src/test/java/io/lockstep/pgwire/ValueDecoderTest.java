package io.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.type.BinaryFormat;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.storage.RowCodec;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the direct encoding of parameters with the general parsers. */
class ValueDecoderTest {
    private static final List<SqlType> TYPES = List.of(
            SqlType.SMALLINT,
            SqlType.INTEGER,
            SqlType.BIGINT,
            SqlType.NUMERIC,
            SqlType.TEXT,
            SqlType.varchar(3),
            SqlType.bpchar(5),
            SqlType.BIGINT.arrayType(),
            SqlType.TEXT.arrayType());

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "0",
                "007",
                "-1",
                " 12 ",
                "32767",
                "32768",
                "2147483647",
                "2147483648",
                "9223372036854775807",
                "9223372036854775808",
                "-9223372036854775808",
                "9999999999999999999",
                "18446744073709551617",
                "1.5",
                "{1}",
                "größe"
            })
    void textParameters(String text) {
        for (SqlType type : TYPES) {
            assertThat(describeOutcome(() -> packField(text.getBytes(UTF_8), type, false)))
                    .as(type.toString())
                    .isEqualTo(describeOutcome(() -> TextFormat.parse(text, type, ZoneOffset.UTC)));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "61",
                "6100",
                "c328",
                "ffff",
                "7fff",
                "61622020",
                "80000000",
                "8000000000000000",
                "fffffffffffffffe"
            })
    void binaryParameters(String hex) {
        byte[] bytes = HexFormat.of().parseHex(hex);
        for (SqlType type : TYPES) {
            assertThat(describeOutcome(() -> packField(bytes, type, true)))
                    .as(type.toString())
                    .isEqualTo(describeOutcome(() -> BinaryFormat.decode(bytes, type)));
        }
    }

    private static Object packField(byte[] bytes, SqlType type, boolean isBinary) {
        ByteWriter row = new ByteWriter();
        ValueDecoder.writeField(bytes, 0, bytes.length, type, isBinary, ZoneOffset.UTC, row);
        return RowCodec.readValue(row.toByteArray(), 0);
    }

    private static List<Object> describeOutcome(Supplier<Object> decoding) {
        try {
            return List.of("value", decoding.get());
        } catch (SqlException e) {
            return List.of("error", e.error().sqlState());
        }
    }
}
