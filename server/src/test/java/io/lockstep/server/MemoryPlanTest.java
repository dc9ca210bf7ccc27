package io.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.lockstep.pgwire.PgConnection;
import io.lockstep.protocol.cluster.Role;
import io.lockstep.sql.type.Values;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryPlanTest {
    @Test
    void theSharesOfEverySizeAndSetOfRolesAddUp() {
        for (long processBytes : List.of(512L << 20, 1L << 30, 2L << 30, 8L << 30, 256L << 30)) {
            for (Set<Role> roles : Sets.powerSet(EnumSet.allOf(Role.class))) {
                assertSharesAddUp(new MemoryPlan(processBytes, List.copyOf(roles)));
            }
        }
    }

    @Test
    void aNodeOf1gHasRoomForEachDocumentedLimit() {
        MemoryPlan.Shares shares = new MemoryPlan(1L << 30, List.of(Role.values())).shares();
        assertThat(shares.getCapacityBytes(MemoryPlan.Pool.COMPUTATIONS)).isGreaterThan(3L * Values.MAX_TEXT_LENGTH);
        assertThat(shares.getCapacityBytes(MemoryPlan.Pool.SESSIONS) * 7 / 8)
                .isGreaterThan(2L * PgConnection.MAX_MESSAGE_BYTES);
    }

    @Test
    void viewsGetAGrowingShareOfALargeNode() {
        MemoryPlan.Shares allRoles = new MemoryPlan(32L << 30, List.of(Role.values())).shares();
        MemoryPlan.Shares dedicated = new MemoryPlan(32L << 30, List.of(Role.VIEW)).shares();

        assertThat(allRoles.viewCacheBytes()).isGreaterThan((32L << 30) / 3);
        assertThat(dedicated.viewCacheBytes()).isGreaterThan((32L << 30) * 55 / 100);
    }

    /** Otherwise data that an earlier release could hold would no longer open. */
    @Test
    void noCacheOrLimitOfDataIsBelowItsProportionalSize() {
        for (Set<Role> roles : Sets.powerSet(EnumSet.allOf(Role.class))) {
            for (long gibibytes : List.of(8L, 9L, 16L, 32L, 256L)) {
                MemoryPlan.Shares shares = new MemoryPlan(gibibytes << 30, List.copyOf(roles)).shares();
                MemoryPlan.Shares proportional = new MemoryPlan.Shares(shares.dataBytes(), shares.roles());

                assertThat(shares.getBudget(Role.SHARD)).isEqualTo(proportional.getBudget(Role.SHARD));
                assertThat(shares.getBudget(Role.PROJECTOR)).isEqualTo(proportional.getBudget(Role.PROJECTOR));
                assertThat(shares.viewCacheBytes()).isGreaterThanOrEqualTo(proportional.viewCacheBytes());
                assertThat(shares.viewUnevictableBytes())
                        .as("%s", shares)
                        .isGreaterThanOrEqualTo(proportional.viewUnevictableBytes());
            }
        }
    }

    private static void assertSharesAddUp(MemoryPlan plan) {
        MemoryPlan.Shares shares = plan.shares();
        long viewBytes = plan.roles().contains(Role.VIEW) ? shares.viewCacheBytes() : 0;
        assertThat(shares.heapBytes() + viewBytes + plan.stateStoreBytes())
                .as("%s", plan)
                .isLessThan(plan.processBytes() * 9 / 10);
        assertThat(shares.assignedHeapBytes()).as("%s", plan).isLessThan(shares.heapBytes() * 3 / 4);
        assertThat(shares.assignedHeapBytes() + shares.reserveBytes() + shares.collectorBytes())
                .as("%s", plan)
                .isEqualTo(shares.heapBytes());
        for (Role role : Role.values()) {
            assertThat(Stream.of(MemoryPlan.Pool.values())
                            .filter(pool -> pool.role() == role)
                            .mapToLong(shares::getCapacityBytes)
                            .sum())
                    .as("pools of %s in %s", role, plan)
                    .isLessThanOrEqualTo(shares.getBudget(role));
        }
    }
}
