package io.lockstep.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.client.DatabaseUrl;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Distributes work items over several connections. The first failure stops the distribution. */
public final class ParallelLoader {
    /** Loads one item. */
    public interface Task<T> {
        void load(Database database, T item) throws IOException, SQLException;
    }

    private ParallelLoader() {}

    public static <T> void loadAll(DatabaseUrl url, int connectionCount, Iterator<T> items, Task<T> task)
            throws InterruptedException, ExecutionException {
        checkArgument(connectionCount > 0, "--jobs must be positive, but is %s", connectionCount);
        AtomicBoolean stopped = new AtomicBoolean();
        List<Callable<Boolean>> workers = IntStream.range(0, connectionCount)
                .<Callable<Boolean>>mapToObj(index -> () -> {
                    try (Database database = Database.connect(url, index)) {
                        for (T item = takeNext(items, stopped); item != null; item = takeNext(items, stopped)) {
                            task.load(database, item);
                        }
                        return true;
                    } finally {
                        stopped.set(true);
                    }
                })
                .toList();
        try (ExecutorService executor = Executors.newFixedThreadPool(connectionCount)) {
            for (Future<Boolean> worker : executor.invokeAll(workers)) {
                worker.get();
            }
        }
    }

    private static <T> @Nullable T takeNext(Iterator<T> items, AtomicBoolean stopped) {
        synchronized (items) {
            return !stopped.get() && items.hasNext() ? items.next() : null;
        }
    }
}
