package io.lockstep.shard.leader;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.GlobalTransactionId;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.PrepareId;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.shard.execution.PlanSchema;
import io.lockstep.shard.execution.TableSet;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.OpenPrepares;
import io.lockstep.shard.state.PrepareRecord;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.storage.ByteKey;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The open prepare entries of one leader, and their locks. An entry commits when a cut lists it, and aborts when its
 * coordinator or its home says so. The leader never decides by itself. See {@link AtomicCommit}.
 */
final class PrepareManager {
    /** A tick is half a second. Nearly all entries are resolved much sooner, without a query. */
    private static final int TICKS_BEFORE_QUERY = 2;

    private static final long READ_TIMEOUT_NANOS = SECONDS.toNanos(10);

    private final int shardId;
    private final LeaderServices services;
    private final AppliedState state;
    private final LeaderLog log;
    private final LockTable locks;
    private final ReferenceLocks referenceLocks;
    private final SequencedMap<Long, PreparedTransaction> preparesByIndex = new LinkedHashMap<>();

    /** Present from a prepare until a tick without any. */
    private @Nullable Cancellable cutListener;

    PrepareManager(
            LeaderServices services,
            AppliedState state,
            LeaderLog log,
            LockTable locks,
            ReferenceLocks referenceLocks) {
        this.referenceLocks = referenceLocks;
        this.shardId = state.shardId();
        this.services = services;
        this.state = state;
        this.log = log;
        this.locks = locks;
    }

    /** Takes the locks of the entries of earlier leaders. It must precede every request. */
    void resume() {
        for (OpenPrepares.Entry entry : state.prepares().listEntries()) {
            List<PrepareRecord.HeldLocks> heldLocks = entry.record().locks();
            List<LockId> ownerIds = heldLocks.stream()
                    .<LockId>map(PrepareRecord.HeldLocks::ownerId)
                    .toList();
            referenceLocks.restorePrepare(
                    heldLocks.getFirst().ownerId(), entry.record().fences());
            addPrepare(
                    entry.index(),
                    entry.record(),
                    heldLocks.stream().map(held -> restoreClaim(held, ownerIds)).toList(),
                    null,
                    null);
        }
        resolveCommittedPrepares();
        List.copyOf(preparesByIndex.values()).forEach(this::startPeriodicQuery);
    }

    private LockClaim restoreClaim(PrepareRecord.HeldLocks held, List<LockId> sharedLocks) {
        LockClaim claim = new LockClaim(held.ownerId(), held.shardKeys());
        claim.sharedLocks = sharedLocks;
        checkState(
                locks.acquire(claim, new TableSet(held.tableIds()), () -> {}),
                "the prepared locks of %s are not free",
                held.ownerId());
        return claim;
    }

    PrepareRecord createRecord(GlobalTransactionId globalId, List<LockClaim> claims) {
        Cut cut = services.cluster.latestCut();
        List<PrepareRecord.HeldLocks> heldLocks = claims.stream()
                .map(claim -> new PrepareRecord.HeldLocks(
                        claim.ownerId,
                        Arrays.stream(claim.keys).map(ByteKey::bytes).toList(),
                        claim.heldTables.copyIds()))
                .toList();
        return new PrepareRecord(
                globalId,
                cut.getHistoryNumber(),
                cut.index(globalId.homeShardId()),
                log.catalogVersion(),
                heldLocks,
                referenceLocks.listFences(claims.stream().map(claim -> claim.ownerId)));
    }

    /** Takes ownership of {@code claims}. */
    void addPrepare(
            long index,
            PrepareRecord record,
            List<LockClaim> claims,
            @Nullable List<PlanSchema> schemas,
            long @Nullable [] moveSources) {
        preparesByIndex.put(index, new PreparedTransaction(index, record, claims, schemas, moveSources));
        if (cutListener == null) {
            cutListener = services.cluster.addCutListener(services.loop, this::resolveCommittedPrepares);
        }
    }

    void abortPrepare(GlobalTransactionId globalId) {
        preparesByIndex.values().stream()
                .filter(prepare -> prepare.record.globalId().equals(globalId))
                .toList()
                .forEach(prepare -> resolvePrepare(prepare, false));
    }

    boolean isEmpty() {
        return preparesByIndex.isEmpty();
    }

    boolean hasOutdatedPrepares() {
        if (isEmpty() || preparesByIndex.firstEntry().getValue().record.catalogVersion() == log.catalogVersion()) {
            return false;
        }
        return preparesByIndex.values().stream().anyMatch(this::isOutdated);
    }

    private boolean isOutdated(PreparedTransaction prepare) {
        return prepare.isOutdatedAt(
                log.catalogVersion(), services.cluster.metadata().catalog());
    }

    /** Returns the applied catalog version, or that of the oldest open entry whose tables have changed since. */
    long findSettledCatalogVersion() {
        Catalog catalog = services.cluster.metadata().catalog();
        for (OpenPrepares.Entry entry : state.prepares().listEntries()) {
            if (entry.record().catalogVersion() >= state.catalogVersion()) {
                break;
            }
            PreparedTransaction prepare = preparesByIndex.get(entry.index());
            if (prepare == null || prepare.isOutdatedAt(state.catalogVersion(), catalog)) {
                return entry.record().catalogVersion();
            }
        }
        return state.catalogVersion();
    }

