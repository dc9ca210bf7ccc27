package io.lockstep.controller.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.controller.agent.ClusterMember;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.sql.catalog.Catalog;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link StoredSchema} of a shard node current. The response to DDL waits for it, and so do the rows written under it. */
public final class SchemaRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(SchemaRecorder.class);
    private static final long TICK_NANOS = MILLISECONDS.toNanos(100);

    /** A stalled or full disk delays DDL by at most this. */
    private static final long WRITE_TIMEOUT_NANOS = SECONDS.toNanos(2);

    private final EventLoop loop;
    private final SchemaStore store;
    private @Nullable ClusterMember member;
    private @Nullable CatalogExchange exchange;
    private @Nullable StoredSchema stored;

    /** The first cut seen with the latest catalog version. Under load, replicas may never be at the latest cut. */
    private @Nullable Cut catalogCut;

    private Map<Integer, Long> callCountsBySequenceId;
    private long storedCutNumber;
    private long writeStartNanos;
    private boolean isWriting;
    private boolean hasFailed;

    public SchemaRecorder(EventLoop loop, Disk disk) throws IOException {
        this.loop = loop;
        this.store = new SchemaStore(disk);
        this.stored = store.load();
        this.callCountsBySequenceId = stored == null ? Map.of() : stored.callCountsBySequenceId();
    }

    @Nullable
    public StoredSchema findSchema() {
        return stored;
    }

    public void start(ClusterMember joinedMember, CatalogExchange catalogExchange) {
        member = joinedMember;
        exchange = catalogExchange;
        joinedMember.setUnstoredCutCounter(() -> countUnstoredCuts(joinedMember));
        joinedMember.clusterView().addMetadataListener(loop, this::saveSchema);
        tick();
    }

    public void recordCheckpoint(SequenceCheckpoint checkpoint) {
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

    public void saveSchema() {
        if (member == null || exchange == null) {
            return;
        }
        // The feed publishes a catalog before the first cut that has it.
        Cut cut = member.clusterView().latestCut();
        Catalog catalog = exchange.getNewestCatalog();
        member.clusterView()
                .storedCatalogVersion()
                .publishVersion(stored == null ? 0 : stored.catalog().version());
        if (isWriting) {
            return;
        }
        if (catalogCut == null || catalogCut.catalogVersion() < cut.catalogVersion()) {
            catalogCut = cut;
        }
        Map<Integer, Long> callCounts = callCountsBySequenceId;
        boolean mayHaveRows = member.isCaughtUp() && catalogCut.catalogVersion() == catalog.version();
        if (isUnchanged(catalog, callCounts, mayHaveRows)) {
            return;
        }
        isWriting = true;
        writeStartNanos = loop.nowNanos();
        if (mayHaveRows) {
            // A node stays caught up while one of its replicas has no link to its leader.
            member.checkApplied(catalogCut, hasRows -> writeSchema(catalog, callCounts, hasRows, cut.number()));
        } else {
            writeSchema(catalog, callCounts, /* isCaughtUp= */ false, cut.number());
        }
    }

    private boolean isUnchanged(Catalog catalog, Map<Integer, Long> callCounts, boolean isCaughtUp) {
        return stored != null
                && stored.catalog().version() == catalog.version()
                && stored.callCountsBySequenceId().equals(callCounts)
                && (stored.checkedTablesById().isEmpty()
                        || stored.advanceTo(stored.catalog(), callCounts, isCaughtUp)
                                .equals(stored));
    }

    private void writeSchema(Catalog catalog, Map<Integer, Long> callCounts, boolean isCaughtUp, long cutNumber) {
        if (isUnchanged(catalog, callCounts, isCaughtUp)) {
            isWriting = false;
            // A change that arrived during the check must not wait for the next tick.
            if (!isStored(requireNonNull(exchange).getNewestCatalog())) {
                saveSchema();
            }
            return;
        }
        StoredSchema previous = stored;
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
