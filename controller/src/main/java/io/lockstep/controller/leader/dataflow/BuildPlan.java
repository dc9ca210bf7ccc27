package io.lockstep.controller.leader.dataflow;

import com.google.common.collect.Iterables;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowMap;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.DefinitionSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What one build does to one catalog version. It considers only the relations that the build's change affects.
 *
 * @param specs the dataflows that the build must start
 * @param obsoleteDataflowIds the active dataflows that it replaces, or whose indexes it drops
 * @param planSize the total size of the plans of {@code specs}
 */
record BuildPlan(
        long catalogVersion, List<DataflowSpec> specs, List<Long> obsoleteDataflowIds, DefinitionSizes.Size planSize) {
    static BuildPlan create(Catalog current, Catalog next, List<Integer> rebuiltIndexIds, DataflowMap dataflows) {
        List<DataflowSpec> specs = new ArrayList<>();
        List<Long> obsoleteIds = new ArrayList<>();
        for (int relationId : listAffectedRelationIds(current, next, rebuiltIndexIds)) {
            List<Dataflow> obsolete = new ArrayList<>(dataflows.listActive(relationId));
            for (int indexId : DataflowSpec.listRequiredIndexIds(next, relationId)) {
                DataflowSpec spec = DataflowSpec.createForIndex(next, indexId);
                if (rebuiltIndexIds.contains(indexId) || !obsolete.removeIf(spec::isComputedBy)) {
                    specs.add(spec);
                }
            }
            obsolete.forEach(dataflow -> obsoleteIds.add(dataflow.id()));
        }
        DefinitionSizes sizes = new DefinitionSizes(next);
        DefinitionSizes.Size planSize = specs.stream()
                .map(spec -> sizes.measurePlan(spec.plan()))
                .reduce(DefinitionSizes.Size.EMPTY, DefinitionSizes.Size::plus);
        return new BuildPlan(current.version(), specs, obsoleteIds, planSize);
    }

    private static Set<Integer> listAffectedRelationIds(Catalog current, Catalog next, List<Integer> rebuiltIndexIds) {
        Set<Integer> changedIds = next.listChangedIds(current);
        Set<Integer> relationIds = new TreeSet<>();
        for (int id : Iterables.concat(changedIds, rebuiltIndexIds)) {
            relationIds.add(DataflowSpec.getRelationId(current, id));
            relationIds.add(DataflowSpec.getRelationId(next, id));
        }
        next.listDerivedViews(changedIds).forEach(view -> relationIds.add(view.id()));

        return relationIds;
    }
}
