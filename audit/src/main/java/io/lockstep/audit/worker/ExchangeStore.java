package io.lockstep.audit.worker;

import io.lockstep.protocol.audit.AuditMessage;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.runtime.memory.MemoryReservation;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.executor.TemporaryFile;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Keeps the exchanges that the jobs of one pass have finished on one worker, in one temporary file. */
final class ExchangeStore {
    private final EventLoop loop;
    private final TemporaryFile file;
    private final MemoryReservation tailMemory;
    private final Map<Long, StoredRows[]> outputsById = new HashMap<>();
    private long fileBytes;
    private boolean isClosed;

    ExchangeStore(EventLoop loop, Disk disk, MemoryPool tailPool) {
        this.loop = loop;
        this.file = new TemporaryFile(loop, disk);
        this.tailMemory = tailPool.createReservation();
    }

    TemporaryFile getFile() {
        return file;
    }

    /** Returns whether {@code byteCount} bytes may stay in memory. So the audit of small views creates no file. */
    boolean tryRetain(long byteCount) {
        return !isClosed && tailMemory.tryGrow(byteCount);
    }

    /** Returns the position of an unused range of the file. */
    long allocateRange(long byteCount) {
        fileBytes += byteCount;
        return fileBytes - byteCount;
    }

    <T> void runFileAccess(Callable<T> access, Consumer<T> onSuccess, Consumer<SqlError> onError) {
        loop.runInBackground(access, onSuccess, cause -> onError.accept(TemporaryFile.convertFailure(cause)));
    }

    /** Returns the id under which other workers fetch {@code rowsByPartition}. */
    long addOutput(StoredRows[] rowsByPartition) {
        long outputId = loop.random().nextLong();
        outputsById.put(outputId, rowsByPartition);
        return outputId;
    }

    void fetchRows(AuditMessage.FetchRows request, Consumer<Message> responder) {
        StoredRows[] output = outputsById.get(request.outputId());
        if (output == null) {
            responder.accept(new AuditMessage.Failed(AuditMessage.OUTPUT_LOST));
            return;
        }
        StoredRows rows = output[request.partition()];
        if (request.offset() >= rows.getFileByteCount()) {
            responder.accept(new AuditMessage.ExchangePage(rows.copyFromTail(request.offset(), request.length())));
        } else {
            runFileAccess(
                    () -> new AuditMessage.ExchangePage(rows.readRange(file, request.offset(), request.length())),
                    responder::accept,
                    error -> responder.accept(new AuditMessage.Failed(error)));
        }
    }

    void close() {
        isClosed = true;
        outputsById.clear();
        tailMemory.release();
        file.close();
    }
}
