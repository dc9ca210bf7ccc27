package io.lockstep.gateway.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.gateway.session.Session;
import io.lockstep.pgwire.FormatCodes;
import io.lockstep.pgwire.PackedParameters;
import io.lockstep.protocol.view.Page;
import io.lockstep.runtime.async.LoopFuture;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Page reads that were started before their turn, because the client has already pipelined them and each would
 * otherwise cost a round trip to another node. They all read at the session's current cut, so using their results one
 * after another never moves the session backward.
 */
public final class ReadAhead {
    private static final int MAX_READ_COUNT = 32;
    /** A client may bind a statement without executing it. Its result must not answer a much later request. */
    private static final long MAX_IDLE_NANOS = MILLISECONDS.toNanos(200);

    private record PendingRead(PageRead statement, byte[] parameters, FormatCodes formats, LoopFuture<Page> page) {}

    private final Session session;
    private final ArrayDeque<PendingRead> reads = new ArrayDeque<>();
    private final long cut;
    private long lastProgressNanos;
    private boolean isInUse;

    public ReadAhead(Session session) {
        this.session = session;
        this.cut = session.token().minimumCut();
        this.lastProgressNanos = session.lane().loop().nowNanos();
    }

    /** Starts a read, and returns false if it and those after it have to wait for their turn. */
    public boolean startRead(PageRead statement, PackedParameters parameters, FormatCodes formats) {
        LoopFuture<Page> page = parameters.isLarge() ? null : statement.readAtCut(session, parameters, formats, cut);
        return page != null
                && reads.add(new PendingRead(
                        statement, Arrays.copyOf(parameters.bytes(), parameters.length()), formats, page))
                && reads.size() < MAX_READ_COUNT;
    }

    /** Returns whether the last execution took its page from here, and so says nothing about newer cuts. */
    public boolean isInUse() {
        return isInUse;
    }

    /** Returns the pending page for this execution, or else discards all reads and returns null. */
    @Nullable
    LoopFuture<Page> takePage(PageRead statement, PackedParameters parameters, FormatCodes formats) {
        PendingRead next = reads.peekFirst();
        if (next != null
                && next.statement.equals(statement)
                && next.formats.equals(formats)
                && !parameters.isLarge()
                && Arrays.equals(next.parameters, 0, next.parameters.length, parameters.bytes(), 0, parameters.length())
                && !session.token().hasPositions()
                && session.token().minimumCut() <= cut
                && session.lane().loop().nowNanos() - lastProgressNanos < MAX_IDLE_NANOS) {
            isInUse = true;
            reads.removeFirst();
            // Waiting for a slow replica is not idle time: repeating the later reads would multiply its load.
            return next.page.isDone()
                    ? next.page
                    : next.page.whenComplete(
                            (_, _) -> lastProgressNanos = session.lane().loop().nowNanos());
        }
        isInUse = false;
        reads.forEach(read -> read.page.cancel());
        reads.clear();
        return null;
    }
}
