package io.lockstep.runtime.async;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoopFutureTest {
    private final RuntimeException expectedFailure = new IllegalStateException("expected");

    private final LoopFuture<Integer> source = new LoopFuture<>();
    private final List<Object> events = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failureSkipsStagesAndReachesTheHandlerUnwrapped(boolean isCompletedFirst) {
        if (isCompletedFirst) {
            source.complete(1);
        }
        LoopFuture<Integer> recovery = new LoopFuture<>();
        LoopFuture<Integer> result = source.<Integer>thenApply(_ -> {
                    throw expectedFailure;
                })
                .thenApply(value -> value + 100)
                .whenComplete((_, failure) -> events.add(failure))
                .exceptionallyCompose(_ -> recovery)
                .thenApply(value -> value + 1);
        source.complete(1);
        assertThat(result.isDone()).isFalse();

        recovery.complete(7);

        assertThat(result.resultNow()).isEqualTo(8);
        assertThat(events).containsExactly(expectedFailure);
    }

    @Test
    void dependentsRunDepthFirstInOrderOfRegistration() {
        source.thenRun(() -> events.add("first")).addCallback((_, _) -> events.add("nested"));
        source.addCallback((_, _) -> events.add("second"));

        source.complete(1);

        assertThat(events).containsExactly("first", "nested", "second");
        assertThat(source.complete(2)).isFalse();
    }

    @Test
    void longChainDoesNotOverflowTheStack() {
        LoopFuture<Integer> last = source;
        for (int index = 0; index < 200_000; index++) {
            last = last.thenCompose(value -> LoopFuture.completedFuture(value + 1));
        }

        source.complete(0);

        assertThat(last.resultNow()).isEqualTo(200_000);
    }

    @Test
    void cancelAbortsOnlyTheCurrentOperation() {
        LoopFuture<Integer> second = new LoopFuture<>();
        source.setOperation(() -> events.add("first aborted"));
        second.setOperation(() -> events.add("second aborted"));
        LoopFuture<Integer> result = source.thenCompose(_ -> second).whenComplete((_, _) -> events.add("cleanup"));
        source.complete(1);

        result.cancel();
        result.cancel();

        assertThat(events).containsExactly("second aborted", "cleanup");
        assertThat(result.failure()).isInstanceOf(CancellationException.class);
    }

    @Test
    void allOfWaitsForEveryFutureAndReportsTheFirstFailureInTheList() {
        LoopFuture<Void> all = LoopFuture.allOf(List.of(source, LoopFuture.failedFuture(new ArithmeticException())));
        assertThat(all.isDone()).isFalse();

        source.completeExceptionally(expectedFailure);

        assertThat(all.failure()).isSameAs(expectedFailure);
    }

    @Test
    void exceptionFromACallbackEscapes() {
        source.addCallback((_, _) -> {
            throw expectedFailure;
        });

        assertThatThrownBy(() -> source.complete(1)).isSameAs(expectedFailure);
    }
}
