package io.lockstep.jdbc.balancing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeLatencyTest {
    private static final long MILLISECOND = MILLISECONDS.toNanos(1);

    private final NodeLatency preferred = new NodeLatency();
    private final NodeLatency alternative = new NodeLatency();
    private long nowNanos;

    @Test
    void keepsThePreferredNodeWhileItIsFast() {
        assertThat(countPreferredReads(1000, MILLISECOND)).isEqualTo(1000);
    }

    @Test
    void probesASlowNodeRarelyAndReturnsAfterItRecovers() {
        assertThat(countPreferredReads(10_000, 200 * MILLISECOND)).isBetween(2, 20);
        assertThat(countPreferredReads(10_000, MILLISECOND)).isGreaterThan(8000);
    }

    @Test
    void avoidsAPausedNodeBeforeItsFirstResponse() {
        preferred.recordStart(nowNanos);
        nowNanos += 10 * MILLISECOND;
        assertThat(countPreferredReads(10_000, MILLISECOND)).isZero();
    }

    @Test
    void nodeThatTheClusterReportsAsSlowIsUsedOnlyWhenTheOtherIsOverloaded() {
        preferred.setSlow(true);
        assertThat(countPreferredReads(10_000, MILLISECOND)).isZero();

        alternative.recordStart(nowNanos);
        nowNanos += 60 * MILLISECOND;
        assertThat(countPreferredReads(1, MILLISECOND)).isOne();
    }

    @Test
    void slowNodesAreAvoidedOnlyWhileTheyAreNoMajority() {
        NodeLatency third = new NodeLatency();
        List<NodeLatency> nodes = List.of(preferred, alternative, third);
        preferred.setSlow(true);
        assertThat(NodeLatency.listResponsive(nodes, node -> node, nowNanos)).containsExactly(alternative, third);

        alternative.setSlow(true);
        assertThat(NodeLatency.listResponsive(nodes, node -> node, nowNanos)).isEqualTo(nodes);
    }

    private int countPreferredReads(int readCount, long preferredLatencyNanos) {
        int preferredCount = 0;
        for (int i = 0; i < readCount; i++) {
            long startNanos = nowNanos;
            NodeLatency chosen = NodeLatency.listResponsive(List.of(preferred, alternative), node -> node, startNanos)
                    .get(0);
            chosen.recordStart(startNanos);
            nowNanos += chosen.equals(preferred) ? preferredLatencyNanos : MILLISECOND;
            chosen.recordEnd(startNanos, nowNanos);
            preferredCount += chosen.equals(preferred) ? 1 : 0;
        }
        return preferredCount;
    }
}
