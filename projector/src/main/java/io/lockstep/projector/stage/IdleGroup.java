package io.lockstep.projector.stage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stages that have had no input for a while, and that wait for the same sources. The group completes each cut for all of
 * them at once. A stage leaves before a cut that has input for it.
 */
final class IdleGroup implements SharedWatermark.Member {
    private static final Logger LOG = LoggerFactory.getLogger(IdleGroup.class);
    private static final int MAX_CUTS_PER_ROUND = 64;

    record Key(int depth, Set<ProgressSource> sources) {}

    private final StageScheduler scheduler;
    private final ClusterView cluster;
    private final Key key;
    private final List<ProgressSource.Reader> readers;
    private final SharedWatermark watermark;
    private final Map<Stage, LongSet> storageIdsByStage = new LinkedHashMap<>();
    private final SetMultimap<Long, Stage> stagesByStorageId = LinkedHashMultimap.create();

    private volatile long completedCut;

    /** According to this metadata, no stage of the group has a span of merged cuts ahead. */
    private @Nullable ClusterMetadata checkedMetadata;

    IdleGroup(StageScheduler scheduler, ClusterView cluster, Key key, SharedWatermark watermark, long completedCut) {
        this.scheduler = scheduler;
        this.cluster = cluster;
        this.key = key;
        this.completedCut = completedCut;
        this.watermark = watermark;
        readers = key.sources().stream()
                .map(source -> source.openReader(completedCut + 1, () -> scheduler.wake(this)))
                .toList();
    }

    Key key() {
        return key;
    }

    /** Thread-safe. */
    @Override
    public long completedCut() {
        return completedCut;
    }

    List<Stage> listStages() {
        return List.copyOf(storageIdsByStage.keySet());
    }

    void addStage(Stage stage, LongSet storageIds) {
        storageIdsByStage.put(stage, storageIds);
        storageIds.forEach(storageId -> stagesByStorageId.put(storageId, stage));
    }

    /** Returns whether that was the last stage, in which case the group is closed. */
    boolean removeStage(Stage stage) {
        requireNonNull(storageIdsByStage.remove(stage))
                .forEach(storageId -> stagesByStorageId.remove(storageId, stage));
        if (storageIdsByStage.isEmpty()) {
            readers.forEach(ProgressSource.Reader::close);
        }
        return storageIdsByStage.isEmpty();
    }

    /** Completes the cuts that have arrived, and wakes the stages that must run them. */
    void advance() {
        // The metadata describes only the cuts up to one that was read before it.
        long latestCut = cluster.latestCut().number();
        wakeMergingStages(cluster.metadata());
        try {
            for (int cutCount = 1; !storageIdsByStage.isEmpty() && completedCut < latestCut; cutCount++) {
                int stageCount = storageIdsByStage.size();
                if (!tryCompleteCut(completedCut + 1)) {
                    return;
                }
                // A woken stage runs first, so that the cuts that it needs are still in the reader's window.
                if (storageIdsByStage.size() < stageCount || cutCount == MAX_CUTS_PER_ROUND) {
                    scheduler.getLoop().execute(() -> scheduler.wake(this));
                    return;
                }
            }
        } catch (RuntimeException e) {
            LOG.debug("Waking {} idle stages, which handle the failure of their input", storageIdsByStage.size(), e);
            listStages().forEach(scheduler::wake);
        }
    }

    private boolean tryCompleteCut(long cut) {
        for (int i = 0; i < readers.size(); i++) {
            LongSet changedTables = readers.get(i).findChangedTables(cut);
            if (changedTables == null) {
                return false;
            }
            for (LongIterator tables = changedTables.iterator(); tables.hasNext(); ) {
                long storageId = tables.nextLong();
                if (stagesByStorageId.containsKey(storageId)) {
                    List.copyOf(stagesByStorageId.get(storageId)).forEach(scheduler::wake);
                }
            }
            if (storageIdsByStage.isEmpty()) {
                return false;
            }
        }
        watermark.onMemberAdvanced(cut - 1, cut);
        completedCut = cut;
        return true;
    }

    @SuppressWarnings("ReferenceEquality") // Metadata is immutable, and comparing its content would take long.
    private void wakeMergingStages(ClusterMetadata metadata) {
        if (metadata != checkedMetadata) {
            checkedMetadata = metadata;
            storageIdsByStage.keySet().stream()
                    .filter(stage -> stage.hasMergedCutsAhead(metadata))
                    .toList()
                    .forEach(scheduler::wake);
        }
    }
}
