package io.lockstep.projector;

import com.google.common.collect.Lists;
import io.lockstep.projector.compiler.CompiledStage;
import io.lockstep.projector.compiler.DataflowCompiler;
import io.lockstep.projector.stage.StageId;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's replica of one projector partition of one dataflow: all its stages. */
final class ProjectorReplica {
    private static final Logger LOG = LoggerFactory.getLogger(ProjectorReplica.class);

    private final DataflowDefinition definition;
    private final int partition;
    private final ProjectorServices services;
    private final List<StageReplica> stages;
    private final long catchUpCut;

    ProjectorReplica(Dataflow dataflow, int partition, ProjectorServices services) {
        this.definition = dataflow.definition();
        this.partition = partition;
        this.services = services;
        stages = compileStages(definition).stream()
                .filter(compiled -> partition < compiled.partitionCount())
                .map(compiled -> new StageReplica(dataflow.definition(), partition, compiled, services))
                .toList();
        boolean servesReads = dataflow.state() == Dataflow.State.ACTIVE && !definition.isChangeFeed();
        catchUpCut = servesReads ? services.cluster().latestCut().number() : ReplicaProgress.NO_CUT;
    }

    List<StageReplica> stages() {
        return stages;
    }

    /** Thread-safe. */
    boolean isCaughtUp() {
        if (definition.needsRebuild()) {
            Dataflow dataflow = services.cluster().metadata().dataflows().get(definition.id());
            return dataflow == null || dataflow.state() != Dataflow.State.ACTIVE;
        }
        return stages.stream().allMatch(stage -> stage.status().stage().completedCut() >= catchUpCut);
    }

    /** Thread-safe. */
    ReplicaProgress getProgress() {
        long appliedCut = stages.isEmpty() ? ReplicaProgress.NO_CUT : Long.MAX_VALUE;
        long durableCut = appliedCut;
        long scannedRowCount = 0;
        long totalRowCount = 0;
        String failure = stages.isEmpty() ? describeMissingStages() : null;
        for (StageReplica stage : stages) {
            StageReplica.Status status = stage.status();
            appliedCut = Math.min(appliedCut, status.stage().completedCut());
            durableCut = Math.min(durableCut, status.durableCut());
            scannedRowCount += status.tables().getScannedRowCount();
            totalRowCount += status.tables().estimateTotalRowCount();
            failure = failure != null ? failure : status.failure();
        }
        return new ReplicaProgress(
                definition.id(),
                Role.PROJECTOR,
                partition,
                toReportedCut(appliedCut),
                toReportedCut(durableCut),
                scannedRowCount,
                totalRowCount,
                failure,
                /* readCost= */ 0);
    }

    private String describeMissingStages() {
        return definition.needsRebuild() ? "an earlier release built its state" : "the query could not be compiled";
    }

    /** A defect in the compiler must fail one build. Halting would repeat on every projector node after each restart. */
    private static List<CompiledStage> compileStages(DataflowDefinition definition) {
        try {
            return definition.needsRebuild() ? List.of() : DataflowCompiler.compile(definition);
        } catch (RuntimeException e) {
            LOG.error("Cannot compile dataflow {} of {}", definition.id(), definition.relationName(), e);
            return List.of();
        }
    }

    private long toReportedCut(long cut) {
        return cut < definition.startCut().number() ? ReplicaProgress.NO_CUT : cut;
    }

    /** Stops all stages and deletes their stored state. */
    void delete(Runnable onDeleted) {
        if (stages.isEmpty()) {
            services.loop().execute(onDeleted);
        }
        Set<StageId> remaining = new HashSet<>(Lists.transform(stages, StageReplica::id));
        for (StageReplica stage : stages) {
            stage.delete(() -> {
                if (remaining.remove(stage.id()) && remaining.isEmpty()) {
                    onDeleted.run();
                }
            });
        }
    }
}
