package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.LockId;
import io.lockstep.shard.execution.TableSet;
import io.lockstep.storage.ByteKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class LockTableTest {
    private static final TableSet FIRST = new TableSet(1);
    private static final TableSet SECOND = new TableSet(2);
    private static final TableSet BOTH = new TableSet(1, 2);

    private final LockTable locks = new LockTable();
    private long claimCount;

    @Test
    void requestForTwoTablesIsNotOvertakenByShortTransactions() {
        LockClaim holder = createClaim(FIRST, 0);
        LockClaim waiter = createClaim(BOTH, 0);
        LockClaim later = createClaim(SECOND, 0);

        locks.release(holder);

        assertThat(waiter.isWaiting()).isFalse();
        assertThat(locks.listBlockers(later)).containsExactly(waiter.ownerId);
    }

    @Test
    void waitingRequestBlocksNeitherTheHolderNorAnUnrelatedTableForLong() {
        LockClaim holder = createClaim(FIRST, 0);
        LockClaim waiter = createClaim(new TableSet(1, 2, 3), 0);
        LockClaim later = createClaim(SECOND, 0);

        assertThat(locks.acquire(holder, new TableSet(3), () -> {})).isTrue();
        locks.onTick();
        locks.onTick();

        assertThat(later.isWaiting()).isFalse();
        assertThat(locks.listBlockers(waiter)).containsExactly(holder.ownerId, later.ownerId);
    }

    @Test
    void randomClaimsExcludeEachOtherAndSingleRequestsNeverDeadlock() {
        RandomGenerator random = new SplittableRandom(1);
        List<TableSet> tableSets = List.of(FIRST, SECOND, BOTH, new TableSet(3), new TableSet(2, 3));
        for (int round = 0; round < 500; round++) {
            List<LockClaim> claims = new ArrayList<>();
            for (int step = 0; step < 40; step++) {
                TableSet tables = tableSets.get(random.nextInt(tableSets.size()));
                LockClaim claim = claims.isEmpty() ? null : claims.get(random.nextInt(claims.size()));
                switch (claim == null ? 0 : random.nextInt(6)) {
                    case 0, 1 ->
                        claims.add(createClaim(
                                tables,
                                random.ints(random.nextInt(1, 3), 0, 3)
                                        .sorted()
                                        .distinct()
                                        .toArray()));
                    case 2 -> locks.acquire(claim, claim.keys.length == 1 ? tables : claim.requestedTables, () -> {});
                    case 3 -> locks.cancelWait(claim);
                    case 4 -> locks.release(claim);
                    default -> locks.onTick();
                }
                assertExclusive(claims);
            }
            claims.stream().filter(claim -> !claim.heldTables.isEmpty()).forEach(locks::release);
            for (int pass = 0; pass < claims.size(); pass++) {
                claims.stream().filter(claim -> !claim.isWaiting()).forEach(locks::release);
            }
            assertThat(claims).allMatch(claim -> claim.requestedTables.isEmpty());
        }
    }

    private static void assertExclusive(List<LockClaim> claims) {
        Map<ByteKey, TableSet> lockedTables = new HashMap<>();
        for (LockClaim claim : claims) {
            for (ByteKey key : claim.keys) {
                assertThat(claim.getLockedTables(key).intersects(lockedTables.getOrDefault(key, TableSet.EMPTY)))
                        .isFalse();
                lockedTables.merge(key, claim.getLockedTables(key), TableSet::union);
            }
        }
    }

    private LockClaim createClaim(TableSet tables, int... keys) {
        LockClaim claim = new LockClaim(
                new LockId.Rows(1, ++claimCount),
                Arrays.stream(keys).mapToObj(key -> new byte[] {(byte) key}).toList());
        locks.acquire(claim, tables, () -> {});
        return claim;
    }
}
