package io.lockstep.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SessionTokenTest {
    /** The gateway's TokenTest has the same text, which keeps the two codecs compatible. */
    @Test
    void matchesFormatVersion1() throws SQLException {
        String expectedText = "Af_________7gICAgIAgAH__B4ABngLDNg";
        var token = new SessionToken(-5, 1L << 40, Map.of(0L, 127L, 1023L, 128L));
        assertThat(token.encode()).isEqualTo(expectedText);
        assertThat(SessionToken.decode(expectedText)).isEqualTo(token);
    }

    @Test
    void dropsOnlyPositionsThatTheReportingSessionHasCovered() {
        var shared = new SessionToken(1, 10, Map.of(1L, 100L, 2L, 201L, 3L, 300L));
        var seen = new SessionToken(1, 12, Map.of(1L, 100L, 2L, 200L, 3L, 300L));
        var reported = new SessionToken(1, 12, Map.of(3L, 300L));

        SessionToken merged = shared.mergeReported(reported, seen);

        assertThat(merged).isEqualTo(new SessionToken(1, 12, Map.of(2L, 201L, 3L, 300L)));
        assertThat(seen.covers(merged)).isFalse();
    }

    @Test
    void refusesServerWithoutToken() {
        assertThatThrownBy(() -> SessionToken.decode(null)).hasMessageContaining("lockstep.token");
    }
}
