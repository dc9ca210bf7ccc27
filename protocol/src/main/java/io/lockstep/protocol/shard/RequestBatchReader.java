package io.lockstep.protocol.shard;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.cluster.LockId;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/** Reads what {@link RequestBatchWriter} wrote. The parameters of a call stay in the batch's array. */
public final class RequestBatchReader extends BatchReader<Operation> {
    private final long clientId;

    public RequestBatchReader(ShardMessage.RequestBatch batch) {
        super(batch.requests(), batch.attachments(), batch.operations());
        this.clientId = batch.clientId();
    }

    public ShardMessage.Request readRequest() {
        int shardId = input.readVarInt();
        long term = input.readVarLong();
        long sequence = input.readVarLong();
        long lowestPendingSequence = sequence - input.readVarLong();
        long knownIndex = input.readVarLong();
        long voterTerm = input.readVarLong();
        int kind = input.readByte();
        Operation operation =
                kind == RequestBatchWriter.OTHER_OPERATION ? readObject() : readExecute(Operation.Mode.fromCode(kind));
        return new ShardMessage.Request(
                shardId, term, clientId, sequence, lowestPendingSequence, knownIndex, voterTerm, operation);
    }

    private Operation.Execute readExecute(Operation.Mode mode) {
        long transactionId = input.readVarLong();
        int keptStatementCount = input.readVarInt() - 1;
        List<byte[]> shardKeys = readArrays();
        List<Operation.Call> calls = readCalls();
        List<byte[]> plans = readArrays();
        StatementOptions options = readOptions();
        CommitScope scope = mode == Operation.Mode.COMMIT && input.readBoolean() ? CommitScope.read(input) : null;
        return new Operation.Execute(mode, transactionId, keptStatementCount, shardKeys, calls, plans, options, scope);
    }

    private List<Operation.Call> readCalls() {
        Operation.Call[] calls = new Operation.Call[input.readVarInt()];
        UUID planId = null;
        for (int index = 0; index < calls.length; index++) {
            int flags = input.readByte();
            if ((flags & RequestBatchWriter.HAS_PLAN_ID) != 0) {
                planId = new UUID(input.readLong(), input.readLong());
            }
            int length = input.readVarInt();
            boolean isInline = length < BatchWriter.MIN_ATTACHMENT_BYTES;
            byte[] parameters = isInline ? input.array() : readArray(length);
            int offset = isInline ? input.skip(length) : 0;
            byte[] rows = (flags & RequestBatchWriter.HAS_ROWS) == 0 ? null : readArray(input.readVarInt());
            boolean isPartial = (flags & RequestBatchWriter.IS_PARTIAL) != 0;
            byte[] shardKey = (flags & RequestBatchWriter.HAS_SHARD_KEY) == 0 ? null : readArray(input.readVarInt());
            calls[index] =
                    new Operation.Call(requireNonNull(planId), parameters, offset, length, rows, isPartial, shardKey);
        }
        return Arrays.asList(calls);
    }

    private List<byte[]> readArrays() {
        int count = input.readVarInt();
        if (count <= 1) {
            return count == 0 ? List.of() : List.of(readArray(input.readVarInt()));
        }
        byte[][] arrays = new byte[count][];
        Arrays.setAll(arrays, _ -> readArray(input.readVarInt()));
        return Arrays.asList(arrays);
    }

    private StatementOptions readOptions() {
        long timestamp = input.readLong();
        String timeZone = input.readBoolean() ? input.readString() : null;
        int waitTimeoutMillis = input.readVarInt();
        int lockTimeoutMillis = input.readVarInt();
        int lockCount = input.readVarInt();
        List<LockId> sharedLocks = lockCount == 0
                ? null
                : IntStream.range(0, lockCount)
                        .<LockId>mapToObj(_ -> new LockId.Rows(clientId, input.readVarLong()))
                        .toList();
        int partCount = input.readVarInt();
        List<StatementOptions.OpenPart> parentParts = partCount == 0
                ? List.of()
                : IntStream.range(0, partCount)
                        .mapToObj(_ -> new StatementOptions.OpenPart(
                                input.readVarInt(), input.readVarLong(), input.readVarInt(), input.readBoolean()))
                        .toList();
        long ownerId = input.readVarLong();
        int keyCount = input.readVarInt();
        List<StatementOptions.DeferredKey> deferredKeys = keyCount == 0
                ? List.of()
                : IntStream.range(0, keyCount)
                        .mapToObj(_ -> new StatementOptions.DeferredKey(input.readVarInt(), input.readString()))
                        .toList();
        return new StatementOptions(
                timestamp,
                timeZone,
                waitTimeoutMillis,
                lockTimeoutMillis,
                sharedLocks,
                parentParts,
                ownerId,
                deferredKeys);
    }
}
