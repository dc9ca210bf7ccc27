package io.lockstep.protocol.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.transfer.TransferMessage.Entries;
import io.lockstep.protocol.transfer.TransferMessage.Fetch;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateStore;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the local entries under a prefix with those of a {@link CheckpointServer}. The smallest key is written last,
 * so a role that keeps its checkpoint record there never mistakes an interrupted copy for a checkpoint.
 */
public final class CheckpointDownload {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointDownload.class);
    private static final long FETCH_TIMEOUT_NANOS = SECONDS.toNanos(2);
    private static final int MAX_ATTEMPTS = 3;

    private final RpcEndpoint rpc;
    private final Address server;
    private final StateStore store;
    private final Consumer<Boolean> onFinished;
    private Fetch fetch;
    private Map.@Nullable Entry<byte[], byte[]> firstEntry;

    private CheckpointDownload(
            RpcEndpoint rpc, Address server, StateStore store, Fetch fetch, Consumer<Boolean> onFinished) {
        this.rpc = rpc;
        this.server = server;
        this.store = store;
        this.fetch = fetch;
        this.onFinished = onFinished;
    }

    /**
     * Starts a copy. The caller writes nothing under {@code prefix} until {@code onFinished} runs, with true if the copy
     * is complete and durable. The local entries are deleted only once the server has accepted.
     */
    public static void start(
            RpcEndpoint rpc,
            Address server,
            StateStore store,
            byte[] prefix,
            long minimumCut,
            Consumer<Boolean> onFinished) {
        var fetch = new Fetch(rpc.endpoint().loop().random().nextLong(), prefix, minimumCut, null);
        new CheckpointDownload(rpc, server, store, fetch, onFinished).sendFetch(1);
    }

    private void sendFetch(int attempt) {
        rpc.call(server, fetch, FETCH_TIMEOUT_NANOS, this::onResponse, () -> {
            if (attempt < MAX_ATTEMPTS) {
                sendFetch(attempt + 1);
            } else {
                onFinished.accept(false);
            }
        });
    }

    private void onResponse(Message response) {
        if (!(response instanceof Entries entries)) {
            onFinished.accept(false);
            return;
        }
        rpc.endpoint()
                .loop()
                .runBlocking(
                        Executors.callable(() -> writeEntries(entries)),
                        _ -> {
                            if (entries.nextKey() == null) {
                                onFinished.accept(true);
                            } else {
                                fetch = new Fetch(
                                        fetch.transferId(), fetch.prefix(), fetch.minimumCut(), entries.nextKey());
                                sendFetch(1);
                            }
                        },
                        failure -> {
                            LOG.warn("Cannot store the checkpoint from node {}", server.nodeId(), failure);
                            onFinished.accept(false);
                        });
    }

    private void writeEntries(Entries entries) {
        StateStore.Batch batch = store.newBatch();
        if (fetch.fromKey() == null) {
            batch.deleteRange(fetch.prefix(), KeyCodec.prefixEnd(fetch.prefix()));
        }
        ByteReader input = new ByteReader(entries.packedEntries());
        while (input.hasRemaining()) {
            byte[] key = input.readLengthPrefixed();
            byte[] value = input.readLengthPrefixed();
            if (firstEntry == null) {
                firstEntry = Map.entry(key, value);
            } else {
                batch.put(key, value);
            }
        }
        boolean isLast = entries.nextKey() == null;
        if (isLast && firstEntry != null) {
            batch.put(firstEntry.getKey(), firstEntry.getValue());
        }
        batch.write();
        if (isLast) {
            store.flush();
        }
    }
}
