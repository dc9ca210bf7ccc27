package io.lockstep.projector;

import com.google.common.collect.Lists;
import io.lockstep.projector.compiler.CompiledStage;
import io.lockstep.projector.compiler.DataflowCompiler;
import io.lockstep.projector.stage.StageId;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.FanOutProgress;
import io.lockstep.protocol.cluster.ReplicaAdmission;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.SqlError;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
    private final ReplicaAdmission.Decision decision;

    /** Why there are no stages. */
    private final @Nullable SqlError startFailure;

    ProjectorReplica(Dataflow dataflow, int partition, ReplicaAdmission.Decision decision, ProjectorServices services) {
        this.definition = dataflow.definition();
        this.partition = partition;
        this.decision = decision;
        this.services = services;
        SqlError failure = decision instanceof ReplicaAdmission.Quarantine(SqlError cause) ? cause : null;
        List<CompiledStage> compiledStages = List.of();
        try {
            compiledStages = failure == null ? DataflowCompiler.compile(definition) : List.of();
        } catch (RuntimeException | StackOverflowError e) {
            LOG.error("Cannot compile dataflow {} of {}", definition.id(), definition.relationName(), e);
            failure = ReplicaFailures.create("the query could not be compiled: " + e);
        }
        startFailure = failure;
        stages = compiledStages.stream()
                .filter(compiled -> partition < compiled.partitionCount())
                .map(compiled -> new StageReplica(dataflow.definition(), partition, compiled, services))
                .toList();
        boolean servesReads = dataflow.state() == Dataflow.State.ACTIVE && !definition.isChangeFeed();
        catchUpCut = servesReads ? services.cluster().latestCut().number() : ReplicaProgress.NO_CUT;
    }

    ReplicaAdmission.Decision decision() {
        return decision;
    }

    List<StageReplica> stages() {
        return stages;
    }

    /** Thread-safe. */
    boolean isCaughtUp() {
        return services.cluster().viewBacklog().failures().containsKey(definition.id())
                || services.cluster().viewBacklog().farBehindIds().contains(definition.id())
                || stages.stream()
                        .map(StageReplica::status)
                        .allMatch(status -> status.getCompletedCut() >= catchUpCut
                                || (status.failure() != null && ReplicaFailures.isLimitExceeded(status.failure())));
    }

    /** Thread-safe. */
    ReplicaProgress getProgress() {
        long appliedCut = stages.isEmpty() ? ReplicaProgress.NO_CUT : Long.MAX_VALUE;
        long durableCut = appliedCut;
        long scannedRowCount = 0;
        long totalRowCount = 0;
        boolean isCopying = false;
        SqlError failure = startFailure;
        FanOutProgress fanOut = FanOutProgress.NONE;
        for (StageReplica stage : stages) {
            // A stage publishes the result of a copy before it stops reporting the copy.
            isCopying |= stage.isCopying();
            StageReplica.Status status = stage.status();
            appliedCut = Math.min(appliedCut, status.getCompletedCut());
            durableCut = Math.min(durableCut, status.durableCut());
            if (status.stage() != null) {
                fanOut = fanOut.combine(status.stage().getFanOutProgress());
            }
            if (status.tables() != null) {
                scannedRowCount += status.tables().getScannedRowCount();
                totalRowCount += status.tables().estimateTotalRowCount();
            }
            failure = failure != null ? failure : status.failure();
        }
        return new ReplicaProgress(
                definition.id(),
                Role.PROJECTOR,
                partition,
                toReportedCut(appliedCut),
                // The copied checkpoints can be of any retained cut.
                isCopying ? definition.startCut().number() : toReportedCut(durableCut),
                scannedRowCount,
                totalRowCount,
                failure,
                /* readCost= */ 0,
                /* hasRowErrors= */ false,
                ReplicaProgress.NO_PIN,
                fanOut);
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
