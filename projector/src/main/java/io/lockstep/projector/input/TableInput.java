package io.lockstep.projector.input;

import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.stage.StageInput;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.Cancellable;
import io.lockstep.sql.catalog.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Feeds all table sources of one stage. */
public final class TableInput implements StageInput {
    private final StepContext context;
    private final ShardInputs inputs;
    private final ShardSet shards;
    private final Cut startCut;
    private final List<TableSource> sources = new ArrayList<>();
    private @Nullable CutReader reader;
    private @Nullable Cancellable startCutPin;
    private long requestedCut;

    public TableInput(StepContext context, ShardInputs inputs, ShardSet shards, Cut startCut) {
        this.context = context;
        this.inputs = inputs;
        this.shards = shards;
        this.startCut = startCut;
    }

    /** Returns a source whose column i is the table's column {@code columns[i]}, or null if that is negative. */
    public Operator addSource(Table table, int[] columns) {
        sources.add(
                new TableSource(context, table, columns, new InitialScan(inputs, shards, startCut, table.storageId())));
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
    public Readiness prepareStep(long cut) {
        if (sources.isEmpty()) {
            return Readiness.UNCHANGED;
        }
        if (context.isInitialStep()) {
            startCutPin = startCutPin != null ? startCutPin : inputs.scanner().pin(startCut);
            return Readiness.CHANGED;
        }
        unpinStartCut();
        requestedCut = cut;
        CutChanges changes = attachTo(inputs.findOrOpenReader(shards, cut)).readCut(cut);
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
    public void close() {
        unpinStartCut();
        sources.forEach(source -> source.scan().close());
        detach();
    }

    long requestedCut() {
        return requestedCut;
    }

    private CutReader attachTo(CutReader newReader) {
        if (!newReader.equals(reader)) {
            detach();
            newReader.addConsumer(this);
            reader = newReader;
        }
        return newReader;
    }

    private void detach() {
        if (reader != null) {
            inputs.detachConsumer(reader, this);
            reader = null;
        }
    }

    private void unpinStartCut() {
        if (startCutPin != null) {
            startCutPin.cancel();
            startCutPin = null;
        }
    }
}
