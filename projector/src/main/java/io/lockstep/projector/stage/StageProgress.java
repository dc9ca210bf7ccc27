package io.lockstep.projector.stage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.projector.output.StreamPublisher;
import io.lockstep.protocol.cluster.ClusterView;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes a cut cheap for the stages of one event loop. Those that keep up announce their progress with a
 * {@link SharedWatermark}, and those that also have no input advance with an {@link IdleGroup}.
 */
final class StageProgress {
    /** Joining and leaving a group costs about as much as this many empty steps. */
    private static final int MIN_IDLE_CUT_COUNT = 8;

    /** Keeps a stage that often lags from delaying the others each time. */
    private static final int MIN_TIMELY_STEP_COUNT = 16;

    private final StageScheduler scheduler;
    private final ClusterView cluster;
    private final StreamPublisher publisher;
    private final List<SharedWatermark> watermarksByDepth = new ArrayList<>();
    private final Map<IdleGroup.Key, IdleGroup> idleGroups = new LinkedHashMap<>();
    private final Set<Stage> activeStages = new LinkedHashSet<>();

    /** For each stage with a watermark of its own, how often in a row it has completed a step without lagging. */
    private final Multiset<Stage> timelyStepCounts = HashMultiset.create();

    StageProgress(StageScheduler scheduler, ClusterView cluster, StreamPublisher publisher) {
        this.scheduler = scheduler;
        this.cluster = cluster;
        this.publisher = publisher;
    }

    /** Returns the stages that are in no idle group. */
    Collection<Stage> activeStages() {
        return activeStages;
    }

    Collection<IdleGroup> idleGroups() {
        return idleGroups.values();
    }

    void addStage(Stage stage) {
        activeStages.add(stage);
        while (watermarksByDepth.size() <= stage.depth()) {
            watermarksByDepth.add(
                    new SharedWatermark(scheduler.getLoop(), publisher.createWatermark(0), this::evictMember));
        }
    }

    void removeStage(Stage stage) {
        activateStage(stage);
        stage.setSharedWatermark(null);
        activeStages.remove(stage);
        timelyStepCounts.setCount(stage, 0);
    }

    /** Follows a slice in which {@code stage} has completed all the cuts that it could. */
    void onCaughtUp(Stage stage) {
        SharedWatermark shared = watermarksByDepth.get(stage.depth());
        if (stage.sharesWatermark()) {
            if (stage.countIdleCuts() >= MIN_IDLE_CUT_COUNT) {
                tryDeactivate(stage, shared);
            }
        } else if (stage.completedCut() < shared.watermark().getCut()) {
            timelyStepCounts.setCount(stage, 0);
        } else if (timelyStepCounts.add(stage, 1) >= MIN_TIMELY_STEP_COUNT) {
            stage.setSharedWatermark(shared);
        }
    }

    /** Gives the streams of a stage, or of all stages of a group, watermarks of their own. */
    void evictMember(SharedWatermark.Member member) {
        for (Stage stage : member instanceof IdleGroup group ? group.listStages() : List.of((Stage) member)) {
            scheduler.wake(stage);
            stage.setSharedWatermark(null);
            timelyStepCounts.setCount(stage, 0);
        }
    }

    void activateStage(Stage stage) {
        IdleGroup group = stage.idleGroup();
        if (group == null) {
            return;
        }
        SharedWatermark shared = watermarksByDepth.get(stage.depth());
        // The stage attaches to the shards' reader before the group may close it.
        stage.leaveIdleGroup();
        shared.addMember(stage);
        activeStages.add(stage);
        if (group.removeStage(stage)) {
            idleGroups.remove(group.key());
            shared.removeMember(group);
        }
    }

    void advanceWatermarks() {
        watermarksByDepth.forEach(SharedWatermark::advance);
    }

    private void tryDeactivate(Stage stage, SharedWatermark shared) {
        var key = new IdleGroup.Key(stage.depth(), new LinkedHashSet<>());
        LongSet storageIds = new LongArraySet();
        if (stage.hasMergedCutsAhead(cluster.metadata()) || !stage.collectSources(key.sources(), storageIds)) {
            return;
        }
        IdleGroup group = idleGroups.get(key);
        if (group == null) {
            group = new IdleGroup(scheduler, cluster, key, shared, stage.completedCut());
            idleGroups.put(key, group);
            shared.addMember(group);
        }
        if (group.completedCut() == stage.completedCut()) {
            shared.removeMember(stage);
            activeStages.remove(stage);
            group.addStage(stage, storageIds);
            stage.joinIdleGroup(group);
        }
    }
}
