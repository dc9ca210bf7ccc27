package io.lockstep.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartialCommitsTest {
    @Test
    void errorAfterAPartialCommitDoesNotSuggestARetry() {
        SqlError deadlock =
                new SqlError(SqlState.DEADLOCK_DETECTED, "deadlock detected").withHint("Retry the transaction.");
        SqlError described = PartialCommits.describe(deadlock, "5 rows");
        assertThat(described.sqlState()).isEqualTo(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
        assertThat(described.hint()).isEqualTo("Nothing else has committed, or will commit.");
    }

    @Test
    void unknownOutcomeIsNotReportedAsFinal() {
        SqlError unknown = new SqlError(SqlState.TRANSACTION_RESOLUTION_UNKNOWN, "no reply");
        assertThat(PartialCommits.describe(unknown, "5 rows").hint()).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "53200, 08007",
        "53100, 08007",
        "57P01, 08007",
        "72000, 08007",
        "XX000, 08007",
        "23505, 23505",
        "57014, 57014"
    })
    void onlyErrorsThatTheClientCausedKeepTheirCode(String cause, String expected) {
        assertThat(PartialCommits.describe(new SqlError(cause, "failure"), "5 rows")
                        .sqlState())
                .isEqualTo(expected);
    }
}
