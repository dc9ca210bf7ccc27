package io.lockstep.view.replica;

import io.lockstep.protocol.stream.Frame;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;

/** Fails a replica once one cut, such as that of a runaway join, is about to fill the disk. */
final class CutSizeLimit {
    private static final int CHECK_INTERVAL_BYTES = 16 << 20;
    /** The logs of the shards and of the controller need this space. */
    private static final long RESERVED_DISK_BYTES = 1L << 30;

    private final ReplicaContext context;
    private final ReplicaTasks tasks;
    private long cutBytes;

    CutSizeLimit(ReplicaContext context, ReplicaTasks tasks) {
        this.context = context;
        this.tasks = tasks;
    }

    /** Returns the size of the frames of its cut so far. */
    long addFrame(Frame frame) {
        long previousBytes = frame.part() == 0 ? 0 : cutBytes;
        cutBytes = previousBytes + frame.sizeBytes();
        if (cutBytes / CHECK_INTERVAL_BYTES > previousBytes / CHECK_INTERVAL_BYTES) {
            startCheck(frame.cut(), cutBytes);
        }
        return cutBytes;
    }

    private void startCheck(long cut, long byteCount) {
        tasks.runBlocking(context.heap().tasks, 0, context.runtime().disk()::usableBytes, usableBytes -> {
            if (usableBytes < Math.min(byteCount, RESERVED_DISK_BYTES)) {
                throw new SqlException(
                        SqlState.DISK_FULL,
                        "cut %d has sent a view replica %d bytes, and only %d bytes of disk space remain"
                                .formatted(cut, byteCount, usableBytes));
            }
        });
    }
}
