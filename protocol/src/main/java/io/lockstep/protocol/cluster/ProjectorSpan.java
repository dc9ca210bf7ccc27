package io.lockstep.protocol.cluster;

/**
 * The replica sets of the projector layout on which a dataflow runs while {@code projector_partitions} is automatic. See
 * journal/design/projector-spans.md.
 *
 * @param homeSet the index of the set that runs all partitions if {@code setCount} is 1. It never changes.
 * @param setCount a power of two, or the number of sets in the layout
 */
public record ProjectorSpan(int homeSet, int setCount) {
    /** Returns the span with one set for each partition of {@code definition}. */
    public static ProjectorSpan createFull(DataflowDefinition definition) {
        int partitionCount = definition.projectorPartitions();
        return new ProjectorSpan(Math.floorMod(definition.id(), partitionCount), partitionCount);
    }

    /** Returns the set that runs {@code partition}. Spans are aligned, so that dataflows on one set need the same shards. */
    public int computeSetIndex(int partition, int layoutSetCount) {
        int count = Math.min(setCount, layoutSetCount);
        return (homeSet - homeSet % count + partition % count) % layoutSetCount;
    }

    public ProjectorSpan withSetCount(int count) {
        return new ProjectorSpan(homeSet, count);
    }
}
