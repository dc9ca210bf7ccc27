package io.lockstep.protocol.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.SqlError;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ErrorRowCodecTest {
    @Test
    void writesAndReadsTheBytesOfRelease030() {
        SqlError error = new SqlError("22012", "é", null, "h", 7, "x", "t", "c", "k");
        byte[] released = HexFormat.of().parseHex("0a010532323031320102c3a9000101680e01017801017401016301016b");

        assertThat(ChangeFormat.ERROR_CODEC.encode(error)).isEqualTo(released);
        assertThat(ChangeFormat.ERROR_CODEC.decode(released)).isEqualTo(error);
    }
}
