package io.lockstep.projector.state;

import io.lockstep.runtime.EventLoop;
import io.lockstep.storage.StateStore;
import java.util.ArrayDeque;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs the blocking operations on the state store one at a time, in order, off the event loop. */
public final class StoreWriter {
    private record PendingOperation(Runnable work, Runnable onDone) {}

    private final EventLoop loop;
    private final StateStore store;
    private final Consumer<Exception> onFailure;

    /** Bounded by the callers: a stage has one checkpoint in flight, and the host one flush. */
    private final ArrayDeque<PendingOperation> operations = new ArrayDeque<>();

    public StoreWriter(EventLoop loop, StateStore store, Consumer<Exception> onFailure) {
        this.loop = loop;
        this.store = store;
        this.onFailure = onFailure;
    }

    /** Calls {@code onWritten} once reads see {@code update}. It is durable after the next {@link #flush}. */
    public void write(StoreUpdate update, Runnable onWritten) {
        enqueue(new PendingOperation(() -> update.applyTo(store), onWritten));
    }

    public void flush(Runnable onDurable) {
        enqueue(new PendingOperation(store::flush, onDurable));
    }

    public void runAfterPendingWrites(Runnable task) {
        enqueue(new PendingOperation(() -> {}, task));
    }

    private void enqueue(PendingOperation operation) {
        operations.add(operation);
        if (operations.size() == 1) {
            startNext();
        }
    }

    private void startNext() {
        PendingOperation operation = operations.element();
        loop.runInBackground(
                Executors.callable(operation.work(), true),
                _ -> {
                    operations.remove();
                    if (!operations.isEmpty()) {
                        startNext();
                    }
                    operation.onDone().run();
                },
                onFailure);
    }
}
