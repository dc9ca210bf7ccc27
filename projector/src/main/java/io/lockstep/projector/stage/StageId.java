package io.lockstep.projector.stage;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.lockstep.protocol.stream.StreamId;
import java.nio.ByteBuffer;

/**
 * Names one stage of one projector partition, and derives its keys in the state store:
 *
 * <pre>
 * format version, dataflow id, partition, stage, then one of
 *   0                                  checkpoint record (first, so that a copy from a sibling writes it last)
 *   1, table number, key               operator state
 *   2, consumer partition, cut, part   output segment
 * </pre>
 */
public record StageId(long dataflowId, int partition, int stage) {
    public static final int PREFIX_BYTES = 1 + Long.BYTES + 2 * Short.BYTES;

    /** Changes with any stored layout and with the operator numbering. State of another version is recomputed. */
    private static final byte FORMAT_VERSION = 1;

    public static StageId fromPrefix(byte[] prefix) {
        ByteBuffer fields = ByteBuffer.wrap(prefix).position(1);
        return new StageId(fields.getLong(), fields.getShort(), fields.getShort());
    }

    public byte[] toPrefix() {
        return ByteBuffer.allocate(PREFIX_BYTES)
                .put(FORMAT_VERSION)
                .putLong(dataflowId)
                .putShort((short) partition)
                .putShort((short) stage)
                .array();
    }

    byte[] toCheckpointKey() {
        return Bytes.concat(toPrefix(), new byte[] {0});
    }

    public byte[] toStatePrefix() {
        return Bytes.concat(toPrefix(), new byte[] {1});
    }

    byte[] toOutputPrefix(int consumerPartition) {
        return Bytes.concat(toPrefix(), new byte[] {2}, Ints.toByteArray(consumerPartition));
    }

    public StreamId toStreamId(int consumerPartition) {
        return new StreamId(dataflowId, stage, partition, consumerPartition);
    }
}
