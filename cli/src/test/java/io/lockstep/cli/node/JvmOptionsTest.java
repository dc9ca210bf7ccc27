package io.lockstep.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.protocol.cluster.Role;
import io.lockstep.server.MemoryPlan;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmOptionsTest {
    private final MemoryPlan memory = new MemoryPlan(8L << 30, List.of(Role.values()));

    @Test
    void onlyASmallNodeLimitsInlining() {
        assertThat(JvmOptions.listOptions(memory, 2))
                .contains("-XX:ActiveProcessorCount=2")
                .anyMatch(option -> option.contains("Inline"));
        assertThat(JvmOptions.listOptions(memory, 8))
                .containsAll(memory.toJvmOptions())
                .noneMatch(option -> option.contains("Inline"));
    }
}