    /** Returns the entries that satisfy {@code condition} and may have committed. Those that are not applied have not. */
    List<PreparedTransaction> listInDoubt(Predicate<PreparedTransaction> condition) {
        return preparesByIndex.values().stream()
                .filter(prepare -> prepare.index <= state.appliedIndex() && condition.test(prepare))
                .toList();
    }

    /**
     * Returns whether {@code prepare} has committed, which is true only once the log has its changes. It does not wait for an
     * undecided transaction. Fails with 57P03 if the outcome, or the cut that lists it, is not available.
     *
     * @param abortsIfOutdated whether the entry must abort rather than stay undecided, if it precedes the log's catalog version
     */
    LoopFuture<Boolean> awaitIfCommitted(PreparedTransaction prepare, boolean abortsIfOutdated) {
        if (prepare.isResolved) {
            return LoopFuture.completedFuture(prepare.isCommitted);
        }
        LoopFuture<Boolean> outcome = new LoopFuture<>();
        prepare.resolutionWaiters.add(outcome);
        if (!prepare.isCommitted) {
            queryHome(prepare, abortsIfOutdated, result -> {
                if (result.error() != null) {
                    outcome.completeExceptionally(createUnavailableError(prepare));
                } else if (!result.committed()) {
                    outcome.complete(false);
                }
            });
        }
        Cancellable timer = services.loop.schedule(
                READ_TIMEOUT_NANOS, () -> outcome.completeExceptionally(createUnavailableError(prepare)));
        return outcome.whenComplete((_, _) -> {
            timer.cancel();
            prepare.resolutionWaiters.remove(outcome);
        });
    }

    private SqlException createUnavailableError(PreparedTransaction prepare) {
        return new SqlException(
                SqlState.CANNOT_CONNECT_NOW,
                "rows on shard %d belong to a transaction whose commit on shard %d %s"
                        .formatted(
                                shardId,
                                prepare.record.globalId().homeShardId(),
                                prepare.isCommitted ? "no cut covers yet" : "is unknown"));
    }

    void onTick() {
        if (preparesByIndex.isEmpty()) {
            close();
            return;
        }
        for (PreparedTransaction prepare : List.copyOf(preparesByIndex.values())) {
            if (++prepare.tickCount >= TICKS_BEFORE_QUERY) {
                startPeriodicQuery(prepare);
            }
        }
    }

    void close() {
        if (cutListener != null) {
            cutListener.cancel();
            cutListener = null;
        }
    }

    /** A schema change waits for the entries that it outdates, whose home may wait for that change or for its session's locks. */
    private void startPeriodicQuery(PreparedTransaction prepare) {
        if (!prepare.hasPeriodicQuery && !prepare.isCommitted) {
            prepare.hasPeriodicQuery = true;
            boolean knowsSchema = services.cluster.metadata().catalog().version() >= log.catalogVersion();
            queryHome(prepare, /* abortsIfOutdated= */ knowsSchema, _ -> prepare.hasPeriodicQuery = false);
        }
    }

    /** Acts on the answer before it passes that to {@code callback}. */
    private void queryHome(PreparedTransaction prepare, boolean abortsIfOutdated, Consumer<ShardResult> callback) {
        PrepareRecord record = prepare.record;
        boolean precedesRecovery =
                record.historyNumber() < services.cluster.latestCut().getHistoryNumber();
        Operation query = new Operation.QueryOutcome(
                record.globalId(),
                new PrepareId(shardId, prepare.index),
                abortsIfOutdated && isOutdated(prepare),
                precedesRecovery ? record.homeIndex() : null);
        services.otherShards.submit(record.globalId().homeShardId(), query, result -> {
            if (result.committed() && !precedesRecovery) {
                // Its resolve entry must not enter a cut before its commit entry does.
                prepare.isCommitted = true;
            } else if (result.error() == null && result.index() > 0) {
                resolvePrepare(prepare, result.committed());
            }
            callback.accept(result);
        });
    }

    private void resolveCommittedPrepares() {
        for (long index : services.cluster.latestCut().getCommittedPrepares(shardId)) {
            PreparedTransaction prepare = preparesByIndex.get(index);
            if (prepare != null) {
                resolvePrepare(prepare, true);
            }
        }
    }

    /**
     * Only an applied entry commits. A cut covers a prepare before its home commits it, and only positions that a leader has applied. So
     * a leader that has not applied that index is deposed without knowing it, and its own entry there may even be another one.
     */
    private void resolvePrepare(PreparedTransaction prepare, boolean isCommitted) {
        if (prepare.isResolved || log.isClosed() || (isCommitted && prepare.index > state.appliedIndex())) {
            return;
        }
        prepare.isResolved = true;
        prepare.isCommitted = isCommitted;
        preparesByIndex.remove(prepare.index);
        long resolveIndex = log.proposeResolve(prepare.index, isCommitted);
        if (isCommitted) {
            log.moves().addMoves(resolveIndex, prepare.moveSources);
        }
        // The reads go first, because the next holder of the locks may prepare again.
        List.copyOf(prepare.resolutionWaiters).forEach(waiter -> waiter.complete(isCommitted));
        prepare.claims.forEach(claim -> referenceLocks.release(claim.ownerId));
        prepare.claims.forEach(locks::release);
    }
}
