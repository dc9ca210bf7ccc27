package io.lockstep.protocol.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.transfer.TransferMessage.Entries;
import io.lockstep.protocol.transfer.TransferMessage.Fetch;
import io.lockstep.protocol.transfer.TransferMessage.Refused;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StateStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves each {@link CheckpointDownload} from one snapshot. The owning role passes it the {@link Fetch} requests. */
public final class CheckpointServer {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointServer.class);
    private static final int MAX_TRANSFERS = 64;
    private static final int PAGE_BYTES = 1 << 20;
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(10);

    /** Decides whether the store now holds a complete checkpoint under {@code prefix}, at {@code minimumCut} or later. */
    @FunctionalInterface
    public interface Source {
        boolean canServe(byte[] prefix, long minimumCut);
    }

    private static final class Transfer {
        final StateSnapshot snapshot;
        Cancellable idleTimer = Cancellable.NONE;
        boolean isReading;

        Transfer(StateSnapshot snapshot) {
            this.snapshot = snapshot;
        }
    }

    private final EventLoop loop;
    private final StateStore store;
    private final Source source;
    private final Map<Long, Transfer> transfers = new HashMap<>();

    public CheckpointServer(EventLoop loop, StateStore store, Source source) {
        this.loop = loop;
        this.store = store;
        this.source = source;
    }

    public void onFetch(Fetch fetch, Consumer<Message> responder) {
        Transfer transfer = findOrOpenTransfer(fetch);
        if (transfer == null) {
            responder.accept(new Refused());
            return;
        }
        if (transfer.isReading) {
            return;
        }
        transfer.isReading = true;
        transfer.idleTimer.cancel();
        Consumer<Message> finish = response -> {
            transfer.isReading = false;
            // The snapshot outlives the last page, so that a duplicated request cannot open a different one.
            transfer.idleTimer = loop.schedule(IDLE_TIMEOUT_NANOS, () -> {
                transfers.remove(fetch.transferId());
                transfer.snapshot.close();
            });
            responder.accept(response);
        };
        loop.runBlocking(() -> readPage(transfer.snapshot, fetch), finish, failure -> {
            LOG.warn("Cannot read the checkpoint for transfer {}", fetch.transferId(), failure);
            finish.accept(new Refused());
        });
    }

    private @Nullable Transfer findOrOpenTransfer(Fetch fetch) {
        Transfer transfer = transfers.get(fetch.transferId());
        if (transfer == null
                && fetch.fromKey() == null
                && transfers.size() < MAX_TRANSFERS
                && source.canServe(fetch.prefix(), fetch.minimumCut())) {
            transfer = new Transfer(store.openSnapshot());
            transfers.put(fetch.transferId(), transfer);
        }
        return transfer;
    }

    private static Entries readPage(StateSnapshot snapshot, Fetch fetch) {
        ByteWriter entries = new ByteWriter();
        AtomicReference<byte[]> nextKey = new AtomicReference<>();
        byte[] from = Objects.requireNonNullElse(fetch.fromKey(), fetch.prefix());
        snapshot.scan(from, KeyCodec.prefixEnd(fetch.prefix()), false, (key, value) -> {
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
