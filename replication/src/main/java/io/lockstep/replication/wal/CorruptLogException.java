package io.lockstep.replication.wal;

import java.io.IOException;

/** Reports a checksum mismatch in an entry that a running node read back. The next start repairs the log. */
public final class CorruptLogException extends IOException {
    CorruptLogException(int segmentId, int offset) {
        super("checksum mismatch in log segment " + segmentId + " at offset " + offset
                + "; restart the node to repair the log from its peers");
    }

    CorruptLogException(int segmentId, int offset, Throwable cause) {
        this(segmentId, offset);
        initCause(cause);
    }
}
