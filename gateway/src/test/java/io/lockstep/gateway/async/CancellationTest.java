package io.lockstep.gateway.async;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CancellationTest {
    private static final SqlError CANCELLED = new SqlError(SqlState.QUERY_CANCELED, "cancelled");

    private final Cancellation cancellation = new Cancellation();
    private final List<String> abortedRequests = new ArrayList<>();

    @Test
    void listenerOfARequestThatTheCancellationHasEndedDoesNotRun() {
        LoopFuture<Void> outer = new LoopFuture<>();
        Futures.addCallback(
                cancellation.addListener(outer, () -> abortedRequests.add("outer")), _ -> cancellation.reset());
        Futures.addCallback(startRequest("inner"), outer::completeExceptionally);

        cancellation.cancel(CANCELLED);

        assertThat(abortedRequests).containsExactly("inner");
        assertThat(Futures.toSqlError(outer.failure())).isEqualTo(CANCELLED);
    }

    @Test
    void cancelledStatementStartsNoRequestUntilReset() {
        cancellation.cancel(CANCELLED);
        assertThat(startRequest("first").failure()).isNotNull();

        cancellation.reset();

        assertThat(startRequest("second").isDone()).isFalse();
    }

    private LoopFuture<Void> startRequest(String name) {
        return cancellation.start(_ -> () -> abortedRequests.add(name));
    }
}
