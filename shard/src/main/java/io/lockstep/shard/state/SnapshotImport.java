package io.lockstep.shard.state;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.StoredCatalogVersion;
import io.lockstep.replication.SnapshotWriter;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.shard.change.StorageKeys;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Installs a {@link SnapshotExport}. The header is written last, and a restart deletes a shard that has none. */
public final class SnapshotImport implements SnapshotWriter {
    private static final long CATALOG_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    private final EventLoop loop;
    private final ShardStore store;
    private final StateWriter writer;
    private final StoredCatalogVersion storedCatalog;
    private final int shardId;
    private final Consumer<AppliedState> onInstalled;
    private byte @Nullable [] header;
    private byte @Nullable [] partialValue;
    private int partialLength;

    public SnapshotImport(
            EventLoop loop,
            ShardStore store,
            StateWriter writer,
            StoredCatalogVersion storedCatalog,
            int shardId,
            Consumer<AppliedState> onInstalled) {
        this.loop = loop;
        this.storedCatalog = storedCatalog;
        this.store = store;
        this.writer = writer;
        this.shardId = shardId;
        this.onInstalled = onInstalled;
        writer.deleteShard(shardId);
    }

    @Override
    public void writeChunk(byte[] chunk, Runnable onWritten) {
        writer.submitBatch(
                batch -> {
                    byte[] headerKey = StorageKeys.forHeader(shardId);
                    ByteReader input = new ByteReader(chunk);
                    while (input.hasRemaining()) {
                        byte[] key = input.readLengthPrefixed();
                        byte[] value = readValuePart(input);
                        if (Arrays.equals(key, headerKey)) {
                            header = value;
                        } else if (value != null) {
                            batch.put(key, value);
                        }
                    }
                },
                () -> awaitCatalog(onWritten));
    }

    private void awaitCatalog(Runnable onStored) {
        if (header == null || storedCatalog.requireVersion(AppliedState.decodeCatalogVersion(header))) {
            onStored.run();
        } else {
            loop.schedule(CATALOG_POLL_INTERVAL_NANOS, () -> awaitCatalog(onStored));
        }
    }

    /** Returns the value if this part completes it. */
    private byte @Nullable [] readValuePart(ByteReader input) {
        int valueLength = input.readVarInt();
        byte[] value = partialValue == null ? new byte[valueLength] : partialValue;
        int partLength = input.readVarInt();
        System.arraycopy(input.array(), input.skip(partLength), value, partialLength, partLength);
        boolean isComplete = partialLength + partLength == valueLength;
        partialValue = isComplete ? null : value;
        partialLength = isComplete ? 0 : partialLength + partLength;
        return isComplete ? value : null;
    }

    @Override
    public void finish(Runnable onDurable) {
        byte[] encodedHeader = requireNonNull(header, "snapshot has no header");
        writer.submitBatch(batch -> batch.put(StorageKeys.forHeader(shardId), encodedHeader), () -> {});
        writer.submit(
                () -> {
                    store.data().flush();
                    return requireNonNull(AppliedState.load(store.data(), shardId));
                },
                state -> {
                    onInstalled.accept(state);
                    onDurable.run();
                });
    }

    @Override
    public void abort() {
        writer.deleteShard(shardId);
    }
}
