package io.lockstep.replication.raft;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the restart rule stores for one replica, beside its log.
 *
 * @param tokens the highest known token of each node, by ascending node id
 * @param expectsEmptyLog whether an empty log is no loss, because the group is being created or an operator accepts it
 */
public record RecoveryRecord(List<FencingToken> tokens, boolean expectsEmptyLog) {
    public static final RecoveryRecord EMPTY = new RecoveryRecord(List.of(), false);

    /** Holds the record of one replica. A change is visible at once and becomes durable later. */
    public interface Store {
        RecoveryRecord getRecord();

        /** Calls {@link RaftReplica#answerHeldQueries} once {@code record} is durable. */
        void saveRecord(RecoveryRecord record);

        boolean isDurable();
    }

    @Nullable
    FencingToken findToken(int nodeId) {
        for (FencingToken token : tokens) {
            if (token.nodeId() == nodeId) {
                return token;
            }
        }
        return null;
    }

    RecoveryRecord withToken(FencingToken token) {
        return new RecoveryRecord(
                Stream.concat(tokens.stream().filter(other -> other.nodeId() != token.nodeId()), Stream.of(token))
                        .sorted(Comparator.comparingInt(FencingToken::nodeId))
                        .toList(),
                expectsEmptyLog);
    }
}
