package io.lockstep.view.read;

import io.lockstep.protocol.view.EncodedShape;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.protocol.view.ViewMessage.Reason;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.LruCache;
import io.lockstep.runtime.work.Computation;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlException;
import io.lockstep.storage.ByteKey;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the read messages of one event loop. A read that needs a later cut, the disk or memory waits in a bounded queue. */
final class ReadServer {
    private static final int MAX_CACHED_SHAPES = 1024;
    private static final int MAX_DISK_WAITERS = 8192;

    private static final int MAX_CACHED_SHAPE_BYTES = 1 << 20;
    private static final long HEAP_BYTES_PER_SHAPE_BYTE = 16;
    private static final int MAX_IDLE_OUTPUT_BYTES = 1 << 20;
    private static final int MAX_DISK_READS = 8;
    /** Reads of wide or costly rows, running or waiting. */
    private static final int MAX_LARGE_READS = 1024;

    private record PendingRead(
            ShapeReader shape,
            ViewMessage.Read read,
            boolean isForwarded,
            long startNanos,
            boolean hasWaitedForCut,
            Consumer<Message> responder) {
        PendingRead afterWait() {
            return new PendingRead(shape, read, isForwarded, startNanos, true, responder);
        }
    }

    private final EventLoop loop;
    private final ReadService service;

    private final GuardedReader reader;
    private final ByteWriter output = new ByteWriter();
    private final LruCache<ByteKey, ShapeReader> shapes = new LruCache<>(
            MAX_CACHED_SHAPE_BYTES,
            (key, _) -> Math.max(key.bytes().length, MAX_CACHED_SHAPE_BYTES / MAX_CACHED_SHAPES));
    private final PublicationWaiters cutWaiters;
    private final ArrayDeque<PendingRead> diskWaiters = new ArrayDeque<>();

    private int largeReadCount;
    private int diskReadCount;

    ReadServer(EventLoop loop, ReadService service) {
        this.loop = loop;
        this.service = service;
        cutWaiters = new PublicationWaiters(loop, service.cluster);

        reader = new GuardedReader(service.reclaimer, false, GuardedReader.DEFAULT_MEMORY_BYTES, service.tuning);
    }

    ShapeReader prepare(ReadShape shape) {
        return new ShapeReader(shape, service, reader, cutWaiters);
    }

    void onRead(ViewMessage.Read read, boolean isForwarded, Consumer<Message> responder) {
        ByteKey key = new ByteKey(read.shape());
        ShapeReader shape = read.shape().length <= EncodedShape.MAX_SMALL_BYTES
                ? shapes.computeIfAbsent(key, this::decodeShape)
                : shapes.get(key);
        if (shape != null && isForwarded && prefersSibling(read, shape)) {
            responder.accept(new ViewMessage.Declined(Reason.LAGGING));
        } else if (shape != null) {
            execute(new PendingRead(shape, read, isForwarded, loop.nowNanos(), false, responder));
        } else if (largeReadCount >= MAX_LARGE_READS) {
            responder.accept(new ViewMessage.Declined(Reason.OVERLOADED));
        } else {
            compileOffLoop(key, read, isForwarded, responder);
        }
    }

    /** A sibling costs a forwarded read no more than this replica, so it tolerates less lag than a local read. */
    private static boolean prefersSibling(ViewMessage.Read read, ShapeReader shape) {
        return !read.acceptsLag()
                && !read.request().isExactCut()
                && shape.isLagging(read.request().partition());
    }

    private ShapeReader decodeShape(ByteKey key) {
        return prepare(EncodedShape.decodeShape(key.bytes()));
    }

