package io.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.gateway.async.Cancellation;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionToken;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.protocol.view.CutPreference;
import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.PreparedRead;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Continues a read that has to wait, go to another node, or return more than one page. A read that needs a later cut waits
 * for the local replica to publish it, and then writes its rows straight to the output like any other local read.
 *
 * <p>Small pages are held until the last one, so that the statement can restart if the replicas lose their cut.
 */
final class Pager {
    /** After this long, the local replica or the token's shard has a fault, and other replicas are asked too. */
    private static final long MAX_LOCAL_WAIT_NANOS = MILLISECONDS.toNanos(100);

    /** As much as the connection's output would buffer before it is sent. */
    static final int MAX_HELD_BYTES = 128 << 10;

    private final Session session;
    private final PreparedRead read;
    private final long catalogVersion;
    private final CutPreference preference;
    private @Nullable ReadRequest nextRequest;
    private @Nullable Cancellable pin;
    private long rowCount;
    private final List<byte[]> rowBuffer = new ArrayList<>();
    private int heldBytes;
    private boolean hasWrittenRows;
    private long pageStartNanos;

    Pager(
            Session session,
            PreparedRead read,
            long catalogVersion,
            CutPreference preference,
            @Nullable ReadRequest request) {
        this.catalogVersion = catalogVersion;
        this.session = session;
        this.read = read;
        this.preference = preference;
        this.nextRequest = request;
    }

    LoopFuture<Void> run(@Nullable Page firstPage) {
        if (firstPage != null) {
            addPage(firstPage);
        }
        return Futures.repeatWhile(() -> nextRequest != null, this::sendNextPage)
                .whenComplete((_, _) -> {
                    releaseBufferedRows();
                    session.recentIndexes().recordWaitEnd();
                    if (pin != null) {
                        pin.cancel();
                    }
                })
                .thenCompose(_ -> PageRead.complete(session, rowCount));
    }

    private LoopFuture<Void> sendNextPage() {
        boolean hasFilledOutput = session.connection().output().isFull();
        return session.drainOutputIfFull().thenCompose(_ -> awaitTurn()).thenCompose(_ -> {
            if (hasFilledOutput) {
                session.connection().checkOutputCapacity();
            }
            return startPage();
        });
    }

    /** Every page after the first waits, also if a filter has left the earlier ones empty. */
    private LoopFuture<Void> awaitTurn() {
        return pin == null ? LoopFuture.DONE : session.lane().pageTurns().awaitTurn();
    }

    private LoopFuture<Void> startPage() {
        pageStartNanos = session.lane().loop().nowNanos();
        // A local wait ends with another schema check, which frequent DDL would fail on every attempt.
        return readPage(
                requireNonNull(nextRequest).isExactCut() || !session.token().reusesFreshCut());
    }

    private LoopFuture<Void> readPage(boolean mayWaitLocally) {
        Cancellation cancellation = session.cancellation();
        cancellation.throwIfCancelled();
        SessionToken token = session.token();
        ReadRequest request = requireNonNull(nextRequest);
        if (!request.isExactCut()) {
            request = request.withMinimumCut(Math.max(request.cut(), token.findEarliestCoveringCut()));
        }
        long elapsedNanos = session.lane().loop().nowNanos() - pageStartNanos;
        long remainingNanos = Math.max(0, session.settings().waitTimeoutNanos() - elapsedNanos);
        long localWaitNanos = Math.min(remainingNanos, MAX_LOCAL_WAIT_NANOS - elapsedNanos);
        LoopFuture<Boolean> publication =
                mayWaitLocally && localWaitNanos > 0 ? read.awaitLocalCut(request, localWaitNanos) : null;
        if (publication != null) {
            return cancellation.awaitOperation(publication).thenCompose(this::readPage);
        }
        if (!request.isExactCut() && token.hasPositions()) {
            return token.awaitCoverageWithin(remainingNanos).thenCompose(_ -> readPage(mayWaitLocally));
        }
        if (!request.isExactCut() && !token.isSchemaCurrent(catalogVersion)) {
            return token.confirmSchema(catalogVersion).thenCompose(_ -> readPage(mayWaitLocally));
        }
        ByteWriter output = session.output();
        int offset = output.size();
        Page page = read.tryRead(request, preference, output);
        if (page == null) {
            return cancellation
                    .awaitOperation(read.read(
                            request, preference, remainingNanos, session.chooseLagPolicy(LagPolicy.WAIT_ALONE)))
                    .thenAccept(this::addPage);
        }
        boolean isDue = hasWrittenRows || (page.next() == null && heldBytes == 0);
        addPage(isDue ? page : PageRead.extractRows(page, output, offset));
        return LoopFuture.DONE;
    }

    private void addPage(Page page) {
        if (page.next() == null || !tryHoldRows(page.rows())) {
            writeRows(page.rows());
        }
        session.token().addReadCut(page.cut());
        rowCount += page.rowCount();
        nextRequest = page.next();
        if (nextRequest != null && pin == null) {
            pin = read.pinCut(nextRequest);
        }
    }

    private boolean tryHoldRows(byte[] rows) {
        SessionMemory memory = session.connection().memory();
        if (hasWrittenRows
                || heldBytes + rows.length > MAX_HELD_BYTES
                || memory.isScarce(rows.length)
                || !memory.tryReserve(rows.length)) {
            return false;
        }
        if (rows.length > 0) {
            rowBuffer.add(rows);
            heldBytes += rows.length;
        }
        return true;
    }

    private void writeRows(byte[] rows) {
        rowBuffer.forEach(held -> session.output().writeBytes(held));
        releaseBufferedRows();
        hasWrittenRows = true;
        session.recordProgress();
        session.connection().memory().checkRoom(rows.length, "a page of the result");
        session.connection().output().appendMessages(rows, rows.length);
    }

    private void releaseBufferedRows() {
        session.connection().memory().release(heldBytes);
        rowBuffer.clear();
        heldBytes = 0;
    }
}
