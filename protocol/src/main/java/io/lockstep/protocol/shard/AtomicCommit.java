package io.lockstep.protocol.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.async.LoopFuture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Commits several {@link ShardTransaction}s of one client, its <em>parts</em>, all or none. The parts on one shard become one
 * log entry. The shard of the last part is the <em>home</em>:
 *
 * <ol>
 *   <li>The home's leader assigns a {@link GlobalTransactionId}, in its memory.
 *   <li>Each other shard logs a prepare entry, with its changes and its locks.
 *   <li>Once a cut covers those entries, the home runs the last part and logs the commit entry, which names them.
 *   <li>The first cut that covers the commit entry lists them as committed. Each shard then logs a resolve entry and unlocks.
 * </ol>
 *
 * The coordinator has no durable state, and no role after step 3. A shard whose prepare entry stays open asks the home.
 * See docs/atomic-commit.md.
 */
public final class AtomicCommit<P> {
    /** Sends the requests of the parts. Each future completes only when all its requests have been answered. */
    public interface Driver<P> {
        ShardTransaction getTransaction(P part);

        /** Calls {@link ShardTransaction#execute} for those of {@code parts} that lack their lock, or have statements or a rollback left. */
        LoopFuture<Void> runStatements(List<P> parts);

        /** Calls {@link ShardTransaction#commit} for each of {@code parts}, with the statements that it has left. */
        LoopFuture<Void> sendCommits(List<P> parts);

        /** Waits until the node's latest cut covers what the session has seen on other shards, the results of all parts included. */
        LoopFuture<Void> awaitAdmission(int homeShardId);
    }

    private final ShardClient client;
    private final Driver<P> driver;
    private final List<P> parts;
    private final ShardTransaction home;
    private final boolean locksInOrder;

    /** The last part of each list sends the request that ends them all. The home shard is absent. */
    private final Map<Integer, List<P>> partsByShardId = new TreeMap<>();

    private final List<P> homeParts;
    private @Nullable GlobalTransactionId globalId;

    private AtomicCommit(ShardClient client, Driver<P> driver, List<P> parts, boolean locksInOrder) {
        this.locksInOrder = locksInOrder;
        this.client = client;
        this.driver = driver;
        this.parts = parts;
        this.home = driver.getTransaction(parts.getLast());
        parts.forEach(part -> partsByShardId
                .computeIfAbsent(driver.getTransaction(part).shardId(), _ -> new ArrayList<>())
                .add(part));
        this.homeParts = requireNonNull(partsByShardId.remove(home.shardId()));
    }

    /**
     * Runs the remaining statements of {@code parts}, and commits them. No two parts may write under the same
     * shard key value. Nothing is written after a failure, unless it is 08007. The caller must then roll back every part.
     *
     * @param locksInOrder whether the parts take their locks one after another. Otherwise only the last one waits for the others.
     */
    public static <P> LoopFuture<Void> commitParts(
            ShardClient client, Driver<P> driver, List<P> parts, boolean locksInOrder) {
        return new AtomicCommit<>(client, driver, List.copyOf(parts), locksInOrder).run();
    }

    private LoopFuture<Void> run() {
        return prepareOtherShards()
                .thenCompose(_ -> driver.awaitAdmission(home.shardId()))
                .thenCompose(_ -> commitInHome())
                .whenComplete((_, failure) -> finish(failure != null));
    }

    private LoopFuture<Void> prepareOtherShards() {
        if (partsByShardId.isEmpty()) {
            return driver.runStatements(listEarlierParts());
        }
        LoopFuture<GlobalTransactionId> assignment = home.assignGlobalId();
        return driver.runStatements(listEarlierParts())
                .thenCompose(_ -> assignment)
                .thenCompose(this::sendPrepares);
    }

    /** Returns the parts whose statements do not run in their shard's prepare or commit request. */
    private List<P> listEarlierParts() {
        List<P> earlier = new ArrayList<>();
        for (int index = 0; index < parts.size() - 1; index++) {
            P part = parts.get(index);
            List<P> shardParts = partsByShardId.get(driver.getTransaction(part).shardId());
            // The prepares run concurrently, so in order only that of the last part but one may take new locks.
            if (shardParts == null
                    || !shardParts.getLast().equals(part)
                    || (locksInOrder && index < parts.size() - 2)) {
                earlier.add(part);
            }
        }
        return earlier;
    }

    private LoopFuture<Void> sendPrepares(GlobalTransactionId assignedId) {
        globalId = assignedId;
        partsByShardId.values().forEach(shardParts -> joinParts(shardParts, List.of()));
        return driver.sendCommits(
                partsByShardId.values().stream().map(List::getLast).toList());
    }

    private LoopFuture<Void> commitInHome() {
        List<PrepareId> prepares = partsByShardId.values().stream()
                .map(shardParts -> driver.getTransaction(shardParts.getLast()).getPrepareId())
                .toList();
        Cut cut = client.getLatestCut();
        for (PrepareId prepare : prepares) {
            checkState(
                    cut.covers(prepare.shardId(), prepare.index()), "cut %s does not cover %s", cut.number(), prepare);
        }
        joinParts(homeParts, prepares);
        return driver.sendCommits(List.of(homeParts.getLast()));
    }

    private void joinParts(List<P> shardParts, List<PrepareId> prepares) {
        List<ShardTransaction> transactions =
                shardParts.stream().map(driver::getTransaction).toList();
        transactions.getLast().setCommitScope(transactions.subList(0, transactions.size() - 1), globalId, prepares);
    }

    private void finish(boolean hasFailed) {
        if (hasFailed && globalId != null && !home.mayHaveCommitted()) {
            home.rollback();
            Operation abort = new Operation.AbortPrepare(globalId);
            partsByShardId.keySet().forEach(shardId -> client.submit(shardId, abort, _ -> {}));
        }
        parts.forEach(part -> driver.getTransaction(part).leaveAtomicCommit());
    }
}
