package io.lockstep.audit;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** Composes asynchronous steps, each of which calls the {@link Runnable} that it is given when it is done. */
final class Steps {
    private Steps() {}

    static <T> void runConcurrently(List<T> items, BiConsumer<T, Runnable> step, Runnable onDone) {
        Runnable countdown = createCountdown(items.size() + 1, onDone);
        items.forEach(item -> step.accept(item, countdown));
        countdown.run();
    }

    static <T> void runSequentially(List<T> items, BiConsumer<T, Runnable> step, Runnable onDone) {
        runRemaining(items.iterator(), step, onDone);
    }

    /** Runs at most {@code maxConcurrency} steps at a time. */
    static <T> void runBounded(List<T> items, int maxConcurrency, BiConsumer<T, Runnable> step, Runnable onDone) {
        runConcurrently(
                Collections.nCopies(maxConcurrency, items.iterator()),
                (remaining, onDrained) -> runRemaining(remaining, step, onDrained),
                onDone);
    }

    private static <T> void runRemaining(Iterator<T> items, BiConsumer<T, Runnable> step, Runnable onDone) {
        if (items.hasNext()) {
            step.accept(items.next(), () -> runRemaining(items, step, onDone));
        } else {
            onDone.run();
        }
    }

    /** Returns a callback that runs {@code onDone} on its call number {@code count}. */
    static Runnable createCountdown(int count, Runnable onDone) {
        AtomicInteger remainingCount = new AtomicInteger(count);
        return () -> {
            if (remainingCount.decrementAndGet() == 0) {
                onDone.run();
            }
        };
    }
}
