package io.lockstep.gateway.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.lockstep.gateway.lane.Lane;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;

/** One cut with its schema, kept readable on the view replicas and shards until it is closed. */
public final class Snapshot {
    /** Shards keep a cut for seconds anyway, so a short statement sends them no pin. */
    private static final long SHARD_PIN_DELAY_NANOS = MILLISECONDS.toNanos(200);
    /** Bounds the history that an abandoned transaction or cursor retains. Later reads may fail with 72000. */
    private static final long MAX_PIN_NANOS = MINUTES.toNanos(60);

    private final Cut cut;
    private final Catalog catalog;
    private final List<Cancellable> resources = new ArrayList<>();

    private Snapshot(Lane lane, Cut cut, Catalog catalog) {
        this.cut = cut;
        this.catalog = catalog;
        resources.add(lane.views().pinCut(cut.number()));
        resources.add(lane.loop().schedule(SHARD_PIN_DELAY_NANOS, () -> {
            resources.add(lane.scanner().pin(cut));
            resources.add(lane.loop().schedule(MAX_PIN_NANOS, this::close));
        }));
    }

    /** Pins a cut that covers the session's token: the latest if it asks all shards, and otherwise perhaps a stable one. */
    static LoopFuture<Snapshot> acquire(Session session, CutCoverage required) {
        return session.token()
                .awaitReadCut(required)
                .thenCompose(_ -> session.token().awaitNode())
                .thenCompose(
                        _ -> required == CutCoverage.ALL_SHARDS ? pinLatestCut(session) : pinPreferredCut(session));
    }

    public Cut cut() {
        return cut;
    }

    public Catalog catalog() {
        return catalog;
    }

    void close() {
        resources.forEach(Cancellable::cancel);
    }

    /** The views have not applied the latest cut yet, so a session that pins it waits for the writes of all others. */
    private static LoopFuture<Snapshot> pinPreferredCut(Session session) {
        Lane lane = session.lane();
        Cut cut = lane.cluster()
                .findCut(
                        Math.max(lane.views().getPreferredCut(), session.token().minimumCut()));
        ClusterMetadata metadata = lane.cluster().metadata();
        return cut != null
                        && session.token().isCoveredBy(cut)
                        && cut.catalogVersion() >= metadata.catalog().version()
                        && cut.number() >= metadata.dataflows().getLastActivationCut()
                ? LoopFuture.completedFuture(new Snapshot(lane, cut, metadata.catalog()))
                : pinLatestCut(session);
    }

    private static LoopFuture<Snapshot> pinLatestCut(Session session) {
        Cut cut = session.lane().cluster().latestCut();
        Catalog catalog = session.lane().cluster().metadata().catalog();
        if (cut.catalogVersion() >= catalog.version()) {
            return LoopFuture.completedFuture(new Snapshot(session.lane(), cut, catalog));
        }
        return session.awaitCut(
                        next -> next.catalogVersion() >= catalog.version(),
                        _ -> "no cut has schema version " + catalog.version() + " yet")
                .thenCompose(_ -> pinLatestCut(session));
    }
}
