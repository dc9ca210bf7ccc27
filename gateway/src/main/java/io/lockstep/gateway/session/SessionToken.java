package io.lockstep.gateway.session;

import static io.lockstep.gateway.transaction.TransactionContext.NO_SHARD;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.CutWaiters;
import io.lockstep.gateway.lane.GatewayMetrics;
import io.lockstep.gateway.lane.Lane;
import io.lockstep.gateway.schema.SchemaContext;
import io.lockstep.gateway.token.Token;
import io.lockstep.pgwire.BackendMessages;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session's token, and the waits that keep its reads and writes from preceding what it has seen. */
public final class SessionToken implements SchemaContext.TokenState {
    private static final String COMMIT_TOKEN_PARAMETER = "lockstep.commit_token";
    private static final int MAX_UNCOMPACTED_COMMIT_COUNT = 4;

    private final Session session;
    private final Lane lane;
    private final ClusterView cluster;
    private final Token token = new Token();
    private final Token.Coverage coverage = this::findFirstCoveringCut;

    /** Covers the connection's own commits, so that a driver can share them apart from a token that its application sets. */
    private final Token commitToken = new Token();

    /** Initially true, because a driver recognizes this release by the first report. */
    private boolean hasUnreportedCommit = true;

    private boolean hasMergedToken;
    private boolean hasForwardedRead;

    /** The newest cut that the session has from another node. It may have a schema that this node lacks. */
    private long importedCut;

    private long lastReadCut = Token.NO_CUT;
    private int lastCommitShardId;
    private long lastCommitIndex;

    private @Nullable Freshness freshness;
    private boolean reusesFreshness;

    /** The shards for which the token covers every write that was acknowledged before the running statement began. */
    private static final class Freshness {
        private final BitSet shardIds = new BitSet();
        private boolean coversAllShards;
    }

    SessionToken(Session session, Lane lane) {
        this.session = session;
        this.lane = lane;
        this.cluster = lane.cluster();
    }

    /** Returns the lowest cut that a read may use, once {@link #awaitCoverage} has completed. */
    public long minimumCut() {
        return token.cut();
    }

    @Override
    public void addCut(long cutNumber) {
        token.addCut(cutNumber);
        markUnreported();
    }

    public void addReadCut(long cutNumber) {
        lastReadCut = cutNumber;
        addCut(cutNumber);
    }

    /** Returns whether the token passes between nodes, each of which must reach the cuts that the others have served. */
    public boolean spansNodes() {
        return hasMergedToken || hasForwardedRead;
    }

    public void recordForwardedRead() {
        hasForwardedRead = true;
    }

    /** Records the position that a shard reply wrote or observed. Errors reveal state too. */
    public void addResult(ShardResult result) {
        token.addPosition(result.shardId(), result.index());
        markUnreported();
        if (result.committed()) {
            commitToken.addPosition(result.shardId(), result.index());
            hasUnreportedCommit = true;
            lastCommitShardId = result.shardId();
            lastCommitIndex = result.index();
        }
    }

    void resetFreshness() {
        freshness = null;
    }

    /**
     * Runs a further {@code attempt} of a read without the requests for a fresh cut or a shard position that an earlier attempt has
     * completed. Any schema change during such a round trip would make the plan stale again.
     */
    public LoopFuture<Void> runReusingFreshness(Supplier<LoopFuture<Void>> attempt) {
        reusesFreshness = true;
        return Futures.call(attempt).whenComplete((_, _) -> reusesFreshness = false);
    }

    boolean reusesFreshness() {
        return reusesFreshness;
    }

    public boolean reusesFreshCut() {
        return reusesFreshness && freshness != null && freshness.coversAllShards;
    }

    /** Waits until a cut covers the token. */
    public LoopFuture<Void> awaitCoverage() {
        return awaitPositions(NO_SHARD);
    }

    /** Waits until a cut covers the token and {@code required}. A transaction that holds a cut never moves its token past it. */
    public LoopFuture<Void> awaitReadCut(CutCoverage required) {
        if (session.transaction().isolation().getHeldSnapshot() != null) {
            return LoopFuture.DONE;
        }
        LoopFuture<Void> refresh = switch (required) {
            case TOKEN -> LoopFuture.DONE;
            case READ_CONSISTENCY -> session.freshness().refreshToken();
            case ALL_SHARDS -> addCutOfAllShards();
        };
        return refresh.thenCompose(_ -> awaitPositions(NO_SHARD));
    }

    LoopFuture<Void> addCutOfAllShards() {
        if (reusesFreshCut()) {
            // The fresh cut may be from the middle of a transaction whose table locks the new plan no longer sees.
            token.addCut(cluster.latestCut().number());
            return LoopFuture.DONE;
        }
        Freshness statementFreshness = getFreshness();
        long timeoutNanos = session.settings().waitTimeoutNanos();
        return session.cancellation()
                .startOperation(() -> lane.controller().fetchFreshCut(timeoutNanos))
                .thenAccept(freshCut -> {
                    importCut(freshCut);
                    statementFreshness.coversAllShards = true;
                });
    }

