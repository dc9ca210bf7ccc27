package io.lockstep.replication.host;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.replication.SnapshotWriter;
import io.lockstep.replication.StateMachine;
import io.lockstep.replication.raft.RaftMessage.SnapshotChunk;
import io.lockstep.replication.raft.RaftMessage.SnapshotRequest;
import io.lockstep.replication.raft.RaftMessage.SnapshotStatus;
import io.lockstep.replication.raft.RaftReplica;
import io.lockstep.replication.raft.ReplicaState;
import io.lockstep.replication.wal.GroupLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches a snapshot from a peer and installs it. The log is reset only after the new state is durable, so a replica
 * never acknowledges a position whose state it does not hold.
 */
final class SnapshotReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);
    private static final int POLL_TICKS = 4;

    /** The polls during a write only keep the sender from closing the snapshot. */
    private static final int POLL_TICKS_WHILE_WRITING = 20;

    // These apply while another source is likely to do better.
    private static final int FIRST_CHUNK_TIMEOUT_TICKS = 20;
    private static final int CHUNK_TIMEOUT_TICKS = 50;

    /** Long, because on a slow link the responses wait behind the chunks of all transfers. */
    private static final int SILENCE_TIMEOUT_TICKS = 600;

    private final RaftHost host;
    private final ReplicaState state;
    private final GroupLog log;
    private final RaftReplica replica;
    private final StateMachine stateMachine;
    private final EntryApplier applier;
    /** The outstanding request, or null if no transfer is in progress. */
    private @Nullable SnapshotRequest request;

    private @Nullable SnapshotWriter writer;
    private long snapshotId;
    private int sourceId;
    private int silentTicks;
    private int ticksSinceRequest;

    /** Whether the source has led the group or has responded in this transfer, and so is known to have a replica. */
    private boolean isSourceConfirmed;

    private boolean writing;
    private boolean closed;

    SnapshotReceiver(
            RaftHost host,
            ReplicaState state,
            GroupLog log,
            RaftReplica replica,
            StateMachine stateMachine,
            EntryApplier applier) {
        this.host = host;
        this.state = state;
        this.log = log;
        this.replica = replica;
        this.stateMachine = stateMachine;
        this.applier = applier;
    }

    /** Has no effect while this group, or too many others, are in a transfer. The next heartbeat repeats the call. */
    void startTransfer(int nodeId) {
        if (request == null && nodeId != host.nodeId() && host.snapshotPermits().tryAcquire()) {
            sourceId = nodeId;
            isSourceConfirmed = nodeId == replica.leaderId();
            requestChunk(host.random().nextLong(), 0, 1);
        }
    }

    void tick() {
        if (request == null) {
            return;
        }
        if (!writing && ++silentTicks > getTimeoutTicks()) {
            abortTransfer();
        } else if (++ticksSinceRequest % (writing ? POLL_TICKS_WHILE_WRITING : POLL_TICKS) == 0) {
            host.send(sourceId, state, request);
        }
    }

    private int getTimeoutTicks() {
        if (isSourceConfirmed && !hasOtherLeader()) {
            return SILENCE_TIMEOUT_TICKS;
        }
        return writer == null ? FIRST_CHUNK_TIMEOUT_TICKS : CHUNK_TIMEOUT_TICKS;
    }

    private boolean hasOtherLeader() {
        return replica.leaderId() != ReplicatedGroup.NO_LEADER && replica.leaderId() != sourceId;
    }

    void onStatus(SnapshotStatus status) {
        if (request == null || writing || !request.equals(status.request())) {
            return;
        }
        isSourceConfirmed = true;
        switch (status.chunkState()) {
            // A source whose disk has stalled reads forever, but loses its leadership.
            case READING -> silentTicks = hasOtherLeader() ? silentTicks : 0;
            case SENT -> requestChunk(request.transferId(), request.chunkIndex(), request.attempt() + 1);
            case UNKNOWN_TRANSFER -> abortTransfer();
        }
    }

    void onChunk(SnapshotChunk chunk) {
        if (request == null
                || writing
                || chunk.transferId() != request.transferId()
                || chunk.chunkIndex() != request.chunkIndex()) {
            return;
        }
        if (writer == null) {
            if (!isSnapshotNeeded(chunk.position())) {
                abortTransfer();
                return;
            }
            LOG.info("Group {} installs a snapshot at {} from node {}", log.groupId(), chunk.position(), sourceId);
            replica.cancelElection();
            applier.suspend();
            writer = stateMachine.installSnapshot(chunk.position());
            snapshotId = chunk.snapshotId();
        } else if (chunk.snapshotId() != snapshotId) {
            abortTransfer();
            return;
        }
        isSourceConfirmed = true;
        writing = true;
        writer.writeChunk(chunk.bytes(), () -> onChunkWritten(chunk));
    }

    void close() {
        closed = true;
        if (request != null && !writing) {
            abortTransfer();
        }
    }

    private boolean isSnapshotNeeded(LogPosition position) {
        return replica.leader() == null
                && position.index() >= getMinimumPosition().index()
                && (applier.appliedPosition().index() < log.baseIndex() || !log.contains(position));
    }

    private LogPosition getMinimumPosition() {
        return Comparators.max(applier.appliedPosition(), log.basePosition());
    }

    private void onChunkWritten(SnapshotChunk chunk) {
        if (closed) {
            abortTransfer();
        } else if (chunk.last()) {
            requireNonNull(writer).finish(() -> onInstalled(chunk));
        } else {
            writing = false;
            requestChunk(chunk.transferId(), chunk.chunkIndex() + 1, 1);
        }
    }

    private void onInstalled(SnapshotChunk lastChunk) {
        endTransfer();
        if (!closed) {
            replica.onSnapshotInstalled(lastChunk.position(), lastChunk.membership());
            applier.resumeAt(lastChunk.position());
        }
    }

    private void requestChunk(long transferId, long chunkIndex, int attempt) {
        silentTicks = 0;
        ticksSinceRequest = 0;
        request = new SnapshotRequest(log.groupId(), transferId, chunkIndex, getMinimumPosition(), attempt);
        host.send(sourceId, state, request);
    }

    private void abortTransfer() {
        // The state of a removed replica is already deleted, and a new replica of the group may have replaced it.
        if (writer != null && !closed) {
            writer.abort();
            applier.resumeAt(LogPosition.ZERO);
        }
        endTransfer();
    }

    private void endTransfer() {
        request = null;
        writer = null;
        writing = false;
        host.snapshotPermits().release();
    }
}
