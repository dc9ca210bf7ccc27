package io.lockstep.view.read;

import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.runtime.work.BackgroundScheduler;
import java.util.Optional;
import java.util.function.Consumer;

/** Answers a read of the audit with many consecutive pages, which it reads on a background thread. */
final class AuditRead {
    private static final int MAX_PAGE_COUNT = 64;
    private static final int MAX_OUTPUT_BYTES = 128 << 10;

    /** The audit has reserved this much for each of its reads. */
    private static final int MEMORY_BYTES = 512 << 10;

    private AuditRead() {}

    /** Calls {@code onDeclined} instead of {@code responder} if the first page needs the ordinary read path. */
    static void start(
            EventLoop loop,
            ReadService service,
            ShapeReader.ReadableCut readable,
            ReadRequest request,
            Consumer<Message> responder,
            Runnable onDeclined) {
        // The request may wait for a share of the CPU for longer than its timeout.
        Cancellable keepAlive = RpcEndpoint.keepAlive(responder, () -> {});
        loop.runInBackground(
                () -> readPages(service, readable, request),
                page -> {
                    keepAlive.cancel();
                    page.map(ViewMessage.Rows::new).ifPresentOrElse(responder, onDeclined);
                },
                _ -> {
                    keepAlive.cancel();
                    onDeclined.run();
                });
    }

    private static Optional<Page> readPages(
            ReadService service, ShapeReader.ReadableCut readable, ReadRequest request) {
        try (var reader = new GuardedReader(service.reclaimer, true, MEMORY_BYTES, service.tuning)) {
            ByteWriter rows = new ByteWriter();
            ReadRequest next = request;
            int rowCount = 0;
            int pageCount = 0;
            for (; next != null && pageCount < MAX_PAGE_COUNT && rows.size() < MAX_OUTPUT_BYTES; pageCount++) {
                BackgroundScheduler.yieldIfDue();
                Page page = reader.read(readable.program(), readable.tables(), next, readable.cut(), rows);
                if (page == null) {
                    break;
                }
                rowCount += page.rowCount();
                next = page.next();
            }
            return pageCount == 0
                    ? Optional.empty()
                    : Optional.of(new Page(readable.cut(), rowCount, rows.toByteArray(), next));
        }
    }
}
