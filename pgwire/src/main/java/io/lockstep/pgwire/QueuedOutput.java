package io.lockstep.pgwire;

import io.lockstep.runtime.Connection;
import io.lockstep.runtime.memory.MemoryPool;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the direct memory in which the connections of one event loop queue output that their sockets did not take. Results of
 * several pages are refused when the node's pool is three quarters full. Other output cannot be refused, since the error would be
 * queued too, so a full pool closes the connections that have not read for longest.
 */
final class QueuedOutput {
    private static final Logger LOG = LoggerFactory.getLogger(QueuedOutput.class);

    private final MemoryPool pool;

    /** In the order of their last progress. */
    private final SequencedMap<Connection, Long> queuedBytes = new LinkedHashMap<>();

    QueuedOutput(MemoryPool pool) {
        this.pool = pool;
    }

    /** Throws 53200 unless a result may continue with another page. */
    void checkCapacity() {
        if (pool.getReservedBytes() > pool.getCapacityBytes() / 4 * 3) {
            throw new SqlException(
                    SqlState.OUT_OF_MEMORY,
                    "out of memory: clients that are slow to read their results have filled " + pool);
        }
    }

    void recordChange(Connection connection, int addedBytes) {
        if (addedBytes < 0) {
            recordProgress(connection, -addedBytes);
            return;
        }
        queuedBytes.merge(connection, (long) addedBytes, Long::sum);
        pool.forceReserve(addedBytes);
        while (pool.getReservedBytes() > pool.getCapacityBytes() && !queuedBytes.isEmpty()) {
            Map.Entry<Connection, Long> stalled = queuedBytes.pollFirstEntry();
            LOG.warn(
                    "Closing a client connection that has not read {} bytes, because {} is full",
                    stalled.getValue(),
                    pool);
            pool.release(stalled.getValue());
            stalled.getKey().abort();
        }
    }

    private void recordProgress(Connection connection, int sentBytes) {
        Long previousBytes = queuedBytes.remove(connection);
        if (previousBytes != null) {
            pool.release(Math.min(sentBytes, previousBytes));
            if (previousBytes > sentBytes) {
                queuedBytes.put(connection, previousBytes - sentBytes);
            }
        }
    }
}
