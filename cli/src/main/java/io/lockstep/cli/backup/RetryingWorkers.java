package io.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.lockstep.cli.transfer.RetryingConnection;
import io.lockstep.client.DatabaseUrl;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Distributes work items over threads that each have a {@link RetryingConnection}, to the hosts of {@code url} in turn. */
record RetryingWorkers(DatabaseUrl url, int connectionCount) {
    interface Task<T> {
        void run(RetryingConnection connection, T item) throws IOException, SQLException, InterruptedException;
    }

    RetryingWorkers {
        checkArgument(connectionCount > 0, "--jobs must be positive, but is %s", connectionCount);
    }

    /** After a failure the other workers finish only their current items. */
    <T> void runAll(List<T> items, Task<T> task) throws IOException, SQLException, InterruptedException {
        Queue<T> pending = new ConcurrentLinkedQueue<>(items);
        List<Callable<Boolean>> workers = IntStream.range(0, Math.min(connectionCount, items.size()))
                .<Callable<Boolean>>mapToObj(index -> () -> runUntilEmpty(pending, task, index))
                .toList();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (Future<Boolean> worker : executor.invokeAll(workers)) {
                worker.get();
            }
        } catch (ExecutionException e) {
            Throwables.throwIfInstanceOf(requireNonNull(e.getCause()), SQLException.class);
            Throwables.throwIfInstanceOf(e.getCause(), IOException.class);
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e.getCause());
        }
    }

    private <T> boolean runUntilEmpty(Queue<T> pending, Task<T> task, int hostIndex)
            throws IOException, SQLException, InterruptedException {
        try (RetryingConnection connection = new RetryingConnection(url, hostIndex)) {
            for (T item = pending.poll(); item != null; item = pending.poll()) {
                task.run(connection, item);
            }
            return true;
        } finally {
            pending.clear();
        }
    }
}
