package io.lockstep.shard.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.Fence;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.ShardClient;
import io.lockstep.protocol.shard.ShardResult;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.shard.execution.RemoteReference;
import io.lockstep.shard.execution.RemoteReferences;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.ByteSlice;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that referenced rows on other shards exist, and waits until a cut covers their insertion. Such a row is
 * removed only under a {@link Fence} on every shard. So a positive answer is cached for one revision of the referencing table, until
 * any replica of the lane sees such a fence end.
 */
final class ReferenceChecker {

    /** Receives null, or the error of the statement {@code statementIndex}. */
    interface Callback {
        void onChecked(int statementIndex, @Nullable SqlError error);
    }

    private final EventLoop loop;
    private final ClusterView cluster;
    private final ShardClient client;
    private final CoveredKeySet coveredKeys;
    private final ParentKeyLoader loader;
    private final Counter requestCounter;
    private final List<Runnable> tasksAwaitingCut = new ArrayList<>();
    private @Nullable Cancellable cutListener;

    ReferenceChecker(
            EventLoop loop, ClusterView cluster, ShardClient client, long maxCacheBytes, MeterRegistry metrics) {
        this.loop = loop;
        this.cluster = cluster;
        this.client = client;
        this.coveredKeys = new CoveredKeySet(maxCacheBytes);
        this.loader = new ParentKeyLoader(client, coveredKeys, this::awaitCoverage);
        this.requestCounter = metrics.counter("lockstep.shard.reference.requests");
    }

    void forgetKeys(List<Fence> fences) {
        for (Fence fence : fences) {
            if (fence.primaryKeys() == null && coveredKeys.hasTable(fence.storageId())) {
                forgetAllKeys();
            } else {
                coveredKeys.removeKeys(fence.storageId(), Objects.requireNonNullElse(fence.primaryKeys(), List.of()));
            }
        }
    }

    void forgetAllKeys() {
        coveredKeys.clear();
        loader.resetCursors();
    }

    /** Returns a number that grows whenever a fence ends, after which rows that were found before may be missing. */
    long getRemovalCount() {
        return coveredKeys.getRemovalCount();
    }

    /**
     * Returns those of {@code references} that need a {@link #check}. The cache does not apply to the asking shard's own rows,
     * because the only shard of a cluster logs no fence.
     *
     * @param runRemovalCount the result of {@link #getRemovalCount} before the statements ran
     */
    List<RemoteReference> listUnknown(
            RemoteReferences references, int shardId, long runRemovalCount, StatementOptions options) {
        boolean mayHaveRemovedParents = options.mayHaveRemovedParents();
        List<RemoteReference> unknown = null;
        for (int index = 0; index < references.size(); index++) {
            boolean isKnown = references.getShardId(index) == shardId
                    ? references.isFound(index) && runRemovalCount == getRemovalCount()
                    : coveredKeys.contains(references.getCacheKey(index));
            if (!isKnown || mayHaveRemovedParents) {
                unknown = unknown != null ? unknown : new ArrayList<>();
                unknown.add(references.copyReference(index));
            }
        }
        return unknown != null ? unknown : List.of();
    }

    /** Asks the shards of {@code references}, and later calls {@code callback} once. */
    void check(List<RemoteReference> references, long catalogVersion, StatementOptions options, Callback callback) {
        requestCounter.increment();
        // These checks are not misses of the cache.
        boolean loadsKeys = !options.mayHaveRemovedParents();
        new Check(references, catalogVersion, loadsKeys, callback).start(options.waitTimeoutMillis());
    }

    private void awaitCoverage(int shardId, long index, Runnable task) {
        if (cluster.latestCut().covers(shardId, index)) {
            task.run();
        } else {
            awaitCut(() -> awaitCoverage(shardId, index, task));
        }
    }

    private void awaitCut(Runnable task) {
        tasksAwaitingCut.add(task);
        if (cutListener == null) {
            cutListener = cluster.addCutListener(loop, this::onCut);
        }
    }

