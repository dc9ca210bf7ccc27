package io.lockstep.gateway.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import io.lockstep.sql.SqlException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
    @ParameterizedTest
    @CsvSource({
        "statement_timeout, 1500, 1500ms",
        "statement_timeout, 1.5 min, 90s",
        "LOCKSTEP.wait_timeout, 60000, 1min",
        "lock_timeout, 0s, 0",
        "timezone, europe/berlin, Europe/Berlin",
        "client_encoding, utf-8, UTF8",
        "default_transaction_read_only, TRUE, on",
        "app.tenant, Acme, Acme"
    })
    void normalizesValues(String name, String value, String expected) {
        assertThat(Settings.DEFAULTS.with(name, value).find(name)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "statement_timeout, -1, 22023",
        "statement_timeout, 999d, 22023",
        "lockstep.atomicity, none, 22023",
        "timezone, Mars/Olympus, 22023",
        "lockstep.atomicty, per_key, 42704",
        "nothing, 1, 42704",
        "server_version, 9, 55P02",
        "datestyle, German, 0A000"
    })
    void refusesValues(String name, String value, String expectedState) {
        assertThatThrownBy(() -> Settings.DEFAULTS.with(name, value))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.sqlState()).isEqualTo(expectedState));
    }

    @Test
    void parsesStartupOptionsBeforeOtherParameters() {
        Map<String, String> packet = ImmutableMap.of(
                "user", "ann", "TimeZone", "UTC", "options", "-c a.b=x\\ y  -ca.c=1=2 --lock-timeout=3");

        assertThat(StartupOptions.listAssignments(packet))
                .containsExactly(
                        Map.entry("a.b", "x y"),
                        Map.entry("a.c", "1=2"),
                        Map.entry("lock_timeout", "3"),
                        Map.entry("TimeZone", "UTC"));
    }
}
