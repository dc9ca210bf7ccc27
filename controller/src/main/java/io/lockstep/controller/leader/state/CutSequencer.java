package io.lockstep.controller.leader.state;

import com.google.common.primitives.Longs;
import io.lockstep.controller.feed.FeedMessage;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.CutCodec;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.PacingPolicy;
import java.util.List;

/** Accumulates the committed positions that shards report, and turns them into the next cut. */
final class CutSequencer {
    private final EventLoop loop;
    private final long[] terms;
    private final long[] indexes;
    private final long[] catalogVersions;
    private final CommittedPrepares prepares;
    private Cut latestCut;
    private long nextCutNanos;
    private long latestCutNanos;
    private long bulkIntervalNanos;
    private boolean uncoveredCommits;
    private boolean uncoveredSmallEntries;

    CutSequencer(EventLoop loop, Cut latestCut) {
        this.loop = loop;
        this.latestCut = latestCut;
        this.terms = latestCut.terms().clone();
        this.indexes = latestCut.indexes().clone();
        this.catalogVersions = new long[latestCut.shardCount()];
        this.prepares = new CommittedPrepares(latestCut);
        this.nextCutNanos = loop.nowNanos();
        this.latestCutNanos = nextCutNanos;
    }

    Cut latestCut() {
        return latestCut;
    }

    /** Keeps the maximum, because reports are reordered and a deposed leader's report is still a committed position. */
    void recordCommit(FeedMessage.Commit commit) {
        int shardId = commit.shardId();
        catalogVersions[shardId] = Math.max(catalogVersions[shardId], commit.catalogVersion());
        if (commit.index() > indexes[shardId]) {
            prepares.advanceShard(shardId, indexes[shardId], commit.prepares());
            uncoveredSmallEntries |= commit.index() - commit.bulkEntryCount() > indexes[shardId];
            terms[shardId] = commit.term();
            indexes[shardId] = commit.index();
            uncoveredCommits = true;
        }
    }

    boolean hasUncoveredCommits() {
        return uncoveredCommits;
    }

    boolean haveAllShardsReached(long catalogVersion) {
        return Longs.min(catalogVersions) >= catalogVersion;
    }

    long computeDelayNanos() {
        return nextCutNanos - loop.nowNanos();
    }

    void setViewLag(long lagNanos) {
        bulkIntervalNanos = PacingPolicy.computeBulkCutIntervalNanos(lagNanos);
    }

    /** Returns how much longer the uncovered commits may wait for more bulk writes. A single small entry ends that wait. */
    long computeBulkDelayNanos() {
        return uncoveredSmallEntries ? 0 : latestCutNanos + bulkIntervalNanos - loop.nowNanos();
    }

    /** Returns the next cut in {@link CutCodec} format. */
    byte[] makeCut(ClusterMetadata metadata) {
        Cut previous = latestCut;
        latestCut = new Cut(
                previous.number() + 1,
                metadata.catalog().version(),
                loop.wallClockMicros(),
                terms.clone(),
                indexes.clone(),
                prepares.toArrays());
        uncoveredCommits = false;
        uncoveredSmallEntries = false;
        latestCutNanos = loop.nowNanos();
        long intervalNanos =
                metadata.getPacingPolicy().computeCutIntervalNanos(latestCut.countEntries() - previous.countEntries());
        // A cut may be early to share a replication round, which must not raise the average rate.
        nextCutNanos = loop.nowNanos() + Math.clamp(computeDelayNanos(), 0, intervalNanos / 2) + intervalNanos;
        return CutCodec.encode(previous, List.of(latestCut));
    }
}
