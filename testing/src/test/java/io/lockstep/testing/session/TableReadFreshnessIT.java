package io.lockstep.testing.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.parser.SqlText;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table read finds the acknowledged writes of other sessions, without a token. */
class TableReadFreshnessIT extends TwoSessionFixture {
    private static final int ROUND_COUNT = 20;

    @BeforeAll
    void createTable() throws SQLException {
        cluster.execute(
                "CREATE TABLE members (id bigint PRIMARY KEY, plain bigint, indexed bigint)",
                "CREATE INDEX ON members (indexed)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM members WHERE plain = @",
                "SELECT id FROM members WHERE indexed = @",
                "SELECT max(id) FROM members",
                "SELECT id FROM members WHERE id IN (@, -1)",
                "SELECT (SELECT id FROM members WHERE id = g) FROM generate_series(@, @) g",
                "UPDATE members SET plain = 0 WHERE indexed = @ RETURNING id",
                "BEGIN READ ONLY; SELECT id FROM members WHERE plain = @",
                "BEGIN; DECLARE c CURSOR FOR SELECT id FROM members WHERE plain = @; FETCH ALL c"
            })
    void queryFindsAcknowledgedWrite(String script) throws SQLException {
        for (int round = 0; round < ROUND_COUNT; round++) {
            insertMember();
            List<String> statements = SqlText.split(bind(script));
            second.execute(statements.subList(0, statements.size() - 1).toArray(String[]::new));
            assertThat(second.query(statements.getLast())).isEqualTo(bind("@"));
            second.execute("ROLLBACK");
        }
    }

    @Test
    void copyFindsAcknowledgedWrite() throws SQLException, IOException {
        for (int round = 0; round < ROUND_COUNT; round++) {
            insertMember();
            assertThat(new String(second.copyOut("COPY members (id) TO STDOUT"), UTF_8).lines())
                    .contains(bind("@"));
        }
    }

    private void insertMember() throws SQLException {
        account++;
        first.execute(bind("INSERT INTO members VALUES (@, @, @)"));
    }
}
