package io.lockstep.view.durability;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.lockstep.protocol.transfer.CheckpointReader;
import io.lockstep.protocol.transfer.CheckpointWriter;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.storage.StateReader;
import io.lockstep.storage.block.BlockAppender;
import io.lockstep.storage.block.BlockContents;
import io.lockstep.storage.block.BlockSnapshot;
import io.lockstep.storage.block.BlockStore;
import io.lockstep.view.table.PartitionKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Presents a replica's checkpoint as the sorted entries that a sibling downloads.
 *
 * <pre>
 * empty key   the root ids
 * disk id     a block that the checkpoint uses: varint length if it is compressed, or else 0; its stored form
 * </pre>
 */
public final class CheckpointTransfer {
    private static final Codec<Header> HEADER_CODEC = Codec.of(Header.class);

    record Header(long[] rootIds) {}

    private CheckpointTransfer() {}

    /** Returns the name of a replica in transfer requests. */
    public static byte[] encodePrefix(PartitionKey key) {
        return Bytes.concat(Longs.toByteArray(key.dataflowId()), Ints.toByteArray(key.partition()));
    }

    public static PartitionKey decodePrefix(byte[] prefix) {
        ByteBuffer buffer = ByteBuffer.wrap(prefix);
        return new PartitionKey(buffer.getLong(), buffer.getInt());
    }

    /** Reads the checkpoint that was committed when the reader was created. */
    public static final class Reader implements CheckpointReader {
        private final BlockSnapshot snapshot;
        private long @Nullable [] usedIds;

        public Reader(BlockStore store) {
            snapshot = store.openSnapshot();
        }

        @Override
        public void scan(byte @Nullable [] fromKey, StateReader.EntryVisitor visitor) throws IOException {
            if (usedIds == null) {
                usedIds = Checkpoint.read(snapshot).orElseThrow().listUsedIds(snapshot.getRootIds());
            }
            if (fromKey == null
                    && !visitor.visit(new byte[0], HEADER_CODEC.encode(new Header(snapshot.getRootIds())))) {
                return;
            }
            int index = fromKey == null ? 0 : Arrays.binarySearch(usedIds, Longs.fromByteArray(fromKey));
            while (index < usedIds.length
                    && visitor.visit(Longs.toByteArray(usedIds[index]), encodeBlock(usedIds[index]))) {
                index++;
            }
        }

        @Override
        public void close() throws IOException {
            snapshot.close();
        }

        private byte[] encodeBlock(long id) throws IOException {
            var value = new ByteWriter();
            value.writeVarInt(snapshot.getUncompressedLength(id));
            snapshot.appendStoredBlock(id, value);
            return value.toByteArray();
        }
    }

    /** Replaces the content of a store with the entries of a {@link Reader}. */
    public static final class Writer implements CheckpointWriter {
        private final BlockStore store;
        private @Nullable BlockAppender appender;
        private long[] rootIds = {};

        public Writer(BlockStore store) {
            this.store = store;
        }

        @Override
        public void clear() throws IOException {
            store.clear();
            appender = store.startAppending();
        }

        @Override
        public void writeEntries(List<Map.Entry<byte[], byte[]>> entries) throws IOException {
            BlockAppender target = requireNonNull(appender);
            for (Map.Entry<byte[], byte[]> entry : entries) {
                if (entry.getKey().length == 0) {
                    rootIds = HEADER_CODEC.decode(entry.getValue()).rootIds();
                } else {
                    target.append(Longs.fromByteArray(entry.getKey()), decodeBlock(entry.getValue()));
                }
            }
            target.sync();
        }

        @Override
        public void commit() throws IOException {
            store.commit(rootIds);
        }

        private static BlockContents decodeBlock(byte[] value) {
            var input = new ByteReader(value);
            int uncompressedLength = input.readVarInt();
            return new BlockContents() {
                @Override
                public void appendBlock(long id, ByteWriter output) {
                    output.writeBytes(value, input.position(), input.remaining());
                }

                @Override
                public int getUncompressedLength(long id) {
                    return uncompressedLength;
                }
            };
        }
    }
}
