package io.lockstep.replication.host;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.lockstep.replication.LogPosition;
import io.lockstep.replication.SnapshotWriter;
import io.lockstep.replication.StateMachine;
import io.lockstep.replication.raft.RaftMessage.SnapshotChunk;
import io.lockstep.replication.raft.RaftMessage.SnapshotRequest;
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
    private static final int RETRY_TICKS = 4;
    private static final int FIRST_CHUNK_TIMEOUT_TICKS = 20;
    private static final int CHUNK_TIMEOUT_TICKS = 50;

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
            requestChunk(host.random().nextLong(), 0);
        }
    }

    void tick() {
        if (request == null || writing) {
            return;
        }
        if (++silentTicks > (writer == null ? FIRST_CHUNK_TIMEOUT_TICKS : CHUNK_TIMEOUT_TICKS)) {
            abortTransfer();
        } else if (silentTicks % RETRY_TICKS == 0) {
            host.send(sourceId, state, request);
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
            requestChunk(chunk.transferId(), chunk.chunkIndex() + 1);
        }
    }

    private void onInstalled(SnapshotChunk lastChunk) {
        endTransfer();
        if (!closed) {
            replica.onSnapshotInstalled(lastChunk.position(), lastChunk.membership());
            applier.resumeAt(lastChunk.position());
        }
    }

    private void requestChunk(long transferId, long chunkIndex) {
        silentTicks = 0;
        request = new SnapshotRequest(log.groupId(), transferId, chunkIndex, getMinimumPosition());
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
