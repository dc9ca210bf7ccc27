package io.lockstep.gateway.write;

import io.lockstep.protocol.shard.ParameterBatch;
import io.lockstep.runtime.async.LoopFuture;
import java.util.List;

/** The rows of a {@link BatchTransaction}, in parts that take one request each. */
interface BatchRows {
    /** Returns the distinct keys in ascending order. */
    List<byte[]> listShardKeys();

    long getSizeBytes();

    int getPartCount();

    /** Returns the packed rows of a part. */
    LoopFuture<byte[]> readPart(int index);

    /** One part. */
    record InMemory(ParameterBatch batch) implements BatchRows {
        @Override
        public List<byte[]> listShardKeys() {
            return batch.listShardKeys();
        }

        @Override
        public long getSizeBytes() {
            return batch.sizeBytes();
        }

        @Override
        public int getPartCount() {
            return 1;
        }

        @Override
        public LoopFuture<byte[]> readPart(int index) {
            return LoopFuture.completedFuture(batch.toPackedRows());
        }
    }
}
