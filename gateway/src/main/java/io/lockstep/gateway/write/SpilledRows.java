package io.lockstep.gateway.write;

import io.lockstep.gateway.session.Session;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.executor.TemporaryFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** The rows of one large shard key value. They stay on disk until their commit, so that its transaction can start over. */
final class SpilledRows implements BatchRows {
    private final Session session;
    private final byte[] shardKey;
    private final TemporaryFile file;
    private final List<TemporaryFile.Block> parts = new ArrayList<>();
    private long sizeBytes;
    private int maxPartBytes;

    SpilledRows(Session session, byte[] shardKey) {
        this.session = session;
        this.shardKey = shardKey;
        this.file = new TemporaryFile(
                session.lane().loop(), session.lane().runtime().disk());
    }

    /** Wait for the result before any other call. */
    LoopFuture<Void> appendPart(byte[] packedRows) {
        long position = sizeBytes;
        sizeBytes += packedRows.length;
        maxPartBytes = Math.max(maxPartBytes, packedRows.length);
        return runBlocking(() -> file.writeBlock(position, packedRows)).thenAccept(parts::add);
    }

    byte[] getShardKey() {
        return shardKey;
    }

    int getMaxPartBytes() {
        return maxPartBytes;
    }

    @Override
    public List<byte[]> listShardKeys() {
        return List.of(shardKey);
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public int getPartCount() {
        return parts.size();
    }

    @Override
    public LoopFuture<byte[]> readPart(int index) {
        TemporaryFile.Block part = parts.get(index);
        return runBlocking(() -> file.readBlock(part));
    }

    void close() {
        file.close();
    }

    private <T> LoopFuture<T> runBlocking(Callable<T> work) {
        return session.call((onResult, onError) -> session.lane()
                .loop()
                .runBlocking(work, onResult, cause -> onError.accept(TemporaryFile.convertFailure(cause))));
    }
}
