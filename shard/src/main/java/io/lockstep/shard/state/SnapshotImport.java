package io.lockstep.shard.state;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.StoredCatalogVersion;
import io.lockstep.replication.SnapshotWriter;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.ByteSlice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Installs a {@link SnapshotExport}. Its rows are sorted, so they become table files without passing the store's memory or a
 * compaction. The header is written last, and a restart deletes a shard that has none.
 */
public final class SnapshotImport implements SnapshotWriter {
    private static final long CATALOG_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

    /** Of compressed blocks, and so about the size of a table file. */
    private static final long MAX_PENDING_BYTES = 16 << 20;

    /** Fewer entries are not worth a file of their own. */
    private static final int MIN_ENTRIES_PER_FILE = 1000;

    private final EventLoop loop;
    private final ShardStore store;
    private final StateWriter writer;
    private final StoredCatalogVersion storedCatalog;
    private final int shardId;
    private final Consumer<AppliedState> onInstalled;
    private byte @Nullable [] header;
    private List<SnapshotBlock> pendingBlocks = new ArrayList<>();
    private long pendingBytes;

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
        for (ByteReader input = new ByteReader(chunk); input.hasRemaining(); ) {
            SnapshotBlock block = SnapshotBlock.decodeHeader(input.readLengthPrefixed());
            pendingBlocks.add(block);
            // Wide rows are stored through memory, in their full size.
            pendingBytes += Math.max(block.bytes().length, block.contentLength() / 4);
        }
        SnapshotBlock.End end = pendingBlocks.getLast().end();
        if (end == SnapshotBlock.End.OF_SNAPSHOT) {
            // Not in finish(), which must submit the header before the replica can be removed.
            storePendingBlocks(() -> awaitCatalog(onWritten));
        } else if (end == SnapshotBlock.End.WITHIN_VALUE
                || pendingBytes < Math.min(MAX_PENDING_BYTES, writer.getMaxBacklogBytes() / 16)) {
            loop.execute(onWritten);
        } else {
            storePendingBlocks(onWritten);
        }
    }

    private void storePendingBlocks(Runnable onStored) {
        List<SnapshotBlock> blocks = pendingBlocks;
        pendingBlocks = new ArrayList<>();
        pendingBytes = 0;
        if (blocks.stream().mapToInt(SnapshotBlock::entryCount).sum() < MIN_ENTRIES_PER_FILE) {
            writer.submitBatch(
                    batch -> writeEntries(
                            blocks,
                            (key, value) ->
                                    batch.put(key.toByteArray(), value.array(), value.offset(), value.length())),
                    onStored);
        } else {
            writer.submit(
                    () -> {
                        store.data().ingest(output -> writeEntries(blocks, output::write));
                        return true;
                    },
                    _ -> onStored.run());
        }
    }

    /** Keeps the header instead of passing it on. */
    private void writeEntries(List<SnapshotBlock> blocks, BiConsumer<ByteSlice, ByteSlice> output) {
        byte[] headerKey = StorageKeys.forHeader(shardId);
        ByteSlice key = new ByteSlice();
        ByteSlice value = new ByteSlice();
        ByteBuffer dividedValue = null;
        long entryCount = 0;
        for (SnapshotBlock block : blocks) {
            for (ByteReader input = block.readContent(); input.hasRemaining(); ) {
                BackgroundScheduler.yieldIfDue(++entryCount);
                readSlice(input, key);
                int valueLength = input.readVarInt();
                readSlice(input, value);
                if (value.length() < valueLength) {
                    dividedValue = dividedValue == null ? ByteBuffer.allocate(valueLength) : dividedValue;
                    if (dividedValue
                            .put(value.array(), value.offset(), value.length())
                            .hasRemaining()) {
                        continue;
                    }
                    value.wrap(dividedValue.array());
                    dividedValue = null;
                }
                if (key.hasContent(headerKey, 0, headerKey.length)) {
                    header = value.toByteArray();
                } else {
                    output.accept(key, value);
                }
            }
        }
    }

    private static void readSlice(ByteReader input, ByteSlice target) {
        int length = input.readVarInt();
        target.wrap(input.array(), input.skip(length), length);
    }

    private void awaitCatalog(Runnable onStored) {
        if (storedCatalog.requireVersion(
                AppliedState.decodeCatalogVersion(requireNonNull(header, "snapshot has no header")))) {
            onStored.run();
        } else {
            loop.schedule(CATALOG_POLL_INTERVAL_NANOS, () -> awaitCatalog(onStored));
        }
    }

    @Override
    public void finish(Runnable onDurable) {
        byte[] encodedHeader = requireNonNull(header);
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
