package io.lockstep.controller.state;

import io.lockstep.replication.LogPosition;
import io.lockstep.replication.SnapshotReader;
import io.lockstep.replication.SnapshotWriter;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Codec;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Sends a {@link ControllerSnapshot} to a replica that is behind the retained log. */
public final class SnapshotTransfer {
    private static final Codec<ControllerSnapshot> CODEC = Codec.of(ControllerSnapshot.class);
    private static final int CHUNK_BYTES = 1 << 20;

    private SnapshotTransfer() {}

    /** Exports {@code snapshot}, which is null if the cluster has not been created at {@code position}. */
    public static SnapshotReader openReader(LogPosition position, @Nullable ControllerSnapshot snapshot) {
        ByteReader bytes = new ByteReader(snapshot == null ? new byte[0] : CODEC.encode(snapshot));
        return new SnapshotReader() {
            @Override
            public LogPosition position() {
                return position;
            }

            @Override
            public void readChunk(ChunkCallback callback) {
                byte[] chunk = bytes.readBytes(Math.min(CHUNK_BYTES, bytes.remaining()));
                callback.onChunk(chunk, !bytes.hasRemaining());
            }

            @Override
            public void close() {}
        };
    }

    /** Collects the chunks, then passes the snapshot and the durability callback to {@code installer}. */
    public static SnapshotWriter openWriter(BiConsumer<@Nullable ControllerSnapshot, Runnable> installer) {
        ByteWriter bytes = new ByteWriter();
        return new SnapshotWriter() {
            @Override
            public void writeChunk(byte[] chunk, Runnable onWritten) {
                bytes.writeBytes(chunk);
                onWritten.run();
            }

            @Override
            public void finish(Runnable onDurable) {
                installer.accept(bytes.size() == 0 ? null : CODEC.decode(bytes.toByteArray()), onDurable);
            }

            @Override
            public void abort() {}
        };
    }
}
