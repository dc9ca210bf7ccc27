package io.lockstep.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoterRemovalTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void remainingVoterLeadsAfterTheRemovalReachedOnlyOneReplica(int receiverId) {
        ScriptedGroup group = new ScriptedGroup(4);
        group.runElection(0, 1, 2, 3);
        group.assertGroupConverges();
        group.setTargetVoters(0, List.of(0, 1, 2));
        group.tickNode(0, 1);
        group.exchangeMessages(0, receiverId);

        for (int tick = 0; tick < 100; tick++) {
            IntStream.rangeClosed(1, 3).forEach(nodeId -> group.tickNode(nodeId, 1));
            group.exchangeMessages(1, 2, 3);
        }

        int leaderId = group.listLeaders().getLast();
        assertThat(leaderId).isIn(1, 2);
        LogPosition position = group.proposeCommand(leaderId, 1);
        group.exchangeMessages(1, 2);
        assertThat(group.isCommitted(position)).isTrue();
    }
}
