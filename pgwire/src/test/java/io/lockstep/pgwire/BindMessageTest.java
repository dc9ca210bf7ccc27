package io.lockstep.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.RowCodec;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class BindMessageTest {
    private final PackedParameters parameters = new PackedParameters();

    @Test
    void smallRowsShareOneArrayButNotTheirValues() {
        bind(SqlType.TEXT, "first");
        byte[] array = parameters.bytes();
        Object[] firstValues = parameters.decode();
        bind(SqlType.TEXT, "next");

        assertThat(parameters.bytes()).isSameAs(array);
        assertThat(parameters.decode()).containsExactly("next");
        assertThat(firstValues).containsExactly("first");
    }

    @Test
    void largeRowIsNotOverwritten() {
        String text = "x".repeat(PackedParameters.MAX_SMALL_BYTES + 1);
        bind(SqlType.TEXT, text);
        assertThat(parameters.isLarge()).isTrue();
        parameters.discardValues();
        byte[] array = parameters.toByteArray();
        assertThat(array).isSameAs(parameters.bytes()).hasSize((int) parameters.estimateBytes());
        bind(SqlType.TEXT, "next");

        assertThat(parameters.isLarge()).isFalse();
        assertThat(RowCodec.readValue(array, 0)).isEqualTo(text);
    }

    @Test
    void shortTextOfLargeValueIsLarge() {
        bind(SqlType.NUMERIC, "1e20000");

        assertThat(parameters.isLarge()).isTrue();
    }

    @Test
    void equalResultFormatsAreReused() {
        FormatCodes first = bind(SqlType.TEXT, "", 0, 1).readResultFormats(2, FormatCodes.TEXT);
        FormatCodes other = bind(SqlType.TEXT, "", 1, 0).readResultFormats(2, first);

        assertThat(bind(SqlType.TEXT, "", 0, 1).readResultFormats(2, first)).isSameAs(first);
        assertThat(List.of(first.isBinary(0), first.isBinary(1), other.isBinary(0), other.isBinary(1)))
                .containsExactly(false, true, true, false);
    }

    private BindMessage bind(SqlType type, String value, int... resultFormats) {
        ByteWriter body = new ByteWriter();
        body.writeBytes(new byte[] {0, 0, 0, 0, 0, 1}); // No names, no parameter formats, one parameter.
        body.writeInt(value.length());
        body.writeBytes(value.getBytes(UTF_8));
        body.writeShort(resultFormats.length);
        for (int format : resultFormats) {
            body.writeShort(format);
        }
        MessageReader reader = new MessageReader();
        reader.wrap(body.array(), 0, body.size());
        BindMessage message = new BindMessage(reader).readHeader(new StringCache());
        message.readParameters(List.of(type), ZoneOffset.UTC, parameters);
        return message;
    }
}
