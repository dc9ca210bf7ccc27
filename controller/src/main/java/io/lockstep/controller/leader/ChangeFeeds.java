package io.lockstep.controller.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.leader.dataflow.BuildCoordinator;
import io.lockstep.controller.leader.dataflow.DataflowPlacer;
import io.lockstep.controller.leader.dataflow.DataflowSpec;
import io.lockstep.controller.leader.state.UncommittedState;
import io.lockstep.controller.state.ControllerRecord.ChangeFeed;
import io.lockstep.controller.state.ControllerRecord.Session;
import io.lockstep.controller.state.CutChain;
import io.lockstep.protocol.cluster.ControllerCommand;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.plan.FeedPlan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The dataflows of change feeds. One outlives its subscribers by {@code feed_retention_seconds}, and its projectors keep the changes, so a
 * subscriber resumes without a scan and across unrelated DDL. See journal/design/feed-retention.md.
 */
final class ChangeFeeds {
    private static final int MAX_COUNT = 64;

    private final UncommittedState uncommitted;
    private final CutChain committedCuts;
    private final BuildCoordinator builds;
    private final DataflowPlacer placer;
    private final SessionResources sessions;

    /** When each feed lost its last subscriber, oldest first. A new leader starts these times again. */
    private final Map<Long, Long> idleStartNanos = new LinkedHashMap<>();

    private long checkedCatalogVersion = -1;

    ChangeFeeds(
            UncommittedState uncommitted,
            CutChain committedCuts,
            BuildCoordinator builds,
            DataflowPlacer placer,
            SessionResources sessions) {
        this.uncommitted = uncommitted;
        this.committedCuts = committedCuts;
        this.builds = builds;
        this.placer = placer;
        this.sessions = sessions;
    }

    /** Returns a dataflow that has the changes after {@code afterCut} or, if that is negative, starts with a snapshot. */
    long openFeed(Session subscriber, List<Integer> relationIds, long afterCut) {
        superviseFeeds();
        SessionResources.checkLimit(
                listFeeds().stream().mapToInt(feed -> feed.subscribers().size()).sum(), MAX_COUNT, "change feeds");
        ChangeFeed running = afterCut > uncommitted.latestCut().number() ? null : findOldestFeed(relationIds, afterCut);
        if (running != null) {
            idleStartNanos.remove(running.key());
            uncommitted.put(new ChangeFeed(
                    running.key(),
                    relationIds,
                    Stream.concat(running.subscribers().stream(), Stream.of(subscriber))
                            .toList(),
                    true));
            return running.key();
        }
        Cut startCut = afterCut < 0 ? uncommitted.latestCut() : findResumableCut(afterCut);
        // If the provisional changes commit and affect a relation, the feed ends.
        FeedPlan plan = FeedPlan.find(getCommittedCatalog(), relationIds);
        if (plan == null) {
            throw new SqlException(SqlState.UNDEFINED_TABLE, "a subscribed relation was dropped concurrently");
        }
        builds.checkChangeFeed(plan.plan());
        removeIdleFeedsWhile(() -> listFeeds().size() >= MAX_COUNT);
        long dataflowId = placer.startDataflow(DataflowSpec.createChangeFeed(relationIds.getFirst(), plan), startCut);
        uncommitted.put(new ChangeFeed(dataflowId, relationIds, List.of(subscriber), afterCut >= 0));
        return dataflowId;
    }

    /** Ends the subscription of {@code subscriber} to {@code dataflowId}, or to all feeds. */
    void closeFeed(Session subscriber, long dataflowId, boolean hasCompletedCut) {
        for (ChangeFeed feed : listFeeds()) {
            if ((dataflowId == feed.key() || dataflowId == ControllerCommand.CloseChangeFeed.ALL_FEEDS)
                    && feed.subscribers().contains(subscriber)) {
                removeSubscriber(feed, subscriber, hasCompletedCut);
            }
        }
    }

