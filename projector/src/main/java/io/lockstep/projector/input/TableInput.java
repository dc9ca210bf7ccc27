package io.lockstep.projector.input;

import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.stage.ProgressSource;
import io.lockstep.projector.stage.StageInput;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.catalog.Table;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Feeds all table sources of one stage. */
public final class TableInput implements StageInput {
    private final StepContext context;
    private final ShardInputs inputs;
    private final ShardSet shards;
    private final Cut startCut;
    private final List<TableSource> sources = new ArrayList<>();
    private final CutCursor cursor;
    private @Nullable Cancellable startCutPin;

    public TableInput(StepContext context, ShardInputs inputs, ShardSet shards, Cut startCut) {
        this.context = context;
        this.inputs = inputs;
        this.shards = shards;
        this.startCut = startCut;
        cursor = new CutCursor(inputs, shards);
    }

    /** Returns a source of the stored rows of {@code table}, in which only {@code usedColumns} may be read. */
    public Operator addSource(Table table, int[] usedColumns) {
        var changes = new TableChanges(inputs, table.storageId());
        sources.add(new TableSource(
                context,
                table,
                usedColumns,
                new InitialScan(inputs, new SharedScan.Range(shards, startCut, table.storageId())),
                changes,
                new MergedChanges(context, inputs, shards, changes)));
        return sources.getLast();
    }

    /** Thread-safe once the stage has started. */
    public long getScannedRowCount() {
        return sources.stream().mapToLong(source -> source.scan().rowCount()).sum();
    }

    /** Thread-safe once the stage has started. */
    public long estimateTotalRowCount() {
        return sources.stream()
                .mapToLong(source -> source.scan().estimatedTotalRowCount())
                .sum();
    }

    @Override
    public Readiness prepareStep(long firstCut, long lastCut) {
        if (sources.isEmpty()) {
            return Readiness.UNCHANGED;
        }
        if (context.isInitialStep()) {
            startCutPin = startCutPin != null ? startCutPin : inputs.scanner().pin(startCut);
            return Readiness.CHANGED;
        }
        unpinStartCut();
        if (lastCut > firstCut) {
            sources.forEach(source -> source.selectMergedChanges(firstCut, lastCut));
            cursor.release();
            return Readiness.CHANGED;
        }
        CutChanges changes = cursor.readCut(lastCut);
        sources.forEach(TableSource::releaseReader);
        if (changes == null) {
            return Readiness.UNAVAILABLE;
        }
        boolean isChanged = false;
        for (TableSource source : sources) {
            isChanged |= source.selectChanges(changes);
        }
        return isChanged ? Readiness.CHANGED : Readiness.UNCHANGED;
    }

    @Override
    public boolean collectSources(Set<ProgressSource> progressSources, LongSet storageIds) {
        for (TableSource source : sources) {
            progressSources.add(new ShardSource(inputs, shards));
            storageIds.add(source.storageId());
        }
        return true;
    }

    @Override
    public void suspend() {
        sources.forEach(TableSource::releaseChanges);
        sources.forEach(TableSource::releaseReader);
        cursor.release();
    }

    @Override
    public void resume(long nextCut) {
        if (!sources.isEmpty()) {
            cursor.seek(nextCut);
        }
    }

    @Override
    public void close() {
        unpinStartCut();
        sources.forEach(TableSource::close);
        cursor.release();
    }

    private void unpinStartCut() {
        if (startCutPin != null) {
            startCutPin.cancel();
            startCutPin = null;
        }
    }
}
