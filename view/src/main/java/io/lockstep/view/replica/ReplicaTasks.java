package io.lockstep.view.replica;

import io.lockstep.runtime.memory.MemoryPool;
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

    /** Runs {@code work}, which does not modify the tables, once {@code pool} has {@code byteCount} for it. */
    <T> void runBlocking(MemoryPool pool, long byteCount, Callable<T> work, Consumer<T> onSuccess) {
        runningCount++;
        context.runBlocking(
                pool, byteCount, work, result -> finishWork(() -> onSuccess.accept(result)), this::failWork);
    }

    /** Runs {@code work}, which needs no heap, at a low priority. */
    void runInBackground(Runnable work) {
        runningCount++;
        context.loop().runInBackground(Executors.callable(work, true), _ -> finishWork(() -> {}), this::failWork);
    }

    void modifyTablesOffLoop(Runnable work, Runnable onSuccess) {
        setTablesOffLoop(true);
        runningCount++;
        context.loop()
                .runBlocking(
                        Executors.callable(work, true),
                        _ -> {
                            setTablesOffLoop(false);
                            finishWork(onSuccess);
                            while (!tasksAwaitingTables.isEmpty()) {
                                runGuarded(tasksAwaitingTables.removeFirst());
                            }
                        },
                        failure -> {
                            setTablesOffLoop(false);
                            failWork(failure);
                        });
    }

    /** Runs {@code task} unless the replica has closed, and schedules its next step. */
    void runGuarded(Runnable task) {
        context.requestStep().run();
        if (!tables.isClosed()) {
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

    private void finishWork(Runnable outcome) {
        runningCount--;
        runGuarded(outcome);
    }

    private void failWork(Exception failure) {
        finishWork(() -> onFailure.accept(failure));
    }
}
