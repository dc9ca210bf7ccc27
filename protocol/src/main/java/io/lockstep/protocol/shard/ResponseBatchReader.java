package io.lockstep.protocol.shard;

import java.util.Arrays;
import java.util.List;

/** Reads what {@link ResponseSender} wrote. */
final class ResponseBatchReader extends BatchReader<ShardResult> {
    interface Handler {
        void onResponse(long term, long sequence, ShardResult result);
    }

    ResponseBatchReader(ShardMessage.ResponseBatch batch) {
        super(batch.responses(), batch.attachments(), batch.failures());
    }

    void forEachResponse(Handler handler) {
        while (hasNext()) {
            handler.onResponse(input.readVarLong(), input.readVarLong(), readResult());
        }
    }

    private ShardResult readResult() {
        int kind = input.readByte();
        if (kind == ResponseSender.FAILED) {
            return readObject();
        }
        int shardId = input.readVarInt();
        long index = input.readVarLong();
        long changeBytes = input.readVarLong();
        return new ShardResult(
                shardId, index, kind == ResponseSender.COMMITTED, readStatements(), null, null, changeBytes);
    }

    private List<StatementResult> readStatements() {
        StatementResult[] statements = new StatementResult[input.readVarInt()];
        for (int index = 0; index < statements.length; index++) {
            long rowCount = input.readVarLong();
            int length = input.readVarInt();
            statements[index] = length == 0
                    ? StatementResult.ofRowCount(rowCount)
                    : new StatementResult(rowCount, readArray(length));
        }
        return Arrays.asList(statements);
    }
}