    private void compileOffLoop(ByteKey key, ViewMessage.Read read, boolean isForwarded, Consumer<Message> responder) {
        largeReadCount++;
        Cancellable pin = read.request().isExactCut()
                ? service.replicas.pinCut(read.request().cut())
                : Cancellable.NONE;
        LoopFuture<Optional<ShapeReader>> compilation = new LoopFuture<>();
        var _ = Computation.startForRequest(
                loop,
                responder,
                () -> {
                    WorkMeter.chargeMemory(HEAP_BYTES_PER_SHAPE_BYTE * key.bytes().length);
                    return Optional.of(decodeShape(key))
                            .filter(shape -> shape.tryCompile(read.request().partition()));
                },
                compilation::complete,
                compilation::completeExceptionally);
        compilation.addCallback((shape, failure) -> {
            largeReadCount--;
            if (failure != null) {
                responder.accept(
                        new ViewMessage.Failed(SqlException.convertFailure(failure, "cannot compile a view read")));
            } else if (shape.isEmpty()) {
                responder.accept(new ViewMessage.Declined(Reason.UNAVAILABLE));
            } else {
                shapes.put(key, shape.get());
                execute(new PendingRead(shape.get(), read, isForwarded, loop.nowNanos(), false, responder));
            }
            pin.cancel();
        });
    }

    private void execute(PendingRead pending) {
        switch (resolve(pending)) {
            case ShapeReader.ReadableCut readable
            when readable.program().isAudit ->
                AuditRead.start(
                        loop,
                        service,
                        readable,
                        pending.read().request(),
                        pending.responder(),
                        () -> readOnLoop(pending));
            case ShapeReader.ReadableCut readable -> readFromMemory(pending, readable);
            case ShapeReader.Behind behind -> awaitCut(pending, behind);
            case ShapeReader.Unreadable(Reason reason) -> pending.responder().accept(new ViewMessage.Declined(reason));
        }
    }

    private static ShapeReader.Resolution resolve(PendingRead pending) {
        return pending.shape()
                .resolve(
                        pending.read().request(),
                        pending.read().preference().withSpansNodes(pending.isForwarded()),
                        pending.read().acceptsLag());
    }

    /** Reads what an {@link AuditRead} could not: a wide, costly or corrupt row, or a cut that has just expired. */
    private void readOnLoop(PendingRead pending) {
        if (resolve(pending) instanceof ShapeReader.ReadableCut readable) {
            readFromMemory(pending, readable);
        } else {
            execute(pending);
        }
    }

    private void readFromMemory(PendingRead pending, ShapeReader.ReadableCut readable) {
        output.resetAndTrim(MAX_IDLE_OUTPUT_BYTES);
        Message response = createResponse(
                () -> pending.shape().tryRead(readable, pending.read().request(), output), output);
        if (response instanceof ViewMessage.Rows rows) {
            long stableCut = pending.isForwarded() ? service.replicas.getPreferredCut(/* spansNodes= */ true) : 0;
            pending.responder()
                    .accept(new ViewMessage.Rows(
                            rows.page(),
                            pending.hasWaitedForCut(),
                            stableCut,
                            !service.replicas.listLaggingReplicas().isEmpty()));
        } else if (response != null) {
            pending.responder().accept(response);
        } else if (reader.getRequiredMemoryBytes() > 0 || reader.isTooCostly()) {
            startLargeRead(pending, readable);
        } else if (diskReadCount >= MAX_DISK_READS) {
            awaitDisk(pending);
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

    private void awaitCut(PendingRead pending, ShapeReader.Behind behind) {
        long remainingNanos = pending.read().maxWaitNanos() - (loop.nowNanos() - pending.startNanos());
        if (pending.shape().lagsBeyond(behind, pending.read().maxLagNanos())) {
            pending.responder().accept(new ViewMessage.Declined(Reason.FAR_BEHIND));
            return;
        }
        if (remainingNanos <= 0) {
            pending.responder().accept(new ViewMessage.Declined(Reason.BEHIND));
            return;
        }
        LoopFuture<Boolean> release =
                pending.shape().awaitCut(behind, pending.read().acceptsLag(), remainingNanos);
        if (release == null) {
            pending.responder().accept(new ViewMessage.Declined(Reason.OVERLOADED));
        } else {
            release.addCallback((_, _) -> execute(pending.afterWait()));
        }
    }

    private void awaitDisk(PendingRead pending) {
        if (diskWaiters.size() < MAX_DISK_WAITERS) {
            diskWaiters.add(pending);
        } else {
            pending.responder().accept(new ViewMessage.Declined(Reason.OVERLOADED));
        }
    }
}
