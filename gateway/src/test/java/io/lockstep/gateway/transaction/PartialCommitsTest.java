package io.lockstep.gateway.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import org.junit.jupiter.api.Test;

class PartialCommitsTest {
    @Test
    void errorAfterAPartialCommitDoesNotSuggestARetry() {
        SqlError deadlock =
                new SqlError(SqlState.DEADLOCK_DETECTED, "deadlock detected").withHint("Retry the transaction.");
        SqlError described = PartialCommits.describe(deadlock, "5 rows");
        assertThat(described.sqlState()).isEqualTo(SqlState.TRANSACTION_RESOLUTION_UNKNOWN);
        assertThat(described.hint()).isNull();
    }
}
