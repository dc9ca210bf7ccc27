package io.lockstep.protocol.transfer;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Stores the entries of a {@link CheckpointDownload}. An interrupted copy must not look like a checkpoint. Blocking. */
public interface CheckpointWriter {
    /** Deletes the local checkpoint, before the first entries. */
    void clear() throws IOException;

    void writeEntries(List<Map.Entry<byte[], byte[]>> entries) throws IOException;

    /** Makes the copy the durable local checkpoint, after the last entries. */
    void commit() throws IOException;
}
