package io.lockstep.projector.stage;

import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.projector.operator.ValueTooLargeException;
import io.lockstep.projector.output.OutputLog;
import io.lockstep.projector.output.OutputWatermark;
import io.lockstep.projector.output.StreamPublisher;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StoreUpdate;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.sql.SqlError;
import io.lockstep.storage.PackedRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Routes the changes of a stage to the output logs of its consumer partitions. */
public final class StageOutput {
    /** Lets evenly distributed changes fill most of one frame per turn. */
    private static final int TURN_BYTES_PER_LOG = Frame.TARGET_PAYLOAD_BYTES * 3 / 4;

    /**
     * Where a stage sends its changes. A destination is an index into {@code consumerPartitions}, or
     * {@link EncodedChange#ALL_PARTITIONS}.
     */
    public record Routing(
            int[] consumerPartitions,
            ToIntFunction<PackedRow> rowDestination,
            int[] viewPartitionDestinations,
            int errorDestination) {
        public static Routing ofRows(
                int[] consumerPartitions, ToIntFunction<PackedRow> destination, int errorDestination) {
            return new Routing(consumerPartitions, destination, new int[0], errorDestination);
        }

        public static Routing ofViewChanges(
                int[] consumerPartitions, int viewPartitionCount, IntUnaryOperator destination) {
            return new Routing(
                    consumerPartitions,
                    _ -> EncodedChange.ALL_PARTITIONS,
                    IntStream.range(0, viewPartitionCount).map(destination).toArray(),
                    EncodedChange.ALL_PARTITIONS);
        }
    }

    private final StageId stageId;
    private final StageState state;
    private final int maxValueBytes;
    private final Routing routing;
    private final StreamPublisher publisher;
    private final OutputWatermark watermark;
    private final OutputLog[] logs;

    /** The logs that have changes in the current step. */
    private final List<OutputLog> openLogs = new ArrayList<>();

    private final EncodedChange buffer = new EncodedChange();
    private long unwrittenBytes;
    private long totalBytes;
    private long turnEndBytes = Long.MAX_VALUE;

    StageOutput(
            StageId stageId,
            Routing routing,
            StageCheckpoint checkpoint,
            StageState state,
            StageServices services,
            Consumer<Throwable> onFailure) {
        this.stageId = stageId;
        this.state = state;
        this.maxValueBytes = services.maxValueBytes();
        this.routing = routing;
        this.publisher = services.publisher();
        watermark = publisher.createWatermark(checkpoint.completedCut());
        logs = new OutputLog[routing.consumerPartitions().length];
        for (int i = 0; i < logs.length; i++) {
            int consumer = routing.consumerPartitions()[i];
            logs[i] = new OutputLog(
                    services.store(), stageId.toOutputPrefix(consumer), checkpoint.firstRetainedCut(), watermark);
            publisher.publish(stageId.toStreamId(consumer), logs[i], onFailure);
        }
    }

    void writeRow(PackedRow row, long weight) {
        buffer.reset(EncodedChange.ALL_PARTITIONS, ChangeFormat.SPINE_CHANNEL, weight);
        buffer.setValue(row.array(), row.offset(), row.length());
        write(buffer, routing.rowDestination().applyAsInt(row));
        buffer.trim();
    }

    void writeError(SqlError error, long weight) {
        buffer.reset(EncodedChange.ALL_PARTITIONS, ChangeFormat.ERROR_CHANNEL, weight);
        buffer.setValue(ChangeFormat.ERROR_CODEC.encode(error));
        write(buffer, routing.errorDestination());
    }

    void writeViewChange(EncodedChange change) {
        int partition = change.viewPartition();
        write(
                change,
                partition == EncodedChange.ALL_PARTITIONS ? partition : routing.viewPartitionDestinations()[partition]);
    }

    /**
     * Until the current step ends, closes a frame of every log at intervals of the stage's output. An {@link ExchangeReceiver} then
     * follows the progress of all producers, including those that have nothing for it.
     */
    void startTurn() {
        turnEndBytes = isRelayed() ? totalBytes + (long) TURN_BYTES_PER_LOG * logs.length : Long.MAX_VALUE;
    }

    /** Ends the cuts up to {@code cut}. Only the first of them may have changes. */
    void completeCuts(long cut) {
        openLogs.forEach(OutputLog::endCut);
        openLogs.clear();
        turnEndBytes = Long.MAX_VALUE;
        watermark.advanceTo(cut);
    }

    /** Lets the subscribers follow {@code shared}, or with null the stage's own watermark. */
    void announceWith(@Nullable OutputWatermark shared) {
        forEachLog(log -> log.announceWith(shared != null ? shared : watermark));
    }

    long getTotalBytes() {
        return totalBytes;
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
        boolean isLarge = change.valueLength() >= LargeArrays.MIN_BYTES;
        for (int i = Math.max(destination, 0); i < endIndex; i++) {
            openCut(logs[i]);
            int byteCount = isLarge ? appendFrame(change, logs[i]) : appendChange(change, logs[i]);
            unwrittenBytes += byteCount;
            totalBytes += byteCount;
        }
        if (totalBytes >= turnEndBytes) {
            for (OutputLog log : logs) {
                openCut(log);
                log.endTurn();
            }
            startTurn();
        }
    }

    private void openCut(OutputLog log) {
        if (!log.isCutOpen()) {
            openLogs.add(log);
        }
    }

    private int appendChange(EncodedChange change, OutputLog log) {
        int previousSize = log.payload().size();
        change.writeTo(log.payload(), isRelayed());
        int byteCount = log.payload().size() - previousSize;
        log.endChange();
        return byteCount;
    }

    /** Gives a large change a frame of its own, which all its view partitions share unless it is relayed. */
    private int appendFrame(EncodedChange change, OutputLog log) {
        state.checkLongValuesSupported();
        if (isRelayed()
                && change.viewPartition() != EncodedChange.ALL_PARTITIONS
                && unwrittenBytes > 3L * maxValueBytes) {
            throw new ValueTooLargeException("the output for one row", unwrittenBytes, 3L * maxValueBytes);
        }
        byte[] payload = change.toPayload(isRelayed());
        log.appendFrame(payload);
        return payload.length;
    }

    private boolean isRelayed() {
        return stageId.stage() != StreamId.VIEW_STAGE;
    }
}
