package io.lockstep.view.replica;

import io.lockstep.view.table.IndexTables;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Runs the blocking work of one {@link ReplicaWriter}. The tables have one writer at a time, which is the event loop
 * except during {@link #modifyTablesOffLoop}. Results are ignored once the replica has closed, and failures close it.
 */
final class ReplicaTasks {
    private final ReplicaContext context;
    private final IndexTables tables;
    private final Consumer<Exception> onFailure;
    /** Bounded, because each caller waits for its task before it adds another. */
    private final ArrayDeque<Runnable> tasksAwaitingTables = new ArrayDeque<>();

    private int runningCount;
    private boolean areTablesOffLoop;

    ReplicaTasks(ReplicaContext context, IndexTables tables, Consumer<Exception> onFailure) {
        this.context = context;
        this.tables = tables;
        this.onFailure = onFailure;
    }

    boolean isIdle() {
        return runningCount == 0;
    }

    /** Returns whether the event loop may use only what the tables publish to readers. */
    boolean areTablesOffLoop() {
        return areTablesOffLoop;
    }

    /** Runs {@code task} on the event loop as soon as that may modify the tables. */
    void runWithTables(Runnable task) {
        if (areTablesOffLoop) {
            tasksAwaitingTables.add(task);
        } else {
            runGuarded(task);
        }
    }

    /** Runs {@code work}, which does not modify the tables. */
    <T> void runBlocking(Callable<T> work, Consumer<T> onSuccess) {
        startWork(work, () -> {}, onSuccess);
    }

    void modifyTablesOffLoop(Runnable work, Runnable onSuccess) {
        setTablesOffLoop(true);
        startWork(Executors.callable(work, true), () -> setTablesOffLoop(false), _ -> {
            onSuccess.run();
            while (!tasksAwaitingTables.isEmpty()) {
                runGuarded(tasksAwaitingTables.removeFirst());
            }
        });
    }

    /** Runs {@code task} unless the replica has closed, and schedules its next step. */
    void runGuarded(Runnable task) {
        context.requestStep().run();
        if (tables.getAvailability() != IndexTables.Availability.CLOSED) {
            try {
                task.run();
            } catch (RuntimeException failure) {
                onFailure.accept(failure);
            }
        }
    }

    private void setTablesOffLoop(boolean value) {
        areTablesOffLoop = value;
        tables.listTables().forEach(table -> table.getBlocks().setWriterOffLoop(value));
    }

    private <T> void startWork(Callable<T> work, Runnable onFinished, Consumer<T> onSuccess) {
        runningCount++;
        Consumer<Runnable> finish = outcome -> {
            runningCount--;
            onFinished.run();
            runGuarded(outcome);
        };
        context.loop()
                .runBlocking(
                        work,
                        result -> finish.accept(() -> onSuccess.accept(result)),
                        failure -> finish.accept(() -> onFailure.accept(failure)));
    }
}
