package io.lockstep.audit;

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
        if (items.isEmpty()) {
            onDone.run();
        } else {
            step.accept(items.getFirst(), () -> runSequentially(items.subList(1, items.size()), step, onDone));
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
