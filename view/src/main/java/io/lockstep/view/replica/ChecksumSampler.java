package io.lockstep.view.replica;

import io.lockstep.protocol.view.ReplicaChecksum;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.view.table.IndexTables;
import org.jspecify.annotations.Nullable;

/** Keeps the checksum that a replica had at a recent cut, for the audit to compare with the shards' logs. */
final class ChecksumSampler {
    private final ReplicaId replica;
    private final IndexTables tables;
    private final long firstEpoch;
    private long epoch;
    private long cut = ReplicaChecksum.NO_CUT;
    private long sum;

    /** {@code firstEpoch} is random, because the sum of each writer starts at zero. */
    ChecksumSampler(ReplicaId replica, IndexTables tables, long firstEpoch) {
        this.replica = replica;
        this.tables = tables;
        this.firstEpoch = firstEpoch;
    }

    /** Call it only while the tables hold exactly their applied cut. An error row stands for rows that the sum lacks. */
    void takeSample() {
        if (!tables.mayHaveErrors()) {
            epoch = firstEpoch + tables.getChecksum().getWideRowCount();
            cut = tables.getAppliedCut();
            sum = tables.getChecksum().getSum();
        }
    }

    @Nullable
    ReplicaChecksum findLastSample() {
        return tables.getChecksum().hasTerms() ? new ReplicaChecksum(replica, epoch, cut, sum) : null;
    }
}