    private void onCut() {
        List<Runnable> waiting = List.copyOf(tasksAwaitingCut);
        tasksAwaitingCut.clear();
        waiting.forEach(Runnable::run);
        if (tasksAwaitingCut.isEmpty() && cutListener != null) {
            cutListener.cancel();
            cutListener = null;
        }
    }

    private final class Check {
        private final List<RemoteReference> references;
        private final long catalogVersion;
        private final boolean loadsKeys;
        private final Callback callback;
        private final long removalCount = getRemovalCount();
        private final Map<Integer, Set<ByteKey>> unansweredKeysByShard = new TreeMap<>();
        private final Map<Integer, Long> requiredIndexByShard = new TreeMap<>();
        private final Set<ByteKey> missingKeys = new HashSet<>();
        private Cancellable timer = Cancellable.NONE;
        private boolean finished;

        Check(List<RemoteReference> references, long catalogVersion, boolean loadsKeys, Callback callback) {
            this.references = references;
            this.catalogVersion = catalogVersion;
            this.loadsKeys = loadsKeys;
            this.callback = callback;
        }

        void start(int timeoutMillis) {
            timer = loop.schedule(MILLISECONDS.toNanos(timeoutMillis), this::onTimeout);
            for (RemoteReference reference : references) {
                unansweredKeysByShard
                        .computeIfAbsent(reference.shardId(), _ -> new LinkedHashSet<>())
                        .add(reference.storageKey());
            }
            unansweredKeysByShard.forEach((shardId, keys) -> client.submit(
                    shardId,
                    new Operation.FindRows(
                            catalogVersion, keys.stream().map(ByteKey::bytes).toList()),
                    this::onAnswer));
        }

        private void onAnswer(ShardResult result) {
            if (result.error() != null) {
                finish(references.getFirst(), result.error());
                return;
            }
            Iterator<Object[]> rows =
                    result.statements().getFirst().decodeRows().iterator();
            for (ByteKey key : requireNonNull(unansweredKeysByShard.remove(result.shardId()))) {
                if (rows.next()[0] instanceof Long index) {
                    requiredIndexByShard.merge(result.shardId(), index, Math::max);
                } else {
                    missingKeys.add(key);
                }
            }
            if (unansweredKeysByShard.isEmpty()) {
                references.stream()
                        .filter(reference -> missingKeys.contains(reference.storageKey()))
                        .findFirst()
                        .ifPresentOrElse(
                                reference ->
                                        finish(reference, reference.violation().get()),
                                this::finishIfCovered);
            }
        }

        void finishIfCovered() {
            Cut cut = cluster.latestCut();
            requiredIndexByShard.entrySet().removeIf(required -> cut.covers(required.getKey(), required.getValue()));
            if (requiredIndexByShard.isEmpty()) {
                for (RemoteReference reference : references) {
                    if (removalCount == getRemovalCount()) {
                        coveredKeys.add(new ByteSlice().wrap(reference.cacheKey()));
                    }
                    if (loadsKeys) {
                        loader.recordMiss(reference, catalogVersion);
                    }
                }
                finish(references.getFirst(), null);
            } else if (!finished) {
                awaitCut(this::finishIfCovered);
            }
        }

        private void onTimeout() {
            String cause = unansweredKeysByShard.isEmpty()
                    ? "a cut that covers the referenced rows on shards " + requiredIndexByShard.keySet()
                    : "shards " + unansweredKeysByShard.keySet() + " to confirm the referenced rows";
            finish(
                    references.getFirst(),
                    new SqlError(
                            SqlState.LOCK_NOT_AVAILABLE, "lockstep.wait_timeout expired while waiting for " + cause));
        }

        private void finish(RemoteReference reference, @Nullable SqlError error) {
            if (!finished) {
                finished = true;
                timer.cancel();
                callback.onChecked(reference.statementIndex(), error);
            }
        }
    }
}
