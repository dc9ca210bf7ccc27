package io.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.async.PageCallback;
import io.lockstep.gateway.session.Session;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.PreparedRead;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import org.jspecify.annotations.Nullable;

/** Continues a read that has to wait, go to another node, or return more than one page. */
final class Pager {
    private final Session session;
    private final PreparedRead read;
    private @Nullable ReadRequest nextRequest;
    private @Nullable Cancellable pin;
    private long rowCount;

    Pager(Session session, PreparedRead read, @Nullable ReadRequest request) {
        this.session = session;
        this.read = read;
        this.nextRequest = request;
    }

    LoopFuture<Void> run(@Nullable Page firstPage) {
        if (firstPage != null) {
            addPage(firstPage);
        }
        return Futures.repeatWhile(
                        () -> nextRequest != null,
                        () -> session.drainOutputIfFull()
                                .thenCompose(_ -> awaitTurn())
                                .thenCompose(_ -> readPage()))
                .whenComplete((_, _) -> {
                    if (pin != null) {
                        pin.cancel();
                    }
                })
                .thenCompose(_ -> PageRead.complete(session, rowCount));
    }

    private LoopFuture<Void> awaitTurn() {
        return rowCount == 0 ? LoopFuture.DONE : session.lane().pageTurns().awaitTurn();
    }

    private LoopFuture<Void> readPage() {
        return session.cancellation()
                .<Page>start(page -> read.read(
                        requireNonNull(nextRequest),
                        session.settings().waitTimeoutNanos(),
                        new PageCallback(page::complete, Futures.failing(page))))
                .thenAccept(this::addPage);
    }

    private void addPage(Page page) {
        session.connection().memory().checkRoom(page.rows().length, "a page of the result");
        session.connection().output().appendMessages(page.rows(), page.rows().length);
        session.token().addReadCut(page.cut());
        rowCount += page.rowCount();
        session.recordProgress();
        nextRequest = page.next();
        if (nextRequest != null && pin == null) {
            pin = read.pinCut(nextRequest);
        }
    }
}
