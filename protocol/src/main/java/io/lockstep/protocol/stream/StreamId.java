package io.lockstep.protocol.stream;

/**
 * Names the output of one stage of a dataflow, from one projector partition to one consumer partition.
 *
 * @param consumerPartition a view partition for {@link #VIEW_STAGE}, otherwise a projector partition
 */
public record StreamId(long dataflowId, int stage, int producerPartition, int consumerPartition) {
    /** The last stage of every dataflow. */
    public static final int VIEW_STAGE = 0;

    /** Returns the only input of {@code viewPartition}. */
    public static StreamId ofViewPartition(long dataflowId, int viewPartition, int projectorPartitionCount) {
        return new StreamId(dataflowId, VIEW_STAGE, viewPartition % projectorPartitionCount, viewPartition);
    }
}
