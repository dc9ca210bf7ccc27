package io.lockstep.protocol.shard;

import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.memory.LruCache;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends the responses of one lane's leaders, in one batch per client and loop iteration. Numbers are varints.
 *
 * <pre>
 * response  term, sequence, kind (1), [shard id, index, change bytes, count, (row count, packed rows)*]
 * </pre>
 */
public final class ResponseSender {
    static final int NOT_COMMITTED = 0;
    static final int COMMITTED = 1;

    /** The result is the batch's next failure. */
    static final int FAILED = 2;

    private static final int MAX_CLIENT_COUNT = 1024;
    private static final int ESTIMATED_ERROR_BYTES = 1024;

    private final Endpoint endpoint;

    /** An evicted writer still sends what it has. */
    private final LruCache<Address, Writer> writers = new LruCache<>(MAX_CLIENT_COUNT);

    public ResponseSender(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    public void send(Address client, long term, long sequence, ShardResult result) {
        Writer writer = writers.get(client);
        if (writer == null) {
            writer = new Writer(endpoint, client);
            writers.put(client, writer);
        }
        writer.writeResponse(term, sequence, result);
    }

    private static final class Writer extends BatchWriter<ShardResult> {
        Writer(Endpoint endpoint, Address client) {
            super(endpoint, client);
        }

        @Override
        Message createMessage(byte[] entries, @Nullable List<byte[]> attachments, @Nullable List<ShardResult> objects) {
            return new ShardMessage.ResponseBatch(entries, attachments, objects);
        }

        void writeResponse(long term, long sequence, ShardResult result) {
            output.writeVarLong(term);
            output.writeVarLong(sequence);
            List<StatementResult> statements = result.statements();
            if (result.error() != null) {
                output.writeByte(FAILED);
                writeObject(result, ESTIMATED_ERROR_BYTES + StatementResult.sumPackedBytes(statements));
            } else {
                output.writeByte(result.committed() ? COMMITTED : NOT_COMMITTED);
                output.writeVarInt(result.shardId());
                output.writeVarLong(result.index());
                output.writeVarLong(result.changeBytes());
                output.writeVarInt(statements.size());
                for (int index = 0; index < statements.size(); index++) {
                    output.writeVarLong(statements.get(index).rowCount());
                    writeArray(statements.get(index).packedRows());
                }
            }
            finishEntry();
        }
    }
}
