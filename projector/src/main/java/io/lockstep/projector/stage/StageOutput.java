package io.lockstep.projector.stage;

import io.lockstep.projector.operator.EncodedChange;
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
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;

/** Routes the changes of a stage to the output logs of its consumer partitions. */
public final class StageOutput {
    /**
     * Where a stage sends its changes. A destination is an index into {@code consumerPartitions}, or
     * {@link EncodedChange#ALL_PARTITIONS}.
     */
    public record Routing(
            int[] consumerPartitions,
            ToIntFunction<Object[]> rowDestination,
            IntUnaryOperator viewPartitionDestination,
            int errorDestination) {
        public static Routing ofRows(
                int[] consumerPartitions, ToIntFunction<Object[]> destination, int errorDestination) {
            return new Routing(consumerPartitions, destination, IntUnaryOperator.identity(), errorDestination);
        }

        public static Routing ofViewChanges(int[] consumerPartitions, IntUnaryOperator destination) {
            return new Routing(
                    consumerPartitions, _ -> EncodedChange.ALL_PARTITIONS, destination, EncodedChange.ALL_PARTITIONS);
        }
    }

    private final StageId stageId;
    private final Routing routing;
    private final StreamPublisher publisher;
    private final OutputLog[] logs;
    private final EncodedChange buffer = new EncodedChange();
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
        buffer.reset(EncodedChange.ALL_PARTITIONS, ChangeFormat.SPINE_CHANNEL, weight);
        RowCodec.write(buffer.value(), row);
        write(buffer, routing.rowDestination().applyAsInt(row));
    }

    void writeError(SqlError error, long weight) {
        buffer.reset(EncodedChange.ALL_PARTITIONS, ChangeFormat.ERROR_CHANNEL, weight);
        buffer.value().writeBytes(ChangeFormat.ERROR_CODEC.encode(error));
        write(buffer, routing.errorDestination());
    }

    void writeViewChange(EncodedChange change) {
        int partition = change.viewPartition();
        write(
                change,
                partition == EncodedChange.ALL_PARTITIONS
                        ? partition
                        : routing.viewPartitionDestination().applyAsInt(partition));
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

    private void write(EncodedChange change, int destination) {
        int endIndex = destination == EncodedChange.ALL_PARTITIONS ? logs.length : destination + 1;
        for (int i = Math.max(destination, 0); i < endIndex; i++) {
            ByteWriter payload = logs[i].payload();
            int previousSize = payload.size();
            change.writeTo(payload, stageId.stage() != StreamId.VIEW_STAGE);
            unwrittenBytes += payload.size() - previousSize;
            logs[i].endChange();
        }
    }
}
