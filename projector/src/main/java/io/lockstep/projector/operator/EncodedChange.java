package io.lockstep.projector.operator;

import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A reusable buffer for one change in {@link ChangeFormat} and the view partition that receives it. The last operators
 * of a dataflow emit no rows: they pass such a buffer to a sink, which copies what it keeps.
 */
public final class EncodedChange {
    public static final int ALL_PARTITIONS = -1;

    /** Between projectors, the bits of the channel field above these hold the view partition plus one. */
    private static final int CHANNEL_BITS = 14;

    private static final byte[] NO_VALUE = {};

    private final ByteWriter key = new ByteWriter();
    private byte[] valueArray = NO_VALUE;
    private int valueOffset;
    private int valueLength;
    private int viewPartition;
    private int channel;
    private long weight;
    private byte @Nullable [] sharedPayload;
    private int sharedChannel;

    /** Starts the next change, with an empty key and value. */
    public void reset(int newViewPartition, int newChannel, long newWeight) {
        viewPartition = newViewPartition;
        channel = Objects.checkIndex(newChannel, 1 << CHANNEL_BITS);
        weight = newWeight;
        sharedPayload = null;
        key.reset();
        setValue(NO_VALUE);
    }

    public ByteWriter key() {
        return key;
    }

    public void setValue(byte[] value) {
        setValue(value, 0, value.length);
    }

    /** Refers to a range, which must not change until the sink has returned. */
    public void setValue(byte[] array, int offset, int length) {
        valueArray = array;
        valueOffset = offset;
        valueLength = length;
    }

    public byte[] valueArray() {
        return valueArray;
    }

    public int valueOffset() {
        return valueOffset;
    }

    public int valueLength() {
        return valueLength;
    }

    public int channel() {
        return channel;
    }

    public long weight() {
        return weight;
    }

    public void setWeight(long newWeight) {
        weight = newWeight;
        sharedPayload = null;
    }

    public int viewPartition() {
        return viewPartition;
    }

    public void setViewPartition(int partition) {
        viewPartition = partition;
    }

    /** Appends the change to {@code payload}. Without its view partition it reads back as one for all partitions. */
    public void writeTo(ByteWriter payload, boolean includesViewPartition) {

        ChangeFormat.writeChange(
                payload, encodeChannel(includesViewPartition), key, valueArray, valueOffset, valueLength, weight);
    }

    /** Copies the current change of {@code reader}. */
    public void readFrom(ChangeReader reader) {
        reset((reader.channel() >>> CHANNEL_BITS) - 1, reader.channel() % (1 << CHANNEL_BITS), reader.weight());
        key.writeBytes(reader.payload(), reader.keyOffset(), reader.keyLength());
        setValue(reader.payload(), reader.valueOffset(), reader.valueLength());
    }

    /** Ends a use of the buffer, and frees the capacity that a large change needed. */
    public void trim() {
        key.resetAndTrim();
        setValue(NO_VALUE);
        sharedPayload = null;
    }

    /** Returns a payload with only this change. Without the view partition, all recipients share one array. */
    public byte[] toPayload(boolean includesViewPartition) {
        int encodedChannel = encodeChannel(includesViewPartition);
        if (sharedPayload == null || encodedChannel != sharedChannel) {
            sharedPayload =
                    ChangeFormat.encodeChange(encodedChannel, key, valueArray, valueOffset, valueLength, weight);
            sharedChannel = encodedChannel;
        }
        return sharedPayload;
    }

    private int encodeChannel(boolean includesViewPartition) {
        return includesViewPartition ? ((viewPartition + 1) << CHANNEL_BITS) | channel : channel;
    }
}
