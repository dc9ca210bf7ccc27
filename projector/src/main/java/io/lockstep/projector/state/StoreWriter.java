package io.lockstep.projector.state;

import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateStore;
import java.util.ArrayDeque;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the blocking operations on the state store one at a time, in order, off the event loop. */
public final class StoreWriter {
    private static final Logger LOG = LoggerFactory.getLogger(StoreWriter.class);
    private static final long MIN_RECLAIMED_BYTES = 64 << 20;

    private record PendingOperation(Runnable work, Runnable onDone) {}

    private final EventLoop loop;
    private final StateStore store;
    private final Consumer<Exception> onFailure;

    /** Used by the running operation. */
    private final ByteWriter buffer = new ByteWriter();

    /** Bounded by the callers: a stage has one checkpoint in flight, and the host one flush. */
    private final ArrayDeque<PendingOperation> operations = new ArrayDeque<>();

    /** {@code onFailure} must stop every user of the store, because the operation's callback still runs after it. */
    public StoreWriter(EventLoop loop, StateStore store, Consumer<Exception> onFailure) {
        this.loop = loop;
        this.store = store;
        this.onFailure = onFailure;
    }

    /** Calls {@code onWritten} once reads see {@code update}. It is durable after the next {@link #flush}. */
    public void write(StoreUpdate update, Runnable onWritten) {
        enqueue(new PendingOperation(() -> update.applyTo(store, buffer), () -> {
            if (store.recordDeletedValues(update.getDeletedValueBytes())) {
                loop.runBlocking(
                        Executors.callable(store::reclaimDeletedValues, true),
                        _ -> {},
                        failure -> LOG.warn("Cannot free the space of released output", failure));
            }
            onWritten.run();
        }));
    }

    /** Deletes the keys under {@code prefix}. If they are known to be large, it then frees their disk space. */
    public void deletePrefix(byte[] prefix, long knownBytes, Runnable onDeleted) {
        StoreUpdate update = new StoreUpdate();
        update.deletePrefix(prefix);
        write(update, () -> {
            if (knownBytes >= MIN_RECLAIMED_BYTES) {
                loop.runInBackground(
                        Executors.callable(() -> store.reclaimSpace(prefix, KeyCodec.prefixEnd(prefix)), true),
                        _ -> {},
                        failure -> LOG.warn("Cannot free {} bytes of deleted state", knownBytes, failure));
            }
            onDeleted.run();
        });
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
        loop.runInBackground(Executors.callable(operation.work(), true), _ -> finishOperation(), failure -> {
            onFailure.accept(failure);
            finishOperation();
        });
    }

    private void finishOperation() {
        PendingOperation operation = operations.remove();
        if (!operations.isEmpty()) {
            startNext();
        }
        operation.onDone().run();
    }
}
