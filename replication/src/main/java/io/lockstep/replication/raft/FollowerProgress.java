package io.lockstep.replication.raft;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.raft.RaftMessage.Append;
import io.lockstep.replication.raft.RaftMessage.AppendAccepted;
import io.lockstep.replication.raft.RaftMessage.AppendRejected;
import io.lockstep.runtime.SilenceTimer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The leader's replication stream to one follower. A follower that keeps up gets its entries through the {@link
 * EntryChannel} that all groups share. Otherwise they are pipelined in appends, within a byte window. After a rejection
 * the leader probes with empty appends until it has found the end of the matching prefix.
 */
final class FollowerProgress {
    static final int MAX_APPEND_BYTES = 128 << 10;

    /** Small, because all groups of a node share one connection to the follower. */
    private static final int MAX_IN_FLIGHT_BYTES = 512 << 10;

    private static final int ENTRY_OVERHEAD_BYTES = 16;

    /** The channel carries no commit index. A heartbeat after this many bytes bounds what a follower applies at once. */
    private static final int MAX_BYTES_WITHOUT_COMMIT_INDEX = 32 << 10;

    private final ReplicaState state;
    private final RaftLog log;
    private final int nodeId;
    private final SilenceTimer silence;
    private final Queue<InFlightAppend> inFlightAppends = new ArrayDeque<>();
    /** Null from a refusal until the next tick, so that appends handle whatever state the follower is in. */
    private @Nullable EntryChannel channel;

    private ChannelCallback channelCallback;
    private int bytesWithoutCommitIndex;
    private long inFlightBytes;
    private long nextIndex;

    /** The end of the prefix that the follower has fsynced. Unlike in plain Raft, it falls after a disk rollback. */
    private long matchIndex;

    private long readRound;
    private long acknowledgedReadRound;
    private boolean hasRecentDiskFault;
    private long commitIndexAtLastTick;
    private long caughtUpIndex;
    private DiskHealth diskHealth = DiskHealth.MODERATE;
    private boolean heartbeatDue = true;
    private boolean probing;
    private boolean reading;
    private boolean electable;
    private boolean transferTarget;
    private boolean closed;

    private record InFlightAppend(long lastIndex, long byteCount) {}

    FollowerProgress(ReplicaState state, int nodeId) {
        this.state = state;
        this.log = state.log;
        this.nodeId = nodeId;
        this.silence = new SilenceTimer(state.listener.getPeerHealth());
        this.channel = state.listener.getEntryChannel(nodeId);
        this.channelCallback = new ChannelCallback();
        this.nextIndex = log.lastIndex() + 1;
        this.commitIndexAtLastTick = state.commitIndex();
        this.caughtUpIndex = state.commitIndex();
    }

    int nodeId() {
        return nodeId;
    }

    long matchIndex() {
        return matchIndex;
    }

    long acknowledgedReadRound() {
        return acknowledgedReadRound;
    }

    long silentTicks() {
        return silence.getSilentTicks();
    }

    DiskHealth getDiskHealth() {
        return diskHealth;
    }

    /** Like {@link #getDiskHealth}, and counts a disk that has only just recovered as slow. */
    DiskHealth getRecentDiskHealth() {
        return diskHealth.includeRecentFault(hasRecentDiskFault);
    }

    boolean isResponsive() {
        return !silence.getState().isSilent();
    }

    /** Returns whether the follower could lead, and lags the commit index by at most two ticks. */
    boolean isCaughtUp() {
        return isResponsive() && electable && !probing && matchIndex >= caughtUpIndex;
    }

    void tick() {
        silence.tick(nodeId);

        channel = state.listener.getEntryChannel(nodeId);
        heartbeatDue = true;
        caughtUpIndex = commitIndexAtLastTick;
        commitIndexAtLastTick = state.commitIndex();
    }

    /** The leader needs the acknowledgement of an entry that has already committed only from its successor. */
    void setTransferTarget(boolean isTarget) {
        transferTarget = isTarget;
    }

    void requestHeartbeat() {
        heartbeatDue = true;
    }

    void close() {
        closed = true;
    }

    void sendAppends(long throughIndex, long currentReadRound) {
        heartbeatDue |= currentReadRound > readRound;
        readRound = currentReadRound;
        if (nextIndex <= log.baseIndex()) {
            startProbing(log.baseIndex());
        }
        while (nextIndex <= throughIndex && trySendThroughChannel()) {
            nextIndex++;
        }
        while (!probing && !reading && nextIndex <= throughIndex && inFlightBytes < MAX_IN_FLIGHT_BYTES) {
            reading = true;
            log.read(nextIndex, throughIndex, MAX_APPEND_BYTES, this::onEntriesRead);
        }
        if (heartbeatDue) {
            // It names the last entry sent, so the follower rejects it if an append was lost.
            sendAppend(List.of());
        }
    }

