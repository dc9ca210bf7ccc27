package io.lockstep.testing.faults;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.testing.process.Commands;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Repeats {@code lockstep bench run}, which checks its own answers, until it is stopped. */
final class BackgroundLoad implements AutoCloseable {
    private static final int WRONG_ANSWER_EXIT_CODE = 1;

    private final List<Commands.Result> results = new ArrayList<>();
    private final CompletableFuture<Void> completion;
    private volatile boolean isStopping;

    BackgroundLoad(String url, int rate) {
        completion = CompletableFuture.runAsync(() -> {
            while (!isStopping) {
                results.add(Commands.runLockstep(
                        "bench",
                        "run",
                        "--url=" + url,
                        "--rate=" + rate,
                        "--seed=" + results.size(),
                        "--duration=20",
                        "--warmup=0",
                        "--threads=2",
                        "--connections=8",
                        "--write-connections=32",
                        "--skip-verify"));
            }
        });
    }

    /** Stops the load and returns the output of each run that got a wrong answer. */
    List<String> collectWrongAnswers() {
        close();
        checkState(
                results.stream().anyMatch(result -> result.exitCode() <= WRONG_ANSWER_EXIT_CODE),
                "no run completed: %s",
                results);
        return results.stream()
                .filter(result -> result.exitCode() == WRONG_ANSWER_EXIT_CODE)
                .map(Commands.Result::output)
                .toList();
    }

    @Override
    public void close() {
        isStopping = true;
        completion.join();
    }
}
