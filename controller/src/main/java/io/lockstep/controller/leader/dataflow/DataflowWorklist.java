package io.lockstep.controller.leader.dataflow;

import com.google.common.collect.Iterables;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Selects the dataflows for one periodic step, so that its cost does not grow with those that are healthy. It selects
 * those that are new, that a heartbeat shows as abnormal, or that the previous step left unsettled, and the others in turns.
 */
final class DataflowWorklist {
    private static final int SWEPT_DATAFLOWS_PER_STEP = 48;

    private final UncommittedState uncommitted;
    private final Set<Long> unsettledIds = new TreeSet<>();
    private long lastSweptId;
    private long greatestSeenId;

    DataflowWorklist(UncommittedState uncommitted) {
        this.uncommitted = uncommitted;
    }

    /** Starts a step, and returns its dataflows in the order of their ids. */
    List<Dataflow> selectDataflows(Set<Long> abnormalIds) {
        DataflowMap dataflows = uncommitted.metadata().dataflows();
        List<Long> sweptIds = dataflows.listIdsAfter(lastSweptId, SWEPT_DATAFLOWS_PER_STEP);
        lastSweptId = sweptIds.isEmpty()
                        || dataflows.listIdsAfter(sweptIds.getLast(), 1).isEmpty()
                ? 0
                : sweptIds.getLast();
        List<Long> newIds = dataflows.listIdsAfter(greatestSeenId, Integer.MAX_VALUE);
        greatestSeenId = newIds.isEmpty() ? greatestSeenId : newIds.getLast();
        Set<Long> ids = new TreeSet<>();
        Iterables.addAll(ids, Iterables.concat(sweptIds, newIds, abnormalIds, unsettledIds));
        unsettledIds.clear();
        return ids.stream().map(dataflows::get).filter(Objects::nonNull).toList();
    }

    /** Includes {@code dataflow} in the next step. */
    void markUnsettled(Dataflow dataflow) {
        unsettledIds.add(dataflow.id());
    }
}
