package io.lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import io.lockstep.storage.ByteKey;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Exclusive first-come, first-served locks on shard key values. Owners lock in ascending order, so none deadlocks. */
final class LockTable {
    /** The locks of one transaction. */
    static final class Claim {
        private final ByteKey[] keys;
        private int heldCount;
        private @Nullable Runnable onGranted;

        Claim(List<byte[]> shardKeys) {
            keys = new ByteKey[shardKeys.size()];
            Arrays.setAll(keys, index -> new ByteKey(shardKeys.get(index)));
        }

        List<ByteKey> getKeys() {
            return Arrays.asList(keys);
        }

        ByteKey getFirstKey() {
            return keys[0];
        }

        boolean isHeld() {
            return heldCount == keys.length;
        }

        boolean isWaiting() {
            return onGranted != null;
        }
    }

    /** Stands for the empty queue of a lock that nobody waits for. */
    private final ArrayDeque<Claim> noWaiters = new ArrayDeque<>(0);

    private final Map<ByteKey, ArrayDeque<Claim>> waitersByHeldKey = new HashMap<>();
    private final ArrayDeque<Claim> grantedClaims = new ArrayDeque<>();
    private boolean notifying;

    /** Returns true if all locks are held now. Otherwise {@code onGranted} runs once they are. */
    boolean acquire(Claim claim, Runnable onGranted) {
        if (advance(claim)) {
            return true;
        }
        claim.onGranted = onGranted;
        return false;
    }

    private boolean advance(Claim claim) {
        for (; claim.heldCount < claim.keys.length; claim.heldCount++) {
            ByteKey key = claim.keys[claim.heldCount];
            ArrayDeque<Claim> waiters = waitersByHeldKey.putIfAbsent(key, noWaiters);
            if (waiters != null) {
                if (waiters.isEmpty()) {
                    waiters = new ArrayDeque<>();
                    waitersByHeldKey.put(key, waiters);
                }
                waiters.addLast(claim);
                return false;
            }
        }
        return true;
    }

    /** Returns how many claims wait for the first key of {@code claim}. */
    int countWaiters(Claim claim) {
        return waitersByHeldKey.getOrDefault(claim.keys[0], noWaiters).size();
    }

    /** Releases the locks that {@code claim} holds, and ends its wait. */
    void release(Claim claim) {
        if (claim.isWaiting() && claim.heldCount < claim.keys.length) {
            requireNonNull(waitersByHeldKey.get(claim.keys[claim.heldCount])).remove(claim);
        }
        claim.onGranted = null;
        while (claim.heldCount > 0) {
            ByteKey key = claim.keys[--claim.heldCount];
            ArrayDeque<Claim> waiters = requireNonNull(waitersByHeldKey.remove(key));
            Claim next = waiters.pollFirst();
            if (next != null) {
                waitersByHeldKey.put(key, waiters);
                next.heldCount++;
                if (advance(next)) {
                    grantedClaims.addLast(next);
                }
            }
        }
        notifyGrantedClaims();
    }

    /** Iterates where recursion would overflow the stack: each granted transaction usually releases at once. */
    private void notifyGrantedClaims() {
        if (notifying) {
            return;
        }
        notifying = true;
        while (!grantedClaims.isEmpty()) {
            Claim claim = grantedClaims.removeFirst();
            Runnable callback = claim.onGranted;
            claim.onGranted = null;
            if (callback != null) {
                callback.run();
            }
        }
        notifying = false;
    }
}
