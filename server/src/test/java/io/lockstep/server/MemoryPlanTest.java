package io.lockstep.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.lockstep.protocol.cluster.Role;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MemoryPlanTest {
    private static final long PROCESS_BYTES = 8L << 30;

    @Test
    void everySetOfRolesFitsInTheProcessAndLeavesRoomForTheCollector() {
        for (Set<Role> roles : Sets.powerSet(EnumSet.allOf(Role.class))) {
            var plan = new MemoryPlan(PROCESS_BYTES, List.copyOf(roles));
            MemoryPlan.Shares shares = plan.shares();
            long viewBytes = roles.contains(Role.VIEW) ? shares.viewCacheBytes() : 0;
            long retainedHeapBytes = roles.stream().mapToLong(shares::getBudget).sum()
                    - viewBytes
                    + shares.replicationBytes()
                    + shares.auditBytes();

            assertThat(shares.heapBytes() + viewBytes + plan.stateStoreBytes())
                    .as("roles %s", roles)
                    .isLessThan(PROCESS_BYTES * 9 / 10);
            assertThat(retainedHeapBytes).as("roles %s", roles).isLessThan(shares.heapBytes() * 3 / 4);
        }
    }
}
