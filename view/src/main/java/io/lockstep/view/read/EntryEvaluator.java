package io.lockstep.view.read;

import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.view.read.PageScanner.UnguardedExecutor;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.IndexTables;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Joins stored rows to their lookups before they have a position in the result. It borrows the buffers of a {@link PageScanner}. */
final class EntryEvaluator {
    private final BlockAccess access;
    private final RowBatch batch;
    private final LookupJoiner joiner;
    private final RowEncoder rowEncoder;
    private @Nullable UnguardedExecutor unguardedExecutor;

    EntryEvaluator(BlockAccess access, RowBatch batch, LookupJoiner joiner, RowEncoder rowEncoder) {
        this.access = access;
        this.batch = batch;
        this.joiner = joiner;
        this.rowEncoder = rowEncoder;
    }

    void setUnguardedExecutor(UnguardedExecutor executor) {
        unguardedExecutor = executor;
    }

    /**
     * Joins a prefix of {@code entries}, which must not be empty, and passes the index of each row to {@code consumer}. Returns
     * the length of that prefix, or 0 if the read has missed.
     */
    int joinRows(ReadProgram program, IndexTables tables, long cut, List<IndexEntry> entries, IntConsumer consumer) {
        batch.load(program, entries);
        boolean isJoined = joiner.tryJoinLookups(program, tables, cut, /* usesCachedValues= */ false);
        if (!isJoined && batch.size() > 1 && !access.hasMissed()) {
            access.clearRequiredMemory();
            return joinRows(program, tables, cut, entries.subList(0, 1), consumer);
        }
        if (!isJoined || access.hasMissed()) {
            access.markMissed();
            return 0;
        }
        runMetered(program, () -> {
            for (int row = 0; row < batch.size(); row++) {
                consumer.accept(row);
            }
        });
        return batch.size();
    }

    /** Runs {@code work}, which must not use the tables, with a work budget of its own. */
    void runMetered(ReadProgram program, Runnable work) {
        WorkMeter meter = program.isMetered ? WorkMeter.getCurrent() : null;
        if (meter != null) {
            meter.startStep();
        }
        if (unguardedExecutor == null) {
            work.run();
        } else {
            unguardedExecutor.execute(() -> {
                work.run();
                return 0;
            });
        }
    }

    /** Returns the outputs of {@code program} for a joined row, or null if an inner join or the filter discards it. */
    @Nullable
    Object @Nullable [] evaluateRow(ReadProgram program, int row) {
        return batch.getWeight(row) > 0 && rowEncoder.acceptsRow(program, row)
                ? rowEncoder.evaluateColumns(program, row)
                : null;
    }

    @Nullable
    Object readSpineValue(int column, int row) {
        return batch.readValue(new ReadProgram.Field(0, column), row);
    }
}
