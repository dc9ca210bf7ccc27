package io.lockstep.protocol.cluster;

import java.util.List;

/**
 * A dataflow with its placement and life cycle. A node runs the replicas that are placed on it for as long as the
 * dataflow is in the metadata, and deletes the state of all others.
 *
 * @param projectorNodeIds the replicas of each projector partition
 * @param viewNodeIds the replicas of each view partition; a newly added one may still be copying a sibling
 * @param activeFromCut the first readable cut, or {@link #NEVER} while it is building
 * @param retiredAtCut the first cut that is no longer readable, or {@link #NEVER}
 * @param mergedCuts the cuts that the dataflow skips in order to catch up
 */
public record Dataflow(
        DataflowDefinition definition,
        List<List<Integer>> projectorNodeIds,
        List<List<Integer>> viewNodeIds,
        long activeFromCut,
        long retiredAtCut,
        MergedCuts mergedCuts) {
    public static final long NEVER = Long.MAX_VALUE;

    /** The stages of the life cycle, in order. */
    public enum State {
        BUILDING,
        ACTIVE,
        /** Kept briefly for reads at earlier cuts. */
        RETIRED
    }

    public Dataflow(
            DataflowDefinition definition,
            List<List<Integer>> projectorNodeIds,
            List<List<Integer>> viewNodeIds,
            long activeFromCut,
            long retiredAtCut) {
        this(definition, projectorNodeIds, viewNodeIds, activeFromCut, retiredAtCut, MergedCuts.NONE);
    }

    public long id() {
        return definition.id();
    }

    public int indexId() {
        return definition.indexId();
    }

    /** Returns about how many nodes receive frames from one projector replica, if every consumer subscribes to it. */
    public int computeProjectorFanOut() {
        int partitionCount = projectorNodeIds.size();
        int projectorCount = partitionCount == 1
                ? 0
                : partitionCount * projectorNodeIds.getFirst().size();
        int viewReplicaCount =
                viewNodeIds.isEmpty() ? 0 : viewNodeIds.getFirst().size();
        return projectorCount + Math.ceilDiv(viewNodeIds.size(), partitionCount) * viewReplicaCount;
    }

    public State state() {
        if (retiredAtCut != NEVER) {
            return State.RETIRED;
        }
        return activeFromCut == NEVER ? State.BUILDING : State.ACTIVE;
    }

    public boolean isReadableAt(long cutNumber) {
        return activeFromCut <= cutNumber && cutNumber < retiredAtCut;
    }

    /** Returns the replicas, by partition, of {@link Role#PROJECTOR} or {@link Role#VIEW}. */
    public List<List<Integer>> getNodeIds(Role role) {
        return role == Role.PROJECTOR ? projectorNodeIds : viewNodeIds;
    }

    public Dataflow withPlacement(List<List<Integer>> projectors, List<List<Integer>> views) {
        return new Dataflow(definition, projectors, views, activeFromCut, retiredAtCut, mergedCuts);
    }

    public Dataflow withMergedCuts(MergedCuts cuts) {
        return new Dataflow(definition, projectorNodeIds, viewNodeIds, activeFromCut, retiredAtCut, cuts);
    }

    public Dataflow activateAt(long cutNumber) {
        return new Dataflow(definition, projectorNodeIds, viewNodeIds, cutNumber, retiredAtCut, mergedCuts);
    }

    public Dataflow retireAt(long cutNumber) {
        return new Dataflow(definition, projectorNodeIds, viewNodeIds, activeFromCut, cutNumber, mergedCuts);
    }
}