    /** Adds a cut from the controller, which this node may not have received yet. */
    void importCut(long cutNumber) {
        token.addCut(cutNumber);
        importedCut = Math.max(importedCut, cutNumber);
    }

    /** Waits until this node has a cut that covers the token. The writes have committed, so only an outage ends the wait. */
    LoopFuture<Void> awaitCommitCoverage() {
        CutWaiters.Condition condition = cut -> cut.number() < token.cut()
                ? CutWaiters.Threshold.ofCut(token.cut())
                : findThreshold(token, cut, NO_SHARD);
        return lane.cutWaiters()
                .awaitCondition(
                        condition,
                        Math.max(session.settings().waitTimeoutNanos(), Session.UNINTERRUPTIBLE_WAIT_TIMEOUT_NANOS),
                        cut -> "node %d has received no cut after %d that covers it"
                                .formatted(lane.runtime().nodeId(), cut.number()))
                .thenRun(() -> token.compact(coverage));
    }

    /**
     * Returns the lowest cut that can cover the token. That is {@link #minimumCut} unless {@link #hasPositions} afterwards,
     * in which case it is a cut that this node had not received.
     */
    public long findEarliestCoveringCut() {
        if (token.positionCount() == 0) {
            return token.cut();
        }
        long nextCut = cluster.latestCut().number() + 1;
        token.compact(coverage);
        return token.positionCount() == 0 ? token.cut() : Math.max(token.cut(), nextCut);
    }

    /** Returns whether the token has log positions that {@link #minimumCut} may not cover. */
    public boolean hasPositions() {
        return token.positionCount() > 0;
    }

    /** Waits, for at most {@code timeoutNanos}, until a cut covers the token. */
    public LoopFuture<Void> awaitCoverageWithin(long timeoutNanos) {
        return awaitPositions(NO_SHARD, timeoutNanos);
    }

    /** Waits until a cut covers writes that have committed. Never fails, since an error would deny the commit. */
    public LoopFuture<Void> awaitVisibility() {
        return Futures.call(() -> awaitPositions(NO_SHARD)).exceptionally(failure -> {
            session.sendWarning(
                    SqlState.WARNING,
                    "the writes are committed, but no cut covers them yet: "
                            + Futures.toSqlError(failure).message());
            return null;
        });
    }

    /**
     * Waits until a write to {@code shardId} may commit. Any cut that contains the write is later than the one awaited
     * here, so it also contains everything that the session did before. The shard's own log orders its own positions.
     */
    LoopFuture<Void> awaitCausalDependencies(int shardId) {
        LoopFuture<Void> connection = session.freshness().awaitController();
        LoopFuture<Void> admission = connection.hasSucceeded()
                ? awaitPositions(shardId)
                : connection.thenCompose(_ -> awaitPositions(shardId));
        if (admission.isDone()) {
            return admission;
        }
        GatewayMetrics.OperationMeter meter = lane.resources().metrics().admissionWaits();
        long startNanos = meter.start(lane.loop());
        return admission.thenRun(() -> meter.finish(lane.loop(), startNanos));
    }

    /** Returns whether the token names a cut, and so perhaps a schema, that this node has not received yet. */
    public boolean isAheadOfNode() {
        return token.cut() > cluster.latestCut().number();
    }

    /** Returns whether a plan of {@code catalogVersion} reflects every schema change that a covered token does. */
    public boolean isSchemaCurrent(long catalogVersion) {
        return importedCut <= cluster.latestCut().number()
                && cluster.metadata().catalog().version() <= catalogVersion;
    }

    /** Waits until this node has the schema changes that the session may know of. */
    public LoopFuture<Void> awaitSchema() {
        return importedCut <= cluster.latestCut().number() ? LoopFuture.DONE : awaitNode();
    }

    /** Waits until {@link #isSchemaCurrent}, or fails with {@link ShardResult#STALE_PLAN}. */
    public LoopFuture<Void> confirmSchema(long catalogVersion) {
        return awaitSchema().thenRun(() -> {
            if (!isSchemaCurrent(catalogVersion)) {
                throw new SqlException(ShardResult.STALE_PLAN);
            }
        });
    }

    @Override
    public LoopFuture<Void> awaitNode() {
        long cutNumber = token.cut();
        return session.awaitThresholds(
                cut -> cut.number() >= cutNumber ? null : CutWaiters.Threshold.ofCut(cutNumber),
                session.settings().waitTimeoutNanos(),
                cut -> "node %d is at cut %d, but the session has seen cut %d"
                        .formatted(lane.runtime().nodeId(), cut.number(), cutNumber));
    }

