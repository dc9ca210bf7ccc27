package io.lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.cluster.LockId;
import io.lockstep.shard.execution.TableSet;
import io.lockstep.storage.ByteKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The holders and waiters of one shard key value that more than one transaction uses.
 *
 * <p>Waiters are served in order, so a claim for several table groups reserves those that are free while it waits for the
 * others. It does so only for a part of the time: enough to outlast short transactions, but not to pass a long wait on to
 * unrelated tables, or to cause a deadlock.
 */
final class LockQueue {
    private static final int RESERVATION_TICKS = 2;
    private static final int RESERVATION_PERIOD_TICKS = 20;
    private static final Comparator<LockClaim> ARRIVAL_ORDER = Comparator.comparingLong(claim -> claim.arrivalNumber);

    private final ByteKey key;
    private final List<LockClaim> holders = new ArrayList<>(2);

    /** The waiters whose session is a holder. They go first, since the other waiters may be waiting for them. */
    private final List<LockClaim> waitingHolders = new ArrayList<>(0);

    private final Map<TableSet, ArrayDeque<LockClaim>> waitersByTables = new LinkedHashMap<>();
    private long arrivalCount;

    LockQueue(ByteKey key, LockClaim holder) {
        this.key = key;
        holders.add(holder);
    }

    boolean isEmpty() {
        return holders.isEmpty() && waitersByTables.isEmpty();
    }

    /** Makes {@code claim} a holder of its requested tables and returns true, or else makes it a waiter. */
    boolean acquire(LockClaim claim) {
        claim.arrivalNumber = arrivalCount++;
        claim.candidateTickCount = 0;
        if (holders.stream().noneMatch(holder -> isOwnLock(claim, holder))) {
            waitersByTables
                    .computeIfAbsent(claim.requestedTables, _ -> new ArrayDeque<>())
                    .addLast(claim);
        } else {
            waitingHolders.add(claim);
        }
        boolean isGranted = claim.equals(findGrantableClaim());
        if (isGranted) {
            grant(claim);
        }
        return isGranted;
    }

    /** Turns the next waiter that can proceed into a holder, and returns it. */
    @Nullable
    LockClaim grantNextClaim() {
        LockClaim claim = findGrantableClaim();
        if (claim != null) {
            grant(claim);
        }
        return claim;
    }

    void removeHolder(LockClaim claim) {
        holders.remove(claim);
    }

    void removeWaiter(LockClaim claim) {
        if (!waitingHolders.remove(claim)) {
            ArrayDeque<LockClaim> waiters = requireNonNull(waitersByTables.get(claim.requestedTables));
            waiters.remove(claim);
            if (waiters.isEmpty()) {
                waitersByTables.remove(claim.requestedTables);
            }
        }
    }

    List<LockId> listBlockers(LockClaim waiter) {
        List<LockId> blockers = new ArrayList<>(0);
        for (LockClaim holder : holders) {
            if (!isOwnLock(waiter, holder) && holder.getLockedTables(key).intersects(waiter.requestedTables)) {
                blockers.add(holder.ownerId);
            }
        }
        return blockers;
    }

    /** Returns the number of waiters that need one of {@code tables}. */
    int countWaiters(TableSet tables) {
        int waiterCount = 0;
        for (LockClaim holder : waitingHolders) {
            waiterCount += holder.requestedTables.intersects(tables) ? 1 : 0;
        }
        for (Map.Entry<TableSet, ArrayDeque<LockClaim>> waiters : waitersByTables.entrySet()) {
            waiterCount +=
                    waiters.getKey().intersects(tables) ? waiters.getValue().size() : 0;
        }
        return waiterCount;
    }

    void onTick() {
        listCandidates().forEach(claim -> claim.candidateTickCount++);
    }

    private static boolean isOwnLock(LockClaim waiter, LockClaim holder) {
        return holder.equals(waiter) || waiter.sharedLocks.contains(holder.ownerId);
    }

    private void grant(LockClaim claim) {
        removeWaiter(claim);
        if (claim.heldTables.isEmpty()) {
            holders.add(claim);
        }
    }

    private @Nullable LockClaim findGrantableClaim() {
        TableSet reservedTables = TableSet.EMPTY;
        for (LockClaim claim : listCandidates()) {
            boolean isNext = waitingHolders.contains(claim) || !claim.requestedTables.intersects(reservedTables);
            if (isNext && listBlockers(claim).isEmpty()) {
                return claim;
            }
            if (claim.candidateTickCount % RESERVATION_PERIOD_TICKS < RESERVATION_TICKS) {
                reservedTables = reservedTables.union(claim.requestedTables);
            }
        }
        return null;
    }

    /** Lists the waiters in the order of service, without those behind a claim for the same tables. */
    private List<LockClaim> listCandidates() {
        List<LockClaim> candidates = new ArrayList<>(waitingHolders.size() + waitersByTables.size());
        waitersByTables.values().forEach(waiters -> candidates.add(waiters.getFirst()));
        candidates.sort(ARRIVAL_ORDER);
        candidates.addAll(0, waitingHolders);
        return candidates;
    }
}
