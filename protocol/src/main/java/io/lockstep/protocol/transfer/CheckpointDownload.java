package io.lockstep.protocol.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.transfer.TransferMessage.Entries;
import io.lockstep.protocol.transfer.TransferMessage.Fetch;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.storage.StateStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a local checkpoint with that of a {@link CheckpointServer}. */
public final class CheckpointDownload {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointDownload.class);
    private static final long FETCH_TIMEOUT_NANOS = SECONDS.toNanos(2);
    static final int MAX_ATTEMPTS = 3;

    private final RpcEndpoint rpc;
    private final Address server;
    private final CheckpointWriter writer;
    private final Consumer<Boolean> onFinished;
    private Fetch fetch;

    private CheckpointDownload(
            RpcEndpoint rpc, Address server, CheckpointWriter writer, Fetch fetch, Consumer<Boolean> onFinished) {
        this.rpc = rpc;
        this.server = server;
        this.writer = writer;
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
        start(rpc, server, new PrefixWriter(store, prefix), prefix, minimumCut, onFinished);
    }

    /** Starts a copy into {@code writer}, of the checkpoint that the server knows as {@code prefix}. */
    public static void start(
            RpcEndpoint rpc,
            Address server,
            CheckpointWriter writer,
            byte[] prefix,
            long minimumCut,
            Consumer<Boolean> onFinished) {
        var fetch = new Fetch(rpc.endpoint().loop().random().nextLong(), prefix, minimumCut, null);
        new CheckpointDownload(rpc, server, writer, fetch, onFinished).sendFetch(1);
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
                        () -> writeEntries(entries),
                        isLast -> {
                            if (isLast) {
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

    /** Returns whether the copy is complete. */
    private boolean writeEntries(Entries page) throws IOException {
        if (fetch.fromKey() == null) {
            writer.clear();
        }
        List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
        for (ByteReader input = new ByteReader(page.packedEntries()); input.hasRemaining(); ) {
            entries.add(Map.entry(input.readLengthPrefixed(), input.readLengthPrefixed()));
        }
        writer.writeEntries(entries);
        boolean isLast = page.nextKey() == null;
        if (isLast) {
            writer.commit();
        }
        return isLast;
    }
}
