package io.lockstep.view.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.protocol.view.ViewMessage.Reason;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.ByteKey;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the read messages of one event loop. A read that needs a later cut, the disk or memory waits in a bounded queue. */
final class ReadServer {
    private static final int MAX_CACHED_SHAPES = 1024;
    private static final int MAX_WAITING_READS = 8192;
    /** What most reads from the disk need. One that needs more is repeated with a larger reservation. */
    private static final int DISK_READ_MEMORY_BYTES = 512 << 10;
    /** The caller gives up after two seconds, and nobody would receive the page. */
    private static final long MEMORY_TIMEOUT_NANOS = MILLISECONDS.toNanos(1500);
    /** One row may borrow this multiple of the role's heap from the collector's reserve, since it is read alone. */
    private static final int MAX_ROW_HEAP_FACTOR = 2;
    /** A page is a third of its read's memory, or up to half, and must fit in a message. */
    private static final long MAX_READ_MEMORY_BYTES = 2L * Endpoint.MAX_MESSAGE_BYTES - (4 << 20);

    private static final int MAX_CACHED_SHAPE_BYTES = 1 << 20;
    private static final int MAX_IDLE_OUTPUT_BYTES = 1 << 20;
    private static final int MAX_DISK_READS = 8;
    /** Polling covers timeouts and the progress of the cluster feed. A published cut wakes the waiters at once. */
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

    private record PendingRead(
            ShapeReader shape, ViewMessage.Read read, long startNanos, Consumer<Message> responder) {}

    /** Without a response, the read needs {@code requiredMemoryBytes} or, if that is 0, another cut or replica. */
    private record BlockingResult(@Nullable Message response, long requiredMemoryBytes) {}

    private final EventLoop loop;
    private final ReadService service;

    private final GuardedReader reader;
    private final ByteWriter output = new ByteWriter();
    private final LinkedHashMap<ByteKey, ShapeReader> shapes = new LinkedHashMap<>();
    private final ArrayDeque<PendingRead> cutWaiters = new ArrayDeque<>();
    private final ArrayDeque<PendingRead> diskWaiters = new ArrayDeque<>();
    private final AtomicBoolean needsWakeUp = new AtomicBoolean();
    private boolean isPollScheduled;
    private int waitingWideReadCount;
    private int diskReadCount;
    private long cachedShapeBytes;

    ReadServer(EventLoop loop, ReadService service) {
        this.loop = loop;
        this.service = service;

        reader = new GuardedReader(service.reclaimer, false, GuardedReader.DEFAULT_MEMORY_BYTES, service.tuning);
    }

    ShapeReader prepare(ReadShape shape) {
        return new ShapeReader(shape, service, reader);
    }

    void onRead(ViewMessage.Read read, Consumer<Message> responder) {
        ShapeReader shape = shapes.computeIfAbsent(new ByteKey(read.shape()), key -> {
            cachedShapeBytes += key.bytes().length;
            return prepare(Codec.of(ReadShape.class).decode(key.bytes()));
        });
        while (shapes.size() > MAX_CACHED_SHAPES || (cachedShapeBytes > MAX_CACHED_SHAPE_BYTES && shapes.size() > 1)) {
            cachedShapeBytes -= shapes.pollFirstEntry().getKey().bytes().length;
        }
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
        } else if (reader.getRequiredMemoryBytes() > 0) {
            startWideRead(pending, readable, reader.getRequiredMemoryBytes());
        } else if (diskReadCount >= MAX_DISK_READS) {
            enqueue(diskWaiters, pending);
        } else {
            diskReadCount++;

            service.heap.diskReads.reserveWhenAvailable(
                    DISK_READ_MEMORY_BYTES,
                    loop,
                    memory -> startBlockingRead(pending, readable, memory, this::finishDiskRead));
        }
    }

    private void startWideRead(PendingRead pending, ShapeReader.ReadableCut readable, long memoryBytes) {
        long maxBytes = Math.min(MAX_READ_MEMORY_BYTES, MAX_ROW_HEAP_FACTOR * service.heap.getTotalBytes());
        if (memoryBytes > Math.max(maxBytes, GuardedReader.DEFAULT_MEMORY_BYTES)) {
            pending.responder()
                    .accept(new ViewMessage.Failed(new SqlError(
                                    SqlState.OUT_OF_MEMORY,
                                    "reading one row of the view needs %d bytes of memory, and the limit is %d"
                                            .formatted(memoryBytes, maxBytes))
                            .withHint("Select fewer wide columns, or give the view nodes more memory.")));
        } else if (waitingWideReadCount >= MAX_WAITING_READS) {
            pending.responder().accept(new ViewMessage.Declined(Reason.OVERLOADED));
        } else {
            waitingWideReadCount++;
            service.heap.wideReads.reserveWhenAvailable(memoryBytes, loop, memory -> {
                waitingWideReadCount--;
                if (loop.nowNanos() - pending.startNanos() < MEMORY_TIMEOUT_NANOS) {
                    startBlockingRead(pending, readable, memory, () -> {});
                } else {
                    memory.release();
                    pending.responder().accept(new ViewMessage.Declined(Reason.OVERLOADED));
                }
            });
        }
    }

    /** Repeats the whole read on a blocking thread, so that it completes however small the cache is. */
    private void startBlockingRead(
            PendingRead pending, ShapeReader.ReadableCut readable, MemoryReservation memory, Runnable onFinished) {
        long memoryBytes = memory.getReservedBytes();
        Consumer<BlockingResult> finish = result -> {
            if (result.response() != null) {
                pending.responder().accept(result.response());
            } else if (result.requiredMemoryBytes() > 0) {
                startWideRead(pending, readable, result.requiredMemoryBytes());
            } else {
                execute(pending);
            }
            memory.release();
            onFinished.run();
        };
        loop.runBlocking(() -> readBlocking(readable, pending.read().request(), memoryBytes), finish, failure -> {
            service.replicas.reportCorruption(readable.tables(), failure);
            finish.accept(new BlockingResult(new ViewMessage.Declined(Reason.UNAVAILABLE), 0));
        });
    }

    private BlockingResult readBlocking(ShapeReader.ReadableCut readable, ReadRequest request, long memoryBytes) {
        try (var blockingReader = new GuardedReader(service.reclaimer, true, memoryBytes, service.tuning)) {
            ByteWriter rows = new ByteWriter(4096);
            Message response = createResponse(() -> service.readPage(blockingReader, readable, request, rows), rows);
            return new BlockingResult(response, blockingReader.getRequiredMemoryBytes());
        }
    }

    private void finishDiskRead() {
        diskReadCount--;
        while (diskReadCount < MAX_DISK_READS && !diskWaiters.isEmpty()) {
            execute(diskWaiters.remove());
        }
    }

    private static @Nullable Message createResponse(Supplier<@Nullable Page> read, ByteWriter rows) {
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