    void onAccepted(AppendAccepted accepted) {
        checkState(
                accepted.verifiedIndex() <= log.lastIndex(),
                "%s received %s beyond the end of its log",
                state,
                accepted);
        silence.recordMessage();
        electable = accepted.electable();
        diskHealth = accepted.diskHealth();
        hasRecentDiskFault = accepted.hasRecentDiskFault();
        acknowledgedReadRound = Math.max(acknowledgedReadRound, accepted.readRound());
        matchIndex = Math.max(matchIndex, accepted.durableIndex());
        if (accepted.verifiedIndex() >= nextIndex - 1) {
            probing = false;
            nextIndex = accepted.verifiedIndex() + 1;
        }
        while (!inFlightAppends.isEmpty() && inFlightAppends.element().lastIndex() <= accepted.durableIndex()) {
            inFlightBytes -= inFlightAppends.remove().byteCount();
        }
    }

    void onRejected(AppendRejected rejected) {
        silence.recordMessage();
        long rejectedIndex = rejected.rejectedIndex();
        boolean stale = rejectedIndex == 0 || (probing ? rejectedIndex != nextIndex - 1 : rejectedIndex >= nextIndex);
        if (stale) {
            return;
        }
        // A follower that restarted with an old disk no longer holds what it acknowledged.
        matchIndex = Math.min(matchIndex, rejected.hintIndex());
        startProbing(Math.min(rejected.hintIndex(), rejectedIndex - 1));
        // After a mismatch at the base, the follower fetches a snapshot, and regular heartbeats poll for its end.
        heartbeatDue |= rejectedIndex > log.baseIndex();
    }

    /** Disregards the responses to all entries that the channel has carried so far. */
    void onProcessReplaced() {
        channelCallback = new ChannelCallback();
    }

    /** The channel must not overtake an append, and cannot name the term of the previous entry. */
    private boolean trySendThroughChannel() {
        if (channel == null
                || probing
                || reading
                || inFlightBytes > 0
                || !isResponsive()
                || log.getTerm(nextIndex - 1) != state.term()
                || !channel.trySend(state.groupId, log, nextIndex, channelCallback)) {
            return false;
        }
        bytesWithoutCommitIndex += log.getEntryBytes(nextIndex);
        heartbeatDue |= bytesWithoutCommitIndex >= MAX_BYTES_WITHOUT_COMMIT_INDEX;
        return true;
    }

    private void startProbing(long previousIndex) {
        probing = true;
        nextIndex = previousIndex + 1;
        inFlightAppends.clear();
        inFlightBytes = 0;
    }

    private void onEntriesRead(List<LogEntry> entries) {
        reading = false;
        if (closed || probing || entries.isEmpty() || entries.getFirst().index() != nextIndex) {
            return;
        }
        sendAppend(entries);
        long byteCount = 0;
        for (LogEntry entry : entries) {
            byteCount += entry.payload().length + ENTRY_OVERHEAD_BYTES;
        }
        nextIndex += entries.size();
        inFlightAppends.add(new InFlightAppend(nextIndex - 1, byteCount));
        inFlightBytes += byteCount;
    }

    private void sendAppend(List<LogEntry> entries) {
        heartbeatDue = false;
        bytesWithoutCommitIndex = 0;
        LogPosition previous = log.getPosition(nextIndex - 1);
        boolean atLogStart = previous.index() == log.baseIndex();
        state.send(
                nodeId,
                new Append(state.groupId, state.term(), previous, atLogStart, entries, state.commitIndex(), readRound));
    }

    private final class ChannelCallback implements EntryChannel.Callback {
        private final @Nullable FencingToken token = state.findToken(nodeId);

        @Override
        public boolean acceptsResponseFrom(long processId) {
            return processId == FencingToken.NO_PROCESS_ID
                    || (equals(channelCallback) && token != null && token.processId() == processId);
        }

        @Override
        public void onEntryDurable(long index) {
            matchIndex = Math.max(matchIndex, index);
            if (!closed && (index > state.commitIndex() || transferTarget)) {
                state.listener.onFollowerResponded();
            }
        }

        @Override
        public void onEntryRefused(long index) {
            if (!closed && !probing && index > matchIndex && index < nextIndex) {
                channel = null;
                startProbing(index - 1);
                heartbeatDue = true;
                state.listener.onFollowerResponded();
            }
        }
    }
}
