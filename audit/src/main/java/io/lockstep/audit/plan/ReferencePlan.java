package io.lockstep.audit.plan;

import com.google.common.collect.Lists;
import io.lockstep.protocol.audit.Fragment;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.sql.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stages that compute the expected digests of several dataflows together.
 *
 * @param stages each follows the stages of its inputs
 * @param rootIds the fragment that digests each dataflow
 */
public record ReferencePlan(List<Stage> stages, List<Integer> rootIds) {
    /** Bounds the buffers of one job. */
    private static final int MAX_FRAGMENTS_PER_SCAN = 16;

    /** The expected rows of a dataflow, in {@code bucketCount} digests for each view partition. */
    public record Query(DataflowDefinition definition, int bucketCount, List<Integer> sampledBuckets) {}

    /**
     * Fragments that run in the same jobs: those of one table scan, or one that reads exchanges.
     *
     * @param sharedScan what the fragments read as their only input, or null if there is one fragment
     * @param inputIds the fragment that each input reads; empty for a table scan
     */
    public record Stage(
            @Nullable Plan sharedScan,
            List<Integer> fragmentIds,
            List<Fragment> fragments,
            List<Integer> inputIds,
            Parallelism parallelism) {}

    public static ReferencePlan create(List<Query> queries) {
        FragmentPlanner planner = new FragmentPlanner();
        List<Integer> rootIds = new ArrayList<>();
        queries.forEach(query -> rootIds.add(addQuery(planner, query)));
        List<FragmentPlanner.PlannedFragment> planned = planner.listFragments();

        Map<Integer, List<Integer>> idsByStorageId = new LinkedHashMap<>();
        List<Stage> exchangeStages = new ArrayList<>();
        for (int id = 0; id < planned.size(); id++) {
            FragmentPlanner.PlannedFragment next = planned.get(id);
            Plan.TableScan scan = FragmentPlanner.findTableScan(next.fragment().plan());
            if (scan == null) {
                exchangeStages.add(
                        new Stage(null, List.of(id), List.of(next.fragment()), next.inputIds(), next.parallelism()));
            } else {
                idsByStorageId
                        .computeIfAbsent(scan.table().storageId(), _ -> new ArrayList<>())
                        .add(id);
            }
        }
        Stream<Stage> scanStages = idsByStorageId.values().stream()
                .flatMap(ids -> Lists.partition(ids, MAX_FRAGMENTS_PER_SCAN).stream())
                .map(ids -> createScanStage(
                        ids, ids.stream().map(id -> planned.get(id).fragment()).toList()));
        return new ReferencePlan(
                Stream.concat(scanStages, exchangeStages.stream()).toList(), rootIds);
    }

    /** Only a query that samples rows needs their values. Any other needs the hash, after the value that selects the partition. */
    private static int addQuery(FragmentPlanner planner, Query query) {
        DataflowDefinition definition = query.definition();
        int partitionCount = definition.viewPartitions();
        int keyColumn = definition.keys().getFirst().column();
        if (!query.sampledBuckets().isEmpty()) {
            return planner.addQuery(
                    definition.plan(),
                    new Fragment.Digest(keyColumn, partitionCount, query.bucketCount(), query.sampledBuckets()));
        }
        BitSet keptColumns = new BitSet();
        keptColumns.set(keyColumn, partitionCount > 1);
        return planner.addQuery(
                HashPushdown.hashRows(definition.plan(), keptColumns),
                new Fragment.Digest(0, partitionCount, query.bucketCount(), List.of()));
    }

    private static Stage createScanStage(List<Integer> ids, List<Fragment> fragments) {
        if (fragments.size() == 1) {
            return new Stage(null, ids, fragments, List.of(), Parallelism.PARTITIONS);
        }
        SharedScanPlanner planner = new SharedScanPlanner(fragments);
        return new Stage(planner.createScan(), ids, planner.rewriteFragments(), List.of(), Parallelism.PARTITIONS);
    }
}
