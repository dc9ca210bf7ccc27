package io.lockstep.replication.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.lockstep.replication.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Chooses a leader's next step toward the target voters. Each step adds or removes at most one voter. */
final class MembershipPlanner {
    private final ReplicaState state;
    private final Map<Integer, FollowerProgress> followers;
    private List<Integer> targetVoters = List.of();

    MembershipPlanner(ReplicaState state, Map<Integer, FollowerProgress> followers) {
        this.state = state;
        this.followers = followers;
    }

    void setTargetVoters(List<Integer> voters) {
        targetVoters = ImmutableList.sortedCopyOf(state.excludeLostNodes(voters));
    }

    /** Returns the current membership if no step is needed or possible now. */
    Membership planNextMembership() {
        Membership current = state.latestMembership();
        List<Integer> voters = state.voters();
        if (current.isStable() && current.voters().equals(targetVoters)) {
            return current;
        }
        List<Integer> learners = targetVoters.isEmpty() ? current.learners() : subtract(targetVoters, voters);
        Membership sameQuorum = new Membership(voters, learners, List.of());
        if (targetVoters.isEmpty() || !sameQuorum.equals(current)) {
            return sameQuorum;
        }
        if (hasSurplusVoters()) {
            List<Integer> surplus = new ArrayList<>(subtract(voters, targetVoters));
            surplus.sort(Comparator.comparing(this::isCaughtUp));
            for (int voter : surplus) {
                List<Integer> remaining = subtract(voters, List.of(voter));
                if (voter != state.nodeId && ReplicaState.isMajority(remaining, this::isCaughtUp)) {
                    return new Membership(remaining, learners, List.of(voter));
                }
            }
        }
        for (int learner : learners) {
            if (isCaughtUp(learner)) {
                List<Integer> extended = new ArrayList<>(voters);
                extended.add(learner);
                return new Membership(extended, subtract(learners, List.of(learner)), List.of());
            }
        }
        return current;
    }

    /** Returns the voter that should lead instead, if this leader is itself to be removed. */
    Optional<Integer> chooseSuccessor() {
        if (targetVoters.contains(state.nodeId) || !hasSurplusVoters()) {
            return Optional.empty();
        }
        return state.voters().stream()
                .filter(targetVoters::contains)
                .filter(this::isCaughtUp)
                .findFirst();
    }

    private boolean hasSurplusVoters() {
        return state.voters().size() > targetVoters.size();
    }

    private boolean isCaughtUp(int nodeId) {
        return nodeId == state.nodeId || requireNonNull(followers.get(nodeId)).isCaughtUp();
    }

    private static List<Integer> subtract(List<Integer> nodeIds, List<Integer> excluded) {
        return nodeIds.stream().filter(nodeId -> !excluded.contains(nodeId)).toList();
    }
}
