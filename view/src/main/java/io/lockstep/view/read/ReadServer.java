package io.lockstep.view.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.protocol.view.ViewMessage.Reason;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.memory.LruCache;
import io.lockstep.sql.SqlException;
import io.lockstep.storage.ByteKey;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the read messages of one event loop. A read that needs a later cut, the disk or memory waits in a bounded queue. */
final class ReadServer {
    private static final int MAX_CACHED_SHAPES = 1024;
    private static final int MAX_WAITING_READS = 8192;

    private static final int MAX_CACHED_SHAPE_BYTES = 1 << 20;
    private static final int MAX_IDLE_OUTPUT_BYTES = 1 << 20;
    private static final int MAX_DISK_READS = 8;
    /** Reads of wide or costly rows, running or waiting. */
    private static final int MAX_LARGE_READS = 1024;
    /** Polling covers timeouts and the progress of the cluster feed. A published cut wakes the waiters at once. */
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

    private record PendingRead(
            ShapeReader shape, ViewMessage.Read read, long startNanos, Consumer<Message> responder) {}

    private final EventLoop loop;
    private final ReadService service;

    private final GuardedReader reader;
    private final ByteWriter output = new ByteWriter();
    private final LruCache<ByteKey, ShapeReader> shapes = new LruCache<>(
            MAX_CACHED_SHAPE_BYTES,
            (key, _) -> Math.max(key.bytes().length, MAX_CACHED_SHAPE_BYTES / MAX_CACHED_SHAPES));
    private final ArrayDeque<PendingRead> cutWaiters = new ArrayDeque<>();
    private final ArrayDeque<PendingRead> diskWaiters = new ArrayDeque<>();
    private final AtomicBoolean needsWakeUp = new AtomicBoolean();
    private boolean isPollScheduled;
    private int largeReadCount;
    private int diskReadCount;

    ReadServer(EventLoop loop, ReadService service) {
        this.loop = loop;
        this.service = service;

        reader = new GuardedReader(service.reclaimer, false, GuardedReader.DEFAULT_MEMORY_BYTES, service.tuning);
    }

    ShapeReader prepare(ReadShape shape) {
        return new ShapeReader(shape, service, reader);
    }

    void onRead(ViewMessage.Read read, Consumer<Message> responder) {
        ShapeReader shape = shapes.computeIfAbsent(
                new ByteKey(read.shape()),
                key -> prepare(Codec.of(ReadShape.class).decode(key.bytes())));
        execute(new PendingRead(shape, read, loop.nowNanos(), responder));
    }

    /** Thread-safe. */
    void wakeWaiters() {
        if (needsWakeUp.get() && needsWakeUp.getAndSet(false)) {
            loop.execute(this::retryCutWaiters);
        }
    }

    private void execute(PendingRead pending) {
        switch (pending.shape().resolve(pending.read().request(), pending.read().acceptsLag())) {
            case ShapeReader.ReadableCut readable -> readFromMemory(pending, readable);
            case ShapeReader.Unreadable(Reason reason) -> {
                if (reason == Reason.BEHIND
                        && loop.nowNanos() - pending.startNanos()
                                < pending.read().maxWaitNanos()) {
                    awaitCut(pending);
                } else {
                    pending.responder().accept(new ViewMessage.Declined(reason));
                }
            }
        }
    }

    private void readFromMemory(PendingRead pending, ShapeReader.ReadableCut readable) {
        output.resetAndTrim(MAX_IDLE_OUTPUT_BYTES);
        Message response = createResponse(
                () -> pending.shape().tryRead(readable, pending.read().request(), output), output);
        if (response != null) {
            pending.responder().accept(response);
        } else if (reader.getRequiredMemoryBytes() > 0 || reader.isTooCostly()) {
            startLargeRead(pending, readable);
        } else if (diskReadCount >= MAX_DISK_READS) {
            enqueue(diskWaiters, pending);
        } else {
            diskReadCount++;
            startOffLoop(pending, readable, this::finishDiskRead);
        }
    }

    private void startLargeRead(PendingRead pending, ShapeReader.ReadableCut readable) {
        if (largeReadCount >= MAX_LARGE_READS) {
            pending.responder().accept(new ViewMessage.Declined(Reason.OVERLOADED));
        } else {
            largeReadCount++;
            startOffLoop(pending, readable, () -> largeReadCount--);
        }
    }

    private void startOffLoop(PendingRead pending, ShapeReader.ReadableCut readable, Runnable onFinished) {
        var read = new OffLoopRead(loop, service, readable, pending.read().request(), pending.responder(), response -> {
            if (response == null) {
                execute(pending);
            } else {
                pending.responder().accept(response);
            }
            onFinished.run();
        });
        read.startAttempt(reader.getRequiredMemoryBytes(), reader.isTooCostly());
    }

    private void finishDiskRead() {
        diskReadCount--;
        while (diskReadCount < MAX_DISK_READS && !diskWaiters.isEmpty()) {
            execute(diskWaiters.remove());
        }
    }

    /** Returns null if {@code read} does. */
    static @Nullable Message createResponse(Supplier<@Nullable Page> read, ByteWriter rows) {
        try {
            Page page = read.get();
            return page == null
                    ? null
                    : new ViewMessage.Rows(new Page(page.cut(), page.rowCount(), rows.toByteArray(), page.next()));
        } catch (SqlException rowError) {
            return new ViewMessage.Failed(rowError.error());
        }
    }

    private void awaitCut(PendingRead pending) {
        enqueue(cutWaiters, pending);
        needsWakeUp.set(true);
        if (!isPollScheduled) {
            isPollScheduled = true;
            loop.schedule(POLL_INTERVAL_NANOS, () -> {
                isPollScheduled = false;
                retryCutWaiters();
            });
        }
    }

    private void retryCutWaiters() {
        for (int remaining = cutWaiters.size(); remaining > 0; remaining--) {
            execute(cutWaiters.remove());
        }
    }

    private static void enqueue(Queue<PendingRead> queue, PendingRead pending) {
        if (queue.size() < MAX_WAITING_READS) {
            queue.add(pending);
        } else {
            pending.responder().accept(new ViewMessage.Declined(Reason.OVERLOADED));
        }
    }
}
