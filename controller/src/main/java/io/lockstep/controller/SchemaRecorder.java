package io.lockstep.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.feed.ClusterMember;
import io.lockstep.controller.state.SchemaStore;
import io.lockstep.controller.state.SequenceCheckpoint;
import io.lockstep.controller.state.StoredSchema;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.FeatureVersion;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link StoredSchema} of a shard node current. The response to DDL waits for it, and so do the rows written under it. */
final class SchemaRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(SchemaRecorder.class);
    private static final long TICK_NANOS = MILLISECONDS.toNanos(100);

    /** A stalled or full disk delays DDL by at most this. */
    private static final long WRITE_TIMEOUT_NANOS = SECONDS.toNanos(2);

    private final EventLoop loop;
    private final SchemaStore store;
    private @Nullable ClusterMember member;
    private @Nullable CatalogExchange exchange;
    private @Nullable StoredSchema stored;
    private Map<Integer, Long> callCountsBySequenceId;
    private long storedCutNumber;
    private long writeStartNanos;
    private boolean isWriting;
    private boolean hasFailed;

    SchemaRecorder(EventLoop loop, Disk disk) throws IOException {
        this.loop = loop;
        this.store = new SchemaStore(disk);
        this.stored = store.load();
        this.callCountsBySequenceId = stored == null ? Map.of() : stored.callCountsBySequenceId();
    }

    @Nullable
    StoredSchema findSchema() {
        return stored;
    }

    void start(ClusterMember joinedMember, CatalogExchange catalogExchange) {
        member = joinedMember;
        exchange = catalogExchange;
        joinedMember.setUnstoredCutCounter(() -> countUnstoredCuts(joinedMember));
        joinedMember.clusterView().addMetadataListener(loop, this::saveSchema);
        tick();
    }

    void recordCheckpoint(SequenceCheckpoint checkpoint) {
        callCountsBySequenceId = checkpoint.callCountsBySequenceId();
        saveSchema();
    }

    private long countUnstoredCuts(ClusterMember node) {
        boolean hasTimedOut = isWriting && loop.nowNanos() - writeStartNanos > WRITE_TIMEOUT_NANOS;
        return hasFailed
                        || hasTimedOut
                        || isStored(node.clusterView().metadata().catalog())
                ? 0
                : node.clusterView().latestCut().number() - storedCutNumber;
    }

    private boolean isStored(Catalog catalog) {
        return stored != null && stored.catalog().version() >= catalog.version();
    }

    private void tick() {
        requireNonNull(exchange).onTick();
        saveSchema();
        loop.schedule(TICK_NANOS, this::tick);
    }

    private void publishStoredVersion(ClusterView view, Catalog newest) {
        long storedVersion = stored == null ? 0 : stored.catalog().version();
        boolean isRequired = newest.featureVersion() >= FeatureVersion.CATALOG_BEFORE_ROWS;
        view.storedCatalogVersion().publishVersion(isRequired ? storedVersion : Long.MAX_VALUE);
    }

    void saveSchema() {
        if (member == null || exchange == null) {
            return;
        }
        // The feed publishes a catalog before the first cut that has it.
        long cutNumber = member.clusterView().latestCut().number();
        Catalog catalog = exchange.getNewestCatalog();
        publishStoredVersion(member.clusterView(), catalog);
        if (isWriting) {
            return;
        }
        Map<Integer, Long> callCounts = callCountsBySequenceId;
        boolean isCaughtUp = member.isCaughtUp()
                && catalog.version()
                        == member.clusterView().metadata().catalog().version();
        StoredSchema previous = stored;
        if (previous != null
                && previous.catalog().version() == catalog.version()
                && previous.callCountsBySequenceId().equals(callCounts)
                && (previous.checkedTablesById().isEmpty()
                        || previous.advanceTo(previous.catalog(), callCounts, isCaughtUp)
                                .equals(previous))) {
            return;
        }
        isWriting = true;
        writeStartNanos = loop.nowNanos();
        loop.runBlocking(
                () -> {
                    StoredSchema next = previous == null
                            ? new StoredSchema(catalog, Map.of(), callCounts)
                            : previous.advanceTo(catalog, callCounts, isCaughtUp);
                    store.save(next);
                    return next;
                },
                saved -> {
                    stored = saved;
                    storedCutNumber = cutNumber;
                    isWriting = false;
                    hasFailed = false;
                    saveSchema();
                },
                failure -> {
                    if (!hasFailed) {
                        LOG.warn(
                                "Cannot store catalog version {}; retrying: {}", catalog.version(), failure.toString());
                    }
                    isWriting = false;
                    hasFailed = true;
                });
    }
}
