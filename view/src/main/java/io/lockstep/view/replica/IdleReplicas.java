package io.lockstep.view.replica;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.stream.Watermark;
import io.lockstep.runtime.Cancellable;
import io.lockstep.view.table.IndexTables;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Publishes the empty cuts of the replicas whose streams are parked at a watermark, so that they need no step for a cut. */
public final class IdleReplicas {
    private final ClusterView cluster;
    private final Map<Watermark, Group> groups = new HashMap<>();

    public IdleReplicas(ClusterView cluster) {
        this.cluster = cluster;
    }

    /** Publishes the cuts of {@code watermark} to {@code tables}, which have applied all their frames, until cancelled. */
    Cancellable followWatermark(Watermark watermark, long dataflowId, IndexTables tables) {
        Group group = groups.computeIfAbsent(watermark, Group::new);
        watermark.addListener(group);
        group.dataflowIds.put(tables, dataflowId);
        group.checkedMetadata = null;
        return () -> {
            group.dataflowIds.remove(tables);
            group.checkedMetadata = null;
            if (group.dataflowIds.isEmpty()) {
                groups.remove(watermark);
                watermark.removeListener(group);
            }
        };
    }

    private final class Group implements Runnable {
        private final Watermark watermark;
        private final Map<IndexTables, Long> dataflowIds = new LinkedHashMap<>();

        /** The members that have no merged cuts ahead, as of {@link #checkedMetadata}. The others wait for their next step. */
        private List<IndexTables> followers = List.of();

        private @Nullable ClusterMetadata checkedMetadata;

        Group(Watermark watermark) {
            this.watermark = watermark;
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // Metadata is immutable, and comparing its content would take long.
        public void run() {
            ClusterMetadata metadata = cluster.metadata();
            if (metadata != checkedMetadata) {
                checkedMetadata = metadata;
                followers = dataflowIds.entrySet().stream()
                        .filter(member -> !metadata.getMergedCuts(member.getValue())
                                .hasSpanAfter(member.getKey().getAppliedCut()))
                        .map(Map.Entry::getKey)
                        .toList();
            }
            long cut = watermark.getCut();
            for (IndexTables tables : followers) {
                if (cut > tables.getAppliedCut()) {
                    tables.publish(cut);
                }
            }
        }
    }
}
