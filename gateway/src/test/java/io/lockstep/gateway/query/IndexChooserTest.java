package io.lockstep.gateway.query;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterSettings;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.GroupPlacement;
import io.lockstep.protocol.cluster.MutableClusterView;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.plan.ScanQuery;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IndexChooserTest {
    private static final int VIEW_ID = 1;
    private static final Cut CUT = new Cut(0, 0, 0, new long[1], new long[1]);
    private static final Plan VIEW_SCAN = new Plan.ViewScan(
            VIEW_ID,
            "v",
            List.of(0, 1),
            List.of(ResultColumn.of("a", SqlType.BIGINT), ResultColumn.of("b", SqlType.BIGINT)));

    @Test
    void keepsTheIndexOfAScanWhenABetterOneBecomesActive() {
        Plan plan = new Plan.Sort(VIEW_SCAN, List.of(SortKey.ascending(1)));
        var cache = new ScanCache(plan);
        ScanQuery query = requireNonNull(cache.matchScan(plan));
        var cluster = new MutableClusterView(createMetadata(1, Map.of(1L, createIndex(1, 0))), CUT);
        var chooser = new IndexChooser(cluster, cluster.metadata().catalog(), cache, IndexAccess.CURRENT_CUT);
        IndexAccess unordered = requireNonNull(chooser.chooseIndex(query));
        assertThat(unordered.computesOutputs()).isFalse();

        cluster.publishMetadata(createMetadata(2, Map.of(1L, createIndex(1, 0), 2L, createIndex(2, 1))));

        assertThat(chooser.chooseIndex(query)).isSameAs(unordered);
        var nextChooser = new IndexChooser(cluster, cluster.metadata().catalog(), cache, IndexAccess.CURRENT_CUT);
        assertThat(requireNonNull(nextChooser.chooseIndex(query)).computesOutputs())
                .isTrue();
    }

    private static Dataflow createIndex(int id, int keyColumn) {
        var definition = new DataflowDefinition(
                id, VIEW_ID, "v", id, VIEW_SCAN, List.of(SortKey.ascending(keyColumn)), false, CUT, 1, 1);
        return new Dataflow(definition, List.of(List.of(0)), List.of(List.of(0)), 0, Dataflow.NEVER);
    }

    private static ClusterMetadata createMetadata(long version, Map<Long, Dataflow> dataflows) {
        var controller =
                new GroupPlacement(GroupPlacement.CONTROLLER_GROUP_ID, List.of(), List.of(), List.of(), 0, -1, 0);
        return new ClusterMetadata(
                1, version, ClusterSettings.DEFAULT, Catalog.EMPTY, Map.of(), controller, List.of(), dataflows, CUT);
    }
}
