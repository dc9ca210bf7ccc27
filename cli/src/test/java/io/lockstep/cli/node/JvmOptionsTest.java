package io.lockstep.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.Role;
import io.lockstep.server.MemoryPlan;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmOptionsTest {
    private final MemoryPlan memory = new MemoryPlan(8L << 30, List.of(Role.values()));

    @Test
    void onlyASingleCoreNodeLimitsInlining() {
        assertThat(JvmOptions.listOptions(memory, 1))
                .contains("-XX:ActiveProcessorCount=1")
                .anyMatch(option -> option.contains("Inline"));
        assertThat(JvmOptions.listOptions(memory, 2))
                .containsAll(memory.toJvmOptions())
                .noneMatch(option -> option.contains("Inline"));
    }
}
