package io.lockstep.protocol.transfer;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.transfer.TransferMessage.Entries;
import io.lockstep.protocol.transfer.TransferMessage.Fetch;
import io.lockstep.protocol.transfer.TransferMessage.Refused;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.storage.StateStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves each {@link CheckpointDownload} from one snapshot, at a priority that leaves the CPU to clients. It reads the next page while
 * the previous one travels. The owning role passes it the {@link Fetch} requests. See journal/design/node-return.md.
 */
public final class CheckpointServer {
    public static final int PAGE_BYTES = 1 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointServer.class);
    private static final int MAX_TRANSFERS = 64;
    private static final int MAX_RUNNING_READS = 2;
    private static final int MAX_PAGES_READ_AHEAD = 4;
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** Decides whether the store now holds a complete checkpoint under {@code prefix}, at {@code minimumCut} or later. */
    @FunctionalInterface
    public interface Source {
        boolean canServe(byte[] prefix, long minimumCut);
    }

    private static final class Transfer {
        final CheckpointReader reader;
        Cancellable idleTimer = Cancellable.NONE;
        boolean isReading;

        /** Whether the running read or {@link #page} was started before its request. */
        boolean isAhead;

        /** The start of the running read, or of {@link #page}. */
        byte @Nullable [] fromKey;

        @Nullable
        Entries page;

        /** Answers the latest request for that page. */
        @Nullable
        Consumer<Message> responder;

        int consecutiveFailureCount;

        Transfer(CheckpointReader reader) {
            this.reader = reader;
        }
    }

    private final EventLoop loop;
    private final Function<Fetch, Optional<CheckpointReader>> openReader;
    private final BiConsumer<Fetch, Exception> onReadFailure;
    private final Map<Long, Transfer> transfers = new HashMap<>();
    private final Queue<Runnable> waitingReads = new ArrayDeque<>();
    private int runningReadCount;

    /** Serves what {@code openReader} returns, without blocking, for the first request of a transfer. {@code onReadFailure} must replace an unreadable checkpoint, or siblings would ask for it forever. */
    public CheckpointServer(
            EventLoop loop,
            Function<Fetch, Optional<CheckpointReader>> openReader,
            BiConsumer<Fetch, Exception> onReadFailure) {
        this.onReadFailure = onReadFailure;
        this.loop = loop;
        this.openReader = openReader;
    }

    /** Serves the entries of {@code store} under the requested prefix. */
    public CheckpointServer(EventLoop loop, StateStore store, Source source, Consumer<Exception> onReadFailure) {
        this(
                loop,
                fetch -> source.canServe(fetch.prefix(), fetch.minimumCut())
                        ? Optional.of(CheckpointReader.ofPrefix(store, fetch.prefix()))
                        : Optional.empty(),
                (_, failure) -> onReadFailure.accept(failure));
    }

    public void onFetch(Fetch fetch, Consumer<Message> responder) {
        Transfer transfer = findOrOpenTransfer(fetch);
        if (transfer == null) {
            responder.accept(new Refused());
            return;
        }
        boolean isCurrentPage = Arrays.equals(fetch.fromKey(), transfer.fromKey);
        if (transfer.isReading && !isCurrentPage) {
            return;
        }
        transfer.responder = responder;
        if (isCurrentPage && transfer.page != null) {
            sendPage(transfer, fetch, transfer.page);
        } else if (!transfer.isReading) {
            startRead(transfer, fetch, fetch.fromKey());
        }
    }

    private void sendPage(Transfer transfer, Fetch fetch, Entries page) {
        requireNonNull(transfer.responder).accept(page);
        transfer.responder = null;
        transfer.page = null;
        transfer.isAhead = false;
        if (page.nextKey() != null
                && page.packedEntries().length < 2 * PAGE_BYTES
                && transfers.values().stream().filter(other -> other.isAhead).count() < MAX_PAGES_READ_AHEAD) {
            transfer.isAhead = true;
            startRead(transfer, fetch, page.nextKey());
        } else {
            restartIdleTimer(transfer, fetch);
        }
    }

    private void startRead(Transfer transfer, Fetch fetch, byte @Nullable [] fromKey) {
        transfer.isReading = true;
        transfer.fromKey = fromKey;
        transfer.page = null;
        transfer.idleTimer.cancel();
        waitingReads.add(() -> loop.runInBackground(
                () -> readPage(transfer.reader, fromKey),
                page -> {
                    transfer.consecutiveFailureCount = 0;
                    transfer.page = page;
                    finishRead(transfer, fetch);
                    if (transfer.responder != null) {
                        sendPage(transfer, fetch, page);
                    }
                },
                failure -> {
                    LOG.warn("Cannot read the checkpoint for transfer {}", fetch.transferId(), failure);
                    finishRead(transfer, fetch);
                    Consumer<Message> responder = transfer.responder;
                    transfer.responder = null;
                    // The error may be transient and this the last replica. Without a response, the request is
                    // repeated.
                    if (responder != null && ++transfer.consecutiveFailureCount >= CheckpointDownload.MAX_ATTEMPTS) {
                        responder.accept(new Refused());
                        onReadFailure.accept(fetch, failure);
                    }
                }));
        startNextRead();
    }

    private void finishRead(Transfer transfer, Fetch fetch) {
        transfer.isReading = false;
        restartIdleTimer(transfer, fetch);
        runningReadCount--;
        startNextRead();
    }

    /** The snapshot outlives the last page, so that a duplicated request cannot open a different one. */
    private void restartIdleTimer(Transfer transfer, Fetch fetch) {
        transfer.idleTimer.cancel();
        transfer.idleTimer = loop.schedule(IDLE_TIMEOUT_NANOS, () -> {
            transfers.remove(fetch.transferId());
            closeReader(transfer.reader);
        });
    }

    private void startNextRead() {
        if (runningReadCount < MAX_RUNNING_READS && !waitingReads.isEmpty()) {
            runningReadCount++;
            waitingReads.remove().run();
        }
    }

    private @Nullable Transfer findOrOpenTransfer(Fetch fetch) {
        if (!transfers.containsKey(fetch.transferId()) && fetch.fromKey() == null && transfers.size() < MAX_TRANSFERS) {
            openReader.apply(fetch).ifPresent(reader -> transfers.put(fetch.transferId(), new Transfer(reader)));
        }
        return transfers.get(fetch.transferId());
    }

    private void closeReader(CheckpointReader reader) {
        loop.runBlocking(
                () -> {
                    reader.close();
                    return true;
                },
                _ -> {},
                failure -> LOG.warn("Cannot close a checkpoint", failure));
    }

    private static Entries readPage(CheckpointReader reader, byte @Nullable [] fromKey) throws IOException {
        ByteWriter entries = new ByteWriter();
        AtomicReference<byte[]> nextKey = new AtomicReference<>();
        reader.scan(fromKey, (key, value) -> {
            BackgroundScheduler.yieldIfDue();
            if (entries.size() >= PAGE_BYTES) {
                nextKey.set(key);
                return false;
            }
            entries.writeLengthPrefixed(key);
            entries.writeLengthPrefixed(value);
            return true;
        });
        return new Entries(entries.toByteArray(), nextKey.get());
    }
}
