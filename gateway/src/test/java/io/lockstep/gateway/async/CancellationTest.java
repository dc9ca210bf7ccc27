package io.lockstep.gateway.async;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CancellationTest {
    private static final SqlError CANCELLED = new SqlError(SqlState.QUERY_CANCELED, "cancelled");

    private final Cancellation cancellation = new Cancellation();
    private final List<String> abortedRequests = new ArrayList<>();

    @Test
    void listenerOfARequestThatTheCancellationHasEndedDoesNotRun() {
        CompletableFuture<Void> outer = new CompletableFuture<>();
        Futures.addCallback(
                cancellation.addListener(outer, () -> abortedRequests.add("outer")), _ -> cancellation.reset());
        Futures.addCallback(startRequest("inner"), outer::completeExceptionally);

        cancellation.cancel(CANCELLED);

        assertThat(abortedRequests).containsExactly("inner");
        assertThat(Futures.toSqlError(outer.exceptionNow())).isEqualTo(CANCELLED);
    }

    @Test
    void cancelledStatementStartsNoRequestUntilReset() {
        cancellation.cancel(CANCELLED);
        assertThat(startRequest("first")).isCompletedExceptionally();

        cancellation.reset();

        assertThat(startRequest("second")).isNotDone();
    }

    private CompletableFuture<Void> startRequest(String name) {
        return cancellation.start(_ -> () -> abortedRequests.add(name));
    }
}
