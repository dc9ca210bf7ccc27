package io.lockstep.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RouteTest {
    @Test
    void spreadsOnlyTheHotKeyOfAViewOverAllReplicas() {
        Route view = Route.parse("view 1 0,1;1,2").orElseThrow();
        Route shard = Route.parse("shard 1 0;1").orElseThrow();
        for (long key = 1; key < 2000; key++) {
            assertThat(view.selectNodes(key)).isIn(List.of(0, 1), List.of(1, 2), List.of(0, 1, 1, 2));
            view.selectNodes(0L);
            assertThat(shard.selectNodes(0L)).hasSize(1);
        }
        assertThat(view.selectNodes(0L)).containsOnly(0, 1, 2);
        assertThat(view.selectNodes(1L)).hasSize(2);
    }
}
