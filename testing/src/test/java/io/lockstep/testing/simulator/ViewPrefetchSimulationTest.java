package io.lockstep.testing.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ViewPrefetchSimulationTest extends ScriptedSimulationBase {
    @Test
    void prefetchedPagesLeaveMemoryForThoseThatScansNeed() {
        startClusterWithGateway()
                .execute(
                        "ALTER SYSTEM SET view_partitions = 8",
                        "SET lockstep.atomicity = 'per_key'",
                        "CREATE TABLE notes (k int, id int, body text, PRIMARY KEY (k, id))",
                        "INSERT INTO notes SELECT g % 40, g, repeat('x', 2500) FROM generate_series(1, 2000) g",
                        "CREATE MATERIALIZED VIEW note_list AS TABLE notes");
        List<ScriptedSession> readers =
                Stream.generate(() -> openSession(GATEWAY_ID)).limit(24).toList();

        readers.forEach(reader -> reader.sendQuery("SELECT count(*), length(max(body)) FROM note_list"));

        assertThat(readers).extracting(ScriptedSession::awaitResult).containsOnly("2000,2500");
    }
}
