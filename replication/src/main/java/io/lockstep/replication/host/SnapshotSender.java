package io.lockstep.replication.host;

import io.lockstep.replication.Membership;
import io.lockstep.replication.SnapshotReader;
import io.lockstep.replication.StateMachine;
import io.lockstep.replication.raft.RaftMessage.ChunkState;
import io.lockstep.replication.raft.RaftMessage.SnapshotChunk;
import io.lockstep.replication.raft.RaftMessage.SnapshotRequest;
import io.lockstep.replication.raft.RaftMessage.SnapshotStatus;
import io.lockstep.replication.raft.ReplicaState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Serves snapshots of one group, one chunk per request, and reads each while the previous one travels. They hold only committed state, so any replica may. */
final class SnapshotSender {
    private static final int IDLE_TIMEOUT_TICKS = 100;

    private final RaftHost host;
    private final ReplicaState state;
    private final StateMachine stateMachine;
    private final EntryApplier applier;
    private final Map<Integer, Transfer> transfers = new TreeMap<>();

    SnapshotSender(RaftHost host, ReplicaState state, StateMachine stateMachine, EntryApplier applier) {
        this.host = host;
        this.state = state;
        this.stateMachine = stateMachine;
        this.applier = applier;
    }

    void onRequest(int receiverId, SnapshotRequest request) {
        Transfer transfer = transfers.get(receiverId);
        if (transfer == null || transfer.transferId != request.transferId()) {
            state.markCommitted(request.minimumPosition());
            if (request.chunkIndex() > 0) {
                sendStatus(receiverId, request, ChunkState.UNKNOWN_TRANSFER);
                return;
            }
            if (!applier.isStateUsable()
                    || applier.appliedPosition().index()
                            < request.minimumPosition().index()) {
                return;
            }
            if (transfer != null) {
                transfer.close();
            }
            transfer = new Transfer(receiverId, request.groupId(), request.transferId(), stateMachine.openSnapshot());
            transfers.put(receiverId, transfer);
        }
        transfer.sendChunk(request);
    }

    void tick() {
        for (Transfer transfer : List.copyOf(transfers.values())) {
            if (++transfer.idleTicks > IDLE_TIMEOUT_TICKS) {
                transfer.close();
            }
        }
    }

    void close() {
        List.copyOf(transfers.values()).forEach(Transfer::close);
    }

    private void sendStatus(int receiverId, SnapshotRequest request, ChunkState chunkState) {
        if (request.attempt() > 0) {
            host.send(receiverId, state, new SnapshotStatus(request.groupId(), request, chunkState));
        }
    }

    private final class Transfer {
        private final int receiverId;
        private final int groupId;
        private final long transferId;
        private final long snapshotId = host.random().nextLong();
        private final SnapshotReader reader;
        private final Membership membership;
        private @Nullable SnapshotChunk sentChunk;
        private @Nullable SnapshotChunk unsentChunk;
        private boolean isChunkRequested;
        private int servedAttempt;
        private int idleTicks;
        private boolean reading;
        private boolean closed;

        Transfer(int receiverId, int groupId, long transferId, SnapshotReader reader) {
            this.groupId = groupId;
            this.receiverId = receiverId;
            this.transferId = transferId;
            this.reader = reader;
            this.membership = state.getMembership(reader.position().index());
        }

        void sendChunk(SnapshotRequest request) {
            idleTicks = 0;
            long nextChunkIndex = getNextChunkIndex();
            if (sentChunk != null && request.chunkIndex() == sentChunk.chunkIndex()) {
                repeatChunkIfLost(request, sentChunk);
            } else if (request.chunkIndex() > nextChunkIndex) {
                sendStatus(receiverId, request, ChunkState.UNKNOWN_TRANSFER);
            } else if (request.chunkIndex() == nextChunkIndex && isChunkRequested) {
                sendStatus(receiverId, request, ChunkState.READING);
            } else if (request.chunkIndex() == nextChunkIndex) {
                isChunkRequested = true;
                servedAttempt = request.attempt();
                advanceTransfer();
            }
        }

        private long getNextChunkIndex() {
            return sentChunk == null ? 0 : sentChunk.chunkIndex() + 1;
        }

        private void advanceTransfer() {
            if (isChunkRequested && unsentChunk != null) {
                sentChunk = unsentChunk;
                unsentChunk = null;
                isChunkRequested = false;
                host.send(receiverId, state, sentChunk);
            }
            if (!reading && unsentChunk == null && (sentChunk == null || !sentChunk.last())) {
                reading = true;
                reader.readChunk((bytes, last) -> onChunkRead(new SnapshotChunk(
                        groupId,
                        transferId,
                        snapshotId,
                        getNextChunkIndex(),
                        reader.position(),
                        membership,
                        bytes,
                        last)));
            }
        }

        private void repeatChunkIfLost(SnapshotRequest request, SnapshotChunk chunk) {
            if (request.attempt() == 0 || request.attempt() > servedAttempt) {
                servedAttempt = request.attempt();
                host.send(receiverId, state, chunk);
            } else {
                sendStatus(receiverId, request, ChunkState.SENT);
            }
        }

        void close() {
            transfers.remove(receiverId);
            closed = true;
            if (!reading) {
                reader.close();
            }
        }

        private void onChunkRead(SnapshotChunk chunk) {
            reading = false;
            if (closed) {
                reader.close();
            } else {
                unsentChunk = chunk;
                advanceTransfer();
            }
        }
    }
}