    void superviseFeeds() {
        boolean hasNewCatalog = uncommitted.metadata().catalog().version() != checkedCatalogVersion;
        checkedCatalogVersion = uncommitted.metadata().catalog().version();
        long nowNanos = uncommitted.loop().nowNanos();
        long retentionNanos =
                SECONDS.toNanos(uncommitted.metadata().current().settings().feedRetentionSeconds());
        for (ChangeFeed feed : listFeeds()) {
            Dataflow dataflow = uncommitted.metadata().dataflows().get(feed.key());
            if (dataflow == null
                    || (hasNewCatalog && !isCurrent(feed, dataflow.definition()))
                    || (feed.subscribers().isEmpty()
                            && nowNanos - idleStartNanos.computeIfAbsent(feed.key(), _ -> nowNanos) > retentionNanos)) {
                removeFeed(feed.key());
            } else {
                feed.subscribers().stream()
                        .filter(sessions::isOrphaned)
                        .findFirst()
                        .ifPresent(orphan -> removeSubscriber(feed, orphan, true));
            }
        }
    }

    private void removeSubscriber(ChangeFeed feed, Session subscriber, boolean hasCompletedCut) {
        List<Session> remaining = new ArrayList<>(feed.subscribers());
        remaining.remove(subscriber);
        boolean isResumable = feed.isResumable() || hasCompletedCut;
        uncommitted.put(new ChangeFeed(feed.key(), feed.relationIds(), List.copyOf(remaining), isResumable));
        if (!remaining.isEmpty()) {
            return;
        }
        // The oldest feed of the same relations has every change that a later one has.
        ChangeFeed kept = isResumable ? findOldestFeed(feed.relationIds(), Long.MAX_VALUE) : null;
        if (kept == null || !kept.key().equals(feed.key())) {
            removeFeed(feed.key());
        }
        if (kept != null) {
            uncommitted.put(new ChangeFeed(kept.key(), kept.relationIds(), kept.subscribers(), true));
            idleStartNanos.remove(kept.key());
            if (kept.subscribers().isEmpty()) {
                idleStartNanos.put(kept.key(), uncommitted.loop().nowNanos());
            }
        }
        removeIdleFeedsWhile(builds::exceedsFeedAllowance);
    }

    private void removeIdleFeedsWhile(BooleanSupplier condition) {
        while (!idleStartNanos.isEmpty() && condition.getAsBoolean()) {
            removeFeed(idleStartNanos.keySet().iterator().next());
        }
    }

    private void removeFeed(long dataflowId) {
        idleStartNanos.remove(dataflowId);
        uncommitted.remove(requireNonNull(uncommitted.recordStore().find(ChangeFeed.class, dataflowId)));
        uncommitted.metadata().removeDataflow(dataflowId);
    }

    private @Nullable ChangeFeed findOldestFeed(List<Integer> relationIds, long maxStartCut) {
        return listFeeds().stream()
                .filter(feed -> feed.relationIds().equals(relationIds)
                        && getStartCut(feed) < Long.MAX_VALUE
                        && getStartCut(feed) <= maxStartCut)
                .min(Comparator.comparingLong(this::getStartCut))
                .orElse(null);
    }

    /** Returns the maximum for a feed whose dataflow has failed. */
    private long getStartCut(ChangeFeed feed) {
        Dataflow dataflow = uncommitted.metadata().dataflows().get(feed.key());
        return dataflow == null
                ? Long.MAX_VALUE
                : dataflow.definition().startCut().number();
    }

    /** A new dataflow scans the tables at that cut. It cannot tell whether later DDL has changed what its relations mean. */
    private Cut findResumableCut(long number) {
        Cut cut =
                number < uncommitted.metadata().current().retainedCut().number() ? null : committedCuts.findCut(number);
        if (cut == null
                || cut.catalogVersion() != uncommitted.metadata().catalog().version()) {
            throw new SqlException(
                            SqlState.SNAPSHOT_TOO_OLD,
                            "no feed of these relations has retained the changes after cut %d, and %s"
                                    .formatted(
                                            number,
                                            cut == null
                                                    ? "the tables' history lacks that cut"
                                                    : "the schema has changed since"))
                    .withHint("Subscribe without AFTER to get a new snapshot.");
        }
        return cut;
    }

    private boolean isCurrent(ChangeFeed feed, DataflowDefinition definition) {
        FeedPlan plan = feed.relationIds().isEmpty() ? null : FeedPlan.find(getCommittedCatalog(), feed.relationIds());
        return plan != null && plan.matches(definition.relationName(), definition.plan());
    }

    private Catalog getCommittedCatalog() {
        Catalog catalog = uncommitted.metadata().catalog();
        return catalog.revertProvisional(catalog.tableLocks());
    }

    private List<ChangeFeed> listFeeds() {
        return uncommitted.recordStore().list(ChangeFeed.class);
    }
}
