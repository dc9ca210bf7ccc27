package io.lockstep.sql.executor;

import io.lockstep.storage.KeyCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Splits rows into runs by the hash of a key. Each recursion depth uses different bits of the hash. */
final class SpillPartitions {
    private static final int PARTITION_BITS = 4;

    private final List<SpillRun> runs;
    private final int depth;
    private long previousHash;
    private long hashChangeCount;

    SpillPartitions(ExecutionTask task, int depth) {
        this.runs = Stream.generate(() -> new SpillRun(task))
                .limit(1 << PARTITION_BITS)
                .collect(Collectors.toCollection(ArrayList::new));
        this.depth = depth;
    }

    void appendRow(byte[] key, Object[] row) {
        long hash = KeyCodec.hash(key);
        hashChangeCount += hash == previousHash ? 0 : 1;
        previousHash = hash;
        runs.get((int) Long.rotateLeft(hash, (depth + 1) * PARTITION_BITS) & (runs.size() - 1))
                .appendRow(row);
    }

    /** Returns whether all rows have the same hash, so that splitting them again would not help. */
    boolean hasSingleKey() {
        return hashChangeCount <= 1;
    }

    void finishWriting() {
        runs.forEach(SpillRun::finishWriting);
    }

    /** Removes and returns a partition, or null if none is left. Every instance uses the same order. */
    @Nullable
    SpillRun pollPartition() {
        return runs.isEmpty() ? null : runs.removeLast();
    }
}
