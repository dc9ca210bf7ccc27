package io.lockstep.projector.stage;

import io.lockstep.projector.operator.ViewChanges;
import io.lockstep.projector.output.OutputLog;
import io.lockstep.projector.output.StreamPublisher;
import io.lockstep.projector.state.StoreUpdate;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** Routes the changes of a stage to the output logs of its consumer partitions. */
public final class StageOutput {
    private static final byte[] NO_KEY = {};

    /**
     * Where a stage sends its changes. A destination is an index into {@code consumerPartitions}, or
     * {@link ViewChanges#ALL_PARTITIONS}.
     */
    public record Routing(int[] consumerPartitions, ToIntFunction<Object[]> rowDestination, int errorDestination) {}

    private final StageId stageId;
    private final Routing routing;
    private final StreamPublisher publisher;
    private final OutputLog[] logs;
    private final ByteWriter rowBuffer = new ByteWriter();
    private long unwrittenBytes;

    StageOutput(
            StageId stageId,
            Routing routing,
            StageCheckpoint checkpoint,
            StageServices services,
            Consumer<RuntimeException> onFailure) {
        this.stageId = stageId;
        this.routing = routing;
        this.publisher = services.publisher();
        logs = new OutputLog[routing.consumerPartitions().length];
        for (int i = 0; i < logs.length; i++) {
            int consumer = routing.consumerPartitions()[i];
            logs[i] = new OutputLog(
                    services.store(),
                    stageId.toOutputPrefix(consumer),
                    checkpoint.firstRetainedCut(),
                    checkpoint.completedCut());
            publisher.publish(stageId.toStreamId(consumer), logs[i], onFailure);
        }
    }

    void writeRow(Object[] row, long weight) {
        int destination = routing.rowDestination().applyAsInt(row);
        for (int i = Math.max(destination, 0); i < getDestinationEnd(destination); i++) {
            ByteWriter payload = logs[i].payload();
            int previousSize = payload.size();
            if (stageId.stage() == StreamId.VIEW_STAGE) {
                ViewChanges.write(payload, row, weight);
            } else {
                rowBuffer.reset();
                RowCodec.write(rowBuffer, row);
                ChangeFormat.writeChange(
                        payload, ChangeFormat.SPINE_CHANNEL, NO_KEY, rowBuffer.array(), rowBuffer.size(), weight);
            }
            unwrittenBytes += payload.size() - previousSize;
            logs[i].endChange();
        }
    }

    void writeError(SqlError error, long weight) {
        int destination = routing.errorDestination();
        byte[] value = ChangeFormat.ERROR_CODEC.encode(error);
        for (int i = Math.max(destination, 0); i < getDestinationEnd(destination); i++) {
            ChangeFormat.writeChange(logs[i].payload(), ChangeFormat.ERROR_CHANNEL, NO_KEY, value, weight);
            unwrittenBytes += value.length;
            logs[i].endChange();
        }
    }

    long unwrittenBytes() {
        return unwrittenBytes;
    }

    long findOldestUnsentCut() {
        return Arrays.stream(routing.consumerPartitions())
                .mapToLong(consumer -> publisher.findOldestUnsentCut(stageId.toStreamId(consumer)))
                .min()
                .orElseThrow();
    }

    void writeSegments(StoreUpdate update) {
        forEachLog(log -> log.writeSegments(update));
        unwrittenBytes = 0;
    }

    void forEachLog(Consumer<OutputLog> action) {
        for (OutputLog log : logs) {
            action.accept(log);
        }
    }

    void close() {
        for (int consumer : routing.consumerPartitions()) {
            publisher.unpublish(stageId.toStreamId(consumer));
        }
    }

    private int getDestinationEnd(int destination) {
        return destination == ViewChanges.ALL_PARTITIONS ? logs.length : destination + 1;
    }
}
