package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A view keeps the time zone in which it was created. The event is at 23:30 UTC on 1 July. */
class ViewTimeZoneSimulationTest extends ScriptedSimulationBase {
    @ParameterizedTest
    @CsvSource({
        "UTC, 2026-07-01 00:00:00+00",
        "Asia/Tokyo, 2026-07-01 15:00:00+00",
        "CET, 2026-07-01 22:00:00+00",
        "UTC+3:30, 2026-07-01 03:30:00+00"
    })
    void dayStartsInTheZoneOfTheCreatingSession(String zone, String expectedDay) {
        ScriptedSession session = startCluster();
        session.execute(
                "CREATE TABLE events (id bigint PRIMARY KEY, at timestamptz)",
                "SET TimeZone = '" + zone + "'",
                "CREATE MATERIALIZED VIEW days AS SELECT date_trunc('day', at) AS day, count(*) FROM events GROUP BY 1",
                "SET TimeZone = 'UTC'",
                "INSERT INTO events VALUES (1, '2026-07-01 23:30+00')");
        assertThat(session.execute("SELECT day FROM days")).isEqualTo(expectedDay);

        session.execute("ALTER TABLE events RENAME TO renamed", "REFRESH MATERIALIZED VIEW days");

        assertThat(session.execute("SELECT day FROM days")).isEqualTo(expectedDay);
        // Showing the new name binds the text again, as a restore does, which needs the zone.
        assertThat(session.execute("SELECT definition FROM pg_matviews")).contains("renamed");
    }
}
