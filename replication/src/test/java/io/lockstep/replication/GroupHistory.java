package io.lockstep.replication;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What any replica of one group has ever applied. It checks Raft's safety properties as replicas report to it. */
final class GroupHistory {
    private final List<LogPosition> positions = new ArrayList<>(List.of(LogPosition.ZERO));
    private final List<Long> digests = new ArrayList<>(List.of(0L));
    private final Map<Long, Object> leadersByTerm = new HashMap<>();
    Membership committedMembership;
    int snapshotInstallCount;
    int snapshotChunkCount;
    int snapshotAbortCount;
    int confirmedReadCount;

    static long extendDigest(long digest, LogEntry entry) {
        return (digest * 31 + entry.term()) * 31 + Arrays.hashCode(entry.payload());
    }

    LogPosition lastPosition() {
        return positions.getLast();
    }

    boolean contains(LogPosition position) {
        return position.index() < positions.size()
                && positions.get((int) position.index()).equals(position);
    }

    int leaderCount() {
        return leadersByTerm.size();
    }

    void recordState(LogPosition position, long digest) {
        if (position.index() == positions.size()) {
            positions.add(position);
            digests.add(digest);
        }
        checkState(
                contains(position) && digests.get((int) position.index()) == digest,
                "replicas diverge at %s",
                position);
    }

    void checkEntry(LogEntry entry) {
        recordState(entry.position(), extendDigest(digests.get((int) entry.index() - 1), entry));
    }

    void recordLeader(long term, Object replica) {
        checkState(leadersByTerm.computeIfAbsent(term, _ -> replica).equals(replica), "two leaders in term %s", term);
    }
}
