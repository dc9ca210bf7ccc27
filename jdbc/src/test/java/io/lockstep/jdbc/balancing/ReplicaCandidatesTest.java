package io.lockstep.jdbc.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaCandidatesTest {
    private static final List<Integer> REPLICAS = List.of(0, 1, 2, 3, 4);

    @Test
    void onlyTheClientsOfALostReplicaMoveAndTheySpreadEvenly() {
        int[] clientCounts = new int[REPLICAS.size()];
        for (int client = 0; client < 20; client++) {
            int before = ReplicaCandidates.selectCandidates(REPLICAS, client, replica -> true)
                    .get(0);
            List<Integer> after = ReplicaCandidates.selectCandidates(REPLICAS, client, replica -> replica != 2);

            assertThat(after).hasSize(3).doesNotContain(2);
            assertThat(before).isIn(2, after.get(0));
            clientCounts[after.get(0)]++;
        }
        assertThat(clientCounts).containsExactly(5, 5, 0, 5, 5);
    }
}
