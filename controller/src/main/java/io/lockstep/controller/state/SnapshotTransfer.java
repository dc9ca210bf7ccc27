package io.lockstep.controller.state;

import io.lockstep.replication.LogPosition;
import io.lockstep.replication.SnapshotReader;
import io.lockstep.replication.SnapshotWriter;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Codec;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Sends a {@link ControllerSnapshot} to a replica that is behind the retained log. The codec runs off the event loop. */
public final class SnapshotTransfer {
    private static final Codec<ControllerSnapshot> CODEC = Codec.of(ControllerSnapshot.class);
    private static final int CHUNK_BYTES = 1 << 20;

    private SnapshotTransfer() {}

    /** Exports {@code snapshot}, which is null if the cluster has not been created at {@code position}. */
    public static SnapshotReader openReader(
            EventLoop loop, LogPosition position, @Nullable ControllerSnapshot snapshot) {
        return new SnapshotReader() {
            private @Nullable ByteReader bytes;

            @Override
            public LogPosition position() {
                return position;
            }

            @Override
            public void readChunk(ChunkCallback callback) {
                if (bytes != null) {
                    byte[] chunk = bytes.readBytes(Math.min(CHUNK_BYTES, bytes.remaining()));
                    callback.onChunk(chunk, !bytes.hasRemaining());
                    return;
                }
                loop.runBlocking(
                        () -> snapshot == null ? new byte[0] : CODEC.encode(snapshot),
                        encoded -> {
                            bytes = new ByteReader(encoded);
                            readChunk(callback);
                        },
                        failure -> {
                            throw new IllegalStateException(
                                    "cannot encode the controller snapshot at " + position, failure);
                        });
            }

            @Override
            public void close() {}
        };
    }

    /** Collects the chunks, then passes the snapshot and the durability callback to {@code installer}. */
    public static SnapshotWriter openWriter(
            EventLoop loop, BiConsumer<@Nullable ControllerSnapshot, Runnable> installer) {
        ByteWriter bytes = new ByteWriter();
        return new SnapshotWriter() {
            @Override
            public void writeChunk(byte[] chunk, Runnable onWritten) {
                bytes.writeBytes(chunk);
                onWritten.run();
            }

            @Override
            public void finish(Runnable onDurable) {
                if (bytes.size() == 0) {
                    installer.accept(null, onDurable);
                    return;
                }
                loop.runBlocking(
                        () -> CODEC.decode(bytes.toByteArray()),
                        snapshot -> installer.accept(snapshot, onDurable),
                        failure -> {
                            throw new IllegalStateException(
                                    "cannot decode a controller snapshot of " + bytes.size() + " bytes", failure);
                        });
            }

            @Override
            public void abort() {}
        };
    }
}
