package io.lockstep.runtime;

import io.lockstep.runtime.work.WorkMeter;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The sizes of the batches into which a node divides the work of one statement. Tests shrink them, so that small
 * statements cross every batch boundary. Only the two buffer sizes may change an outcome, and only under
 * {@code per_key}.
 *
 * @param blockBufferRows the rows that a write buffers before it sends them to the shards, and the size from
 *     which the load of a new or truncated table is a bulk write
 * @param autocommitBufferRows the size from which a {@code per_key} statement is a bulk write, and the number of shard key
 *     values after which a transaction groups them by shard
 * @param bulkBatchBytes the rows of one shard that a bulk write commits together
 * @param copySliceRows the rows that {@code COPY} decodes before it yields its event loop
 * @param scanPageBytes the stored bytes that one page of a table scan covers at most
 * @param executorPageRows the rows in one page of a query's result
 * @param executorSliceWorkUnits the row operations after which a query yields its event loop; counting them instead of
 *     time keeps a simulation deterministic
 * @param inlineSortRows the rows that a query sorts on its event loop
 * @param keyListLength the values of one join input or subquery that may select key ranges of another relation
 * @param viewPageEntries the entries that one page of a view read examines, also if they are skipped or invisible
 * @param minWorkBudgetUnits the least work after which a step leaves its event loop; see {@link WorkMeter#varyBudgets}
 * @param outputRetentionBytes the output that a projector stage keeps for lagging consumers
 */
public record TuningConfig(
        int blockBufferRows,
        int autocommitBufferRows,
        int bulkBatchBytes,
        int copySliceRows,
        int scanPageBytes,
        int executorPageRows,
        int executorSliceWorkUnits,
        int inlineSortRows,
        int keyListLength,
        int viewPageEntries,
        long minWorkBudgetUnits,
        long outputRetentionBytes) {
    public static final TuningConfig DEFAULT = new TuningConfig(
            /* blockBufferRows= */ 4096,
            /* autocommitBufferRows= */ 256,
            /* bulkBatchBytes= */ 64 << 10,
            /* copySliceRows= */ 1024,
            /* scanPageBytes= */ 1 << 20,
            /* executorPageRows= */ 1024,
            /* executorSliceWorkUnits= */ 2048,
            /* inlineSortRows= */ 4096,
            /* keyListLength= */ 1000,
            /* viewPageEntries= */ 4096,
            WorkMeter.BUDGET_UNITS,
            /* outputRetentionBytes= */ 2L << 30);

    public TuningConfig withOutputRetentionBytes(long byteCount) {
        return new TuningConfig(
                blockBufferRows,
                autocommitBufferRows,
                bulkBatchBytes,
                copySliceRows,
                scanPageBytes,
                executorPageRows,
                executorSliceWorkUnits,
                inlineSortRows,
                keyListLength,
                viewPageEntries,
                minWorkBudgetUnits,
                byteCount);
    }

    /** Returns sizes that a statement of a few dozen rows exceeds. Equal seeds give equal sizes. */
    public static TuningConfig fromSeed(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        int blockBufferRows = random.nextInt(2, 13);
        return new TuningConfig(
                blockBufferRows,
                /* autocommitBufferRows= */ random.nextInt(2, blockBufferRows + 1),
                /* bulkBatchBytes= */ random.nextInt(1, 129),
                /* copySliceRows= */ random.nextInt(1, 9),
                /* scanPageBytes= */ random.nextInt(1, 513),
                /* executorPageRows= */ random.nextInt(1, 9),
                /* executorSliceWorkUnits= */ random.nextInt(8, 65),
                /* inlineSortRows= */ random.nextInt(2, 17),
                /* keyListLength= */ random.nextInt(1, 9),
                /* viewPageEntries= */ random.nextInt(1, 9),
                /* minWorkBudgetUnits= */ random.nextInt(1, 65),
                /* outputRetentionBytes= */ 1L << random.nextInt(10, 32));
    }
}
