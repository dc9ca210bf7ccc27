package io.lockstep.view.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.MemoryLimitException;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.work.Computation;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Repeats a read on another thread, because it needs the disk, more memory or more time than an event loop may use. */
final class OffLoopRead {
    /** What most reads from the disk need. One that needs more is repeated with a larger reservation. */
    private static final int DISK_READ_MEMORY_BYTES = 512 << 10;
    /** One row may borrow this multiple of the role's heap from the collector's reserve, since it is read alone. */
    private static final int MAX_ROW_HEAP_FACTOR = 2;
    /** A page takes up to half of its read's memory, and must fit in a message. */
    private static final long MAX_MEMORY_BYTES = 2L * Endpoint.MAX_MESSAGE_BYTES - (4 << 20);

    private static final long PIN_HANDOVER_NANOS = SECONDS.toNanos(1);

    private record Attempt(@Nullable Message response, long requiredMemoryBytes, boolean isTooCostly) {}

    private final EventLoop loop;
    private final ReadService service;
    private final ShapeReader.ReadableCut readable;
    private final ReadRequest request;
    private final Consumer<Message> responder;
    private final Consumer<@Nullable Message> onFinished;
    private @Nullable MemoryReservation memory;
    private @Nullable Cancellable keepAlive;
    private Cancellable pin = Cancellable.NONE;
    private Cancellable step = Cancellable.NONE;
    private boolean isAbandoned;

    /**
     * Creates a read that {@link #startAttempt} starts.
     *
     * @param responder identifies the caller, who may cancel the read
     * @param onFinished receives the response, or null if the read needs another cut or replica
     */
    OffLoopRead(
            EventLoop loop,
            ReadService service,
            ShapeReader.ReadableCut readable,
            ReadRequest request,
            Consumer<Message> responder,
            Consumer<@Nullable Message> onFinished) {
        this.loop = loop;
        this.service = service;
        this.readable = readable;
        this.request = request;
        this.responder = responder;
        this.onFinished = onFinished;
    }

    /** Starts an attempt with what the previous one lacked; see {@link GuardedReader}. */
    void startAttempt(long requiredMemoryBytes, boolean isTooCostly) {
        long maxBytes = Math.clamp(
                MAX_ROW_HEAP_FACTOR * service.heap.getTotalBytes(),
                GuardedReader.DEFAULT_MEMORY_BYTES,
                MAX_MEMORY_BYTES);
        if (requiredMemoryBytes > maxBytes) {
            finish(new ViewMessage.Failed(new SqlError(
                            SqlState.OUT_OF_MEMORY,
                            "reading one row of the view needs %d bytes of memory, and the limit is %d"
                                    .formatted(requiredMemoryBytes, maxBytes))
                    .withHint("Select fewer wide columns, or give the view nodes more memory.")));
        } else if (requiredMemoryBytes > 0) {
            retainCallAndCut();
            reserveMemory(
                    service.heap.wideReads,
                    requiredMemoryBytes,
                    readable.program().isMetered ? this::startComputation : this::startBlocking);
        } else if (isTooCostly) {
            retainCallAndCut();
            startComputation(DISK_READ_MEMORY_BYTES);
        } else {
            reserveMemory(service.heap.diskReads, DISK_READ_MEMORY_BYTES, this::startBlocking);
        }
    }

    /** The read may outlast the caller's timeout and the replica's history. */
    private void retainCallAndCut() {
        if (keepAlive == null) {
            keepAlive = RpcEndpoint.keepAlive(responder, this::abandon);
            pin = service.replicas.pinCut(readable.cut());
        }
    }

    private void abandon() {
        isAbandoned = true;
        step.cancel();
    }

    private void reserveMemory(MemoryPool pool, long byteCount, LongConsumer onReserved) {
        Cancellable waiter = pool.reserveWhenAvailable(byteCount, loop, granted -> {
            step = Cancellable.NONE;
            memory = granted;
            onReserved.accept(byteCount);
        });
        step = () -> {
            waiter.cancel();
            finish(new ViewMessage.Declined(ViewMessage.Reason.UNAVAILABLE));
        };
    }

    private void startBlocking(long memoryBytes) {
        loop.runBlocking(() -> readPage(memoryBytes), this::finishAttempt, this::fail);
    }

    private void startComputation(long memoryBytes) {
        boolean isReserved = memory != null;
        step = Computation.start(
                loop,
                () -> {
                    WorkMeter.chargeMemory(isReserved ? 0 : memoryBytes);
                    return readPage(memoryBytes);
                },
                this::finishAttempt,
                this::fail);
    }

    private Attempt readPage(long memoryBytes) {
        try (var reader = new GuardedReader(service.reclaimer, true, memoryBytes, service.tuning)) {
            ByteWriter rows = new ByteWriter(4096);
            Message response = ReadServer.createResponse(() -> service.readPage(reader, readable, request, rows), rows);
            return new Attempt(response, reader.getRequiredMemoryBytes(), reader.isTooCostly());
        }
    }

    private void finishAttempt(Attempt attempt) {
        if (isAbandoned) {
            finish(new ViewMessage.Declined(ViewMessage.Reason.UNAVAILABLE));
        } else if (attempt.response() == null && (attempt.requiredMemoryBytes() > 0 || attempt.isTooCostly())) {
            releaseMemory();
            startAttempt(attempt.requiredMemoryBytes(), attempt.isTooCostly());
        } else {
            finish(attempt.response());
        }
    }

    private void fail(Throwable failure) {
        if (failure instanceof Exception cause
                && !(cause instanceof CancellationException || cause instanceof MemoryLimitException)) {
            service.replicas.reportCorruption(readable.tables(), cause);
            finish(new ViewMessage.Declined(ViewMessage.Reason.UNAVAILABLE));
        } else {
            finish(new ViewMessage.Failed(SqlException.convertFailure(failure, "cannot read the view")));
        }
    }

    private void finish(@Nullable Message response) {
        if (keepAlive != null) {
            keepAlive.cancel();
            // A caller that follows the continuation pins the cut itself, but its message takes a while.
            loop.schedule(PIN_HANDOVER_NANOS, pin::cancel);
        }
        releaseMemory();
        onFinished.accept(response);
    }

    private void releaseMemory() {
        if (memory != null) {
            memory.release();
            memory = null;
        }
    }
}
