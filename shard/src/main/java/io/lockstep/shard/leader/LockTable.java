package io.lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.cluster.LockId;
import io.lockstep.shard.execution.TableSet;
import io.lockstep.storage.ByteKey;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Exclusive locks on sets of tables under shard key values. Under one value, a request gets all its tables at once, and it
 * locks its values in ascending order. So only transactions with several requests can cause a deadlock.
 */
final class LockTable {
    /** A value is here until a second claim needs it, which spares the common case a {@link LockQueue}. */
    private final Map<ByteKey, LockClaim> soleHolders = new HashMap<>();

    private final Map<ByteKey, LockQueue> queues = new LinkedHashMap<>();
    private final ArrayDeque<LockClaim> grantedClaims = new ArrayDeque<>();
    private boolean notifying;

    /**
     * Adds {@code tables} to the locks of {@code claim}. Returns true if they are held now; otherwise {@code onGranted} runs
     * once they are. A claim that already waits for the same tables keeps its position.
     */
    boolean acquire(LockClaim claim, TableSet tables, Runnable onGranted) {
        TableSet requestedTables = claim.heldTables.union(tables);
        if (!requestedTables.equals(claim.requestedTables)) {
            cancelWait(claim);
            claim.requestedTables = requestedTables;
            claim.keyIndex = 0;
            if (claim.isWaiting()) {
                lockRemainingKeys(claim);
            }
        }
        claim.onGranted = claim.isWaiting() ? onGranted : null;
        return claim.onGranted == null;
    }

    /** Returns whether no claim holds or awaits any lock under {@code shardKeys}. */
    boolean areKeysUnused(List<byte[]> shardKeys) {
        if (soleHolders.isEmpty() && queues.isEmpty()) {
            return true;
        }
        for (byte[] shardKey : shardKeys) {
            ByteKey key = new ByteKey(shardKey);
            if (soleHolders.containsKey(key) || queues.containsKey(key)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the holders that {@code claim}, which is waiting, conflicts with. */
    List<LockId> listBlockers(LockClaim claim) {
        return getAwaitedQueue(claim).listBlockers(claim);
    }

    /** Returns the length of the queue in which {@code claim} is waiting. */
    int countCompetingWaiters(LockClaim claim) {
        return getAwaitedQueue(claim).countWaiters(claim.requestedTables);
    }

    boolean isContended(LockClaim claim) {
        return Arrays.stream(claim.keys)
                .map(queues::get)
                .anyMatch(queue -> queue != null && queue.countWaiters(claim.requestedTables) > 0);
    }

    /** Ends the wait of {@code claim}, if it has one. It keeps the locks of its earlier requests. */
    void cancelWait(LockClaim claim) {
        claim.onGranted = null;
        if (!claim.isWaiting()) {
            return;
        }
        getAwaitedQueue(claim).removeWaiter(claim);
        claim.requestedTables = claim.heldTables;
        if (claim.heldTables.isEmpty()) {
            removeHolder(claim, claim.keyIndex);
        }
        serveWaiters(claim.keys, claim.keyIndex + 1);
    }

    /** Releases the locks that {@code claim} holds, and ends its wait. */
    void release(LockClaim claim) {
        retainTables(claim, TableSet.EMPTY);
    }

    /** Reduces the locks of {@code claim} to {@code tables}, which it holds, and ends its wait. */
    void retainTables(LockClaim claim, TableSet tables) {
        cancelWait(claim);
        if (!claim.heldTables.equals(tables)) {
            claim.heldTables = tables;
            claim.requestedTables = tables;
            if (tables.isEmpty()) {
                removeHolder(claim, claim.keys.length);
            }
            serveWaiters(claim.keys, claim.keys.length);
        }
    }

    void onTick() {
        queues.values().forEach(LockQueue::onTick);
        serveWaiters(queues.keySet().stream().sorted().toArray(ByteKey[]::new), queues.size());
    }

    private void lockRemainingKeys(LockClaim claim) {
        for (; claim.keyIndex < claim.keys.length; claim.keyIndex++) {
            if (!lockKey(claim, claim.keys[claim.keyIndex])) {
                return;
            }
        }
        claim.heldTables = claim.requestedTables;
    }

    private boolean lockKey(LockClaim claim, ByteKey key) {
        LockQueue queue = queues.get(key);
        if (queue == null) {
            LockClaim holder = soleHolders.putIfAbsent(key, claim);
            if (holder == null || holder.equals(claim)) {
                return true;
            }
            soleHolders.remove(key);
            queue = new LockQueue(key, holder);
            queues.put(key, queue);
        }
        return queue.acquire(claim);
    }

    private void removeHolder(LockClaim claim, int keyCount) {
        for (int index = 0; index < keyCount; index++) {
            if (soleHolders.remove(claim.keys[index]) == null) {
                requireNonNull(queues.get(claim.keys[index])).removeHolder(claim);
            }
        }
    }

    /** Starts with the highest of the ascending {@code keys}, so that a claim advances only to queues that have been served. */
    private void serveWaiters(ByteKey[] keys, int keyCount) {
        for (int index = keyCount - 1; index >= 0; index--) {
            LockQueue queue = queues.get(keys[index]);
            if (queue == null) {
                continue;
            }
            for (LockClaim next = queue.grantNextClaim(); next != null; next = queue.grantNextClaim()) {
                next.keyIndex++;
                lockRemainingKeys(next);
                if (!next.isWaiting()) {
                    grantedClaims.addLast(next);
                }
            }
            if (queue.isEmpty()) {
                queues.remove(keys[index]);
            }
        }
        notifyGrantedClaims();
    }

    private LockQueue getAwaitedQueue(LockClaim claim) {
        return requireNonNull(queues.get(claim.keys[claim.keyIndex]));
    }

    /** Iterates where recursion would overflow the stack: each granted transaction usually releases at once. */
    private void notifyGrantedClaims() {
        if (notifying) {
            return;
        }
        notifying = true;
        while (!grantedClaims.isEmpty()) {
            LockClaim claim = grantedClaims.removeFirst();
            Runnable callback = claim.onGranted;
            claim.onGranted = null;
            if (callback != null) {
                callback.run();
            }
        }
        notifying = false;
    }
}
