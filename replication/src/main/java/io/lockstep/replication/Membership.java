package io.lockstep.replication;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;

/**
 * The replicas of a group, as sorted node ids.
 *
 * @param learners replicas that receive the log but do not vote yet
 * @param outgoingVoters voters whose removal is not known to be committed; a restarting replica still queries them
 */
public record Membership(List<Integer> voters, List<Integer> learners, List<Integer> outgoingVoters) {
    public Membership {
        voters = ImmutableList.sortedCopyOf(voters);
        learners = ImmutableList.sortedCopyOf(learners);
        outgoingVoters = ImmutableList.sortedCopyOf(outgoingVoters);
    }

    public static Membership ofVoters(List<Integer> voters) {
        return new Membership(voters, List.of(), List.of());
    }

    /** Returns whether no change is in progress, so that every node outside {@link #voters} may drop its replica. */
    public boolean isStable() {
        return learners.isEmpty() && outgoingVoters.isEmpty();
    }

    /** Returns every node that must host a replica. */
    public List<Integer> listNodeIds() {
        return ImmutableList.sortedCopyOf(Iterables.concat(voters, learners, outgoingVoters));
    }
}