    /** Adds a position of {@code shardId} that covers the acknowledged writes, under {@code shardKeys} if they are present. */
    public LoopFuture<Void> readPosition(int shardId, @Nullable List<byte[]> shardKeys) {
        BitSet coveredShardIds = getFreshness().shardIds;
        if (reusesFreshness && coveredShardIds.get(shardId)) {
            return LoopFuture.DONE;
        }
        return session.callShard(() -> lane.shards().readPosition(shardId, shardKeys))
                .thenAccept(_ -> coveredShardIds.set(shardId));
    }

    private Freshness getFreshness() {
        if (freshness == null) {
            freshness = new Freshness();
        }
        return freshness;
    }

    /** Behind a pooler, the client that got the last report of an unchanged token may have been another one. */
    private void markUnreported() {
        token.markChanged();
    }

    void reportChange(ByteWriter out) {
        if (commitToken.positionCount() > MAX_UNCOMPACTED_COMMIT_COUNT) {
            commitToken.compact(coverage);
        }
        if (hasUnreportedCommit && hasMergedToken) {
            hasUnreportedCommit = false;
            BackendMessages.writeParameterStatus(
                    out,
                    COMMIT_TOKEN_PARAMETER,
                    commitToken.encode(cluster.metadata().clusterId()));
        }
        if (token.pollChanged()) {
            lane.tokenReporter().writeStatus(out, token, cluster.metadata().clusterId());
        }
    }

    public String encode() {
        return token.encode(cluster.metadata().clusterId());
    }

    void merge(String text, boolean replacesSession) {
        ClusterMetadata metadata = cluster.metadata();
        Token other = text.isEmpty() ? new Token() : Token.decode(text, metadata.clusterId(), metadata.shardCount());
        if (replacesSession) {
            token.clear();
            importedCut = 0;
            lastReadCut = Token.NO_CUT;
            lastCommitIndex = 0;
        }
        token.addAll(other);
        hasMergedToken = true;
        importedCut = Math.max(importedCut, other.cut());
    }

    @Override
    public CutWaiters.Condition captureCoverageCondition() {
        Token captured = new Token();
        captured.addAll(token);
        return cut -> findThreshold(captured, cut, NO_SHARD);
    }

    boolean isCoveredBy(Cut cut) {
        return token.cut() <= cut.number() && findUncoveredPosition(token, cut, NO_SHARD) < 0;
    }

    long lastReadCut() {
        return lastReadCut;
    }

    String formatCommitPosition() {
        return lastCommitIndex == 0 ? "" : lastCommitShardId + ":" + lastCommitIndex;
    }

    private LoopFuture<Void> awaitPositions(int exemptShardId) {
        return awaitPositions(exemptShardId, session.settings().waitTimeoutNanos());
    }

    private LoopFuture<Void> awaitPositions(int exemptShardId, long timeoutNanos) {
        if (token.positionCount() == 0) {
            return LoopFuture.DONE;
        }
        if (findUncoveredPosition(token, cluster.latestCut(), exemptShardId) < 0) {
            token.compact(coverage);
            return LoopFuture.DONE;
        }
        return session.awaitThresholds(
                        cut -> findThreshold(token, cut, exemptShardId),
                        timeoutNanos,
                        cut -> describeLag(cut, exemptShardId))
                .thenRun(() -> token.compact(coverage));
    }

    private static CutWaiters.@Nullable Threshold findThreshold(Token token, Cut cut, int exemptShardId) {
        int position = findUncoveredPosition(token, cut, exemptShardId);
        return position < 0 ? null : new CutWaiters.Threshold(token.getShardId(position), token.getLogIndex(position));
    }

    private static int findUncoveredPosition(Token token, Cut cut, int exemptShardId) {
        for (int i = 0; i < token.positionCount(); i++) {
            if (token.getShardId(i) != exemptShardId && !cut.covers(token.getShardId(i), token.getLogIndex(i))) {
                return i;
            }
        }
        return -1;
    }

    private String describeLag(Cut cut, int exemptShardId) {
        int position = findUncoveredPosition(token, cut, exemptShardId);
        int shardId = token.getShardId(position);
        return "shard %d lags: cut %d covers its log up to index %d, but the session needs index %d"
                .formatted(shardId, cut.number(), cut.index(shardId), token.getLogIndex(position));
    }

    /** Prefers the first covering cut to the latest, which the views have usually not applied yet. */
    private long findFirstCoveringCut(int shardId, long logIndex) {
        Cut latest = cluster.latestCut();
        if (!latest.covers(shardId, logIndex)) {
            return Token.NO_CUT;
        }
        long low = token.cut();
        long high = latest.number();
        while (low < high) {
            long middle = (low + high) >>> 1;
            Cut cut = cluster.findCut(middle);
            if (cut != null && cut.covers(shardId, logIndex)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return high;
    }
}
