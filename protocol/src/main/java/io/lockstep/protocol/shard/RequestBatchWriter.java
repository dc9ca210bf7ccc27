package io.lockstep.protocol.shard;

import io.lockstep.protocol.cluster.LockId;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Endpoint;
import io.lockstep.runtime.Message;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Writes the requests of one client to one lane of one node. Numbers are varints unless they have a size. A shared
 * lock is the id of another transaction of the same client.
 *
 * <pre>
 * request  shard id, term, sequence, sequence - lowest pending sequence, known index, voter term, kind (1), [execute]
 * kind     {@link Operation.Mode#code}, or {@link #OTHER_OPERATION} for the batch's next operation
 * execute  transaction id, kept statement count + 1, count, shard key*, count, call*, count, plan*, options, [scope]
 * call     flags (1), [plan id (16)], parameters, [rows], [shard key]
 * options  timestamp (8), has time zone (1), [time zone], wait timeout, lock timeout, count, shared lock*, count, parent part*,
 *          owner id, count, deferred key*
 * scope    in a commit: is present (1), [{@link CommitScope}]
 * </pre>
 */
final class RequestBatchWriter extends BatchWriter<Operation> {
    static final int OTHER_OPERATION = -1;

    /** Without it, the call has the plan of the request's previous call. */
    static final int HAS_PLAN_ID = 1;

    static final int HAS_ROWS = 2;
    static final int IS_PARTIAL = 4;
    static final int HAS_SHARD_KEY = 8;

    private static final int MAX_SENT_PLAN_COUNT = 1024;

    private final long clientId;

    /** Prefixes of the ids of the plans that the destination probably has. It asks for any that it lacks. */
    private final LongLinkedOpenHashSet sentPlanIds = new LongLinkedOpenHashSet();

    RequestBatchWriter(Endpoint endpoint, Address destination, long clientId) {
        super(endpoint, destination);
        this.clientId = clientId;
    }

    /** The other parameters are those of {@link ShardMessage.Request}. */
    void writeRequest(PendingRequest request, int shardId, long term, long lowestPendingSequence, long voterTerm) {
        output.writeVarInt(shardId);
        output.writeVarLong(term);
        output.writeVarLong(request.sequence);
        output.writeVarLong(request.sequence - lowestPendingSequence);
        output.writeVarLong(request.knownIndex);
        output.writeVarLong(voterTerm);
        switch (request) {
            case PendingRequest.Execute execute -> writeExecute(execute);
            case PendingRequest.Control control -> {
                output.writeByte(OTHER_OPERATION);
                writeObject(control.operation, estimateBytes(control.operation));
            }
        }
        finishEntry();
    }

    @Override
    Message createMessage(byte[] entries, @Nullable List<byte[]> attachments, @Nullable List<Operation> objects) {
        return new ShardMessage.RequestBatch(clientId, entries, attachments, objects);
    }

    private void writeExecute(PendingRequest.Execute request) {
        output.writeByte(request.mode.code());
        output.writeVarLong(request.transactionId);
        output.writeVarInt(request.keptStatementCount + 1);
        writeArrays(request.shardKeys);
        boolean hasNewPlan = writeCalls(request.statements);
        writeArrays(hasNewPlan || request.sendCount > 1 ? listPlans(request.statements) : List.of());
        writeOptions(request.getOptions());
        if (request.mode == Operation.Mode.COMMIT) {
            output.writeBoolean(request.scope != null);
            if (request.scope != null) {
                request.scope.write(output);
            }
        }
    }

    /** Returns whether a statement has a plan that was not sent before. */
    private boolean writeCalls(List<? extends ShardStatement> statements) {
        output.writeVarInt(statements.size());
        boolean hasNewPlan = false;
        UUID previousPlanId = null;
        for (int index = 0; index < statements.size(); index++) {
            ShardStatement statement = statements.get(index);
            UUID planId = statement.plan().id();
            boolean changesPlan = !planId.equals(previousPlanId);
            output.writeByte((changesPlan ? HAS_PLAN_ID : 0)
                    | (statement.rows() == null ? 0 : HAS_ROWS)
                    | (statement.isPartial() ? IS_PARTIAL : 0)
                    | (statement.shardKey() == null ? 0 : HAS_SHARD_KEY));
            if (changesPlan) {
                output.writeLong(planId.getMostSignificantBits());
                output.writeLong(planId.getLeastSignificantBits());
                hasNewPlan |= addSentPlan(planId);
                previousPlanId = planId;
            }
            writeArray(statement.parameters());
            if (statement.rows() != null) {
                writeArray(statement.rows());
            }
            if (statement.shardKey() != null) {
                writeArray(statement.shardKey());
            }
        }
        return hasNewPlan;
    }

    private boolean addSentPlan(UUID planId) {
        boolean isNew = sentPlanIds.add(planId.getMostSignificantBits());
        if (sentPlanIds.size() > MAX_SENT_PLAN_COUNT) {
            sentPlanIds.removeFirstLong();
        }
        return isNew;
    }

    private void writeOptions(StatementOptions options) {
        output.writeLong(options.transactionTimestamp());
        output.writeBoolean(options.timeZone() != null);
        if (options.timeZone() != null) {
            output.writeString(options.timeZone());
        }
        output.writeVarInt(options.waitTimeoutMillis());
        output.writeVarInt(options.lockTimeoutMillis());
        List<LockId> sharedLocks = Objects.requireNonNullElse(options.sharedLocks(), List.of());
        output.writeVarInt(sharedLocks.size());
        for (int index = 0; index < sharedLocks.size(); index++) {
            output.writeVarLong(((LockId.Rows) sharedLocks.get(index)).transactionId());
        }
        List<StatementOptions.OpenPart> parentParts = options.parentParts();
        output.writeVarInt(parentParts.size());
        for (int index = 0; index < parentParts.size(); index++) {
            output.writeVarInt(parentParts.get(index).shardId());
            output.writeVarLong(parentParts.get(index).transactionId());
            output.writeVarInt(parentParts.get(index).statementCount());
            output.writeBoolean(parentParts.get(index).mayHaveRemovedParents());
        }
        output.writeVarLong(options.ownerId());
        output.writeVarInt(options.deferredKeys().size());
        for (int index = 0; index < options.deferredKeys().size(); index++) {
            output.writeVarInt(options.deferredKeys().get(index).tableId());
            output.writeString(options.deferredKeys().get(index).name());
        }
    }

    private void writeArrays(List<byte[]> arrays) {
        output.writeVarInt(arrays.size());
        for (int index = 0; index < arrays.size(); index++) {
            writeArray(arrays.get(index));
        }
    }

    private static List<byte[]> listPlans(List<? extends ShardStatement> statements) {
        return statements.stream()
                .map(ShardStatement::plan)
                .distinct()
                .map(ShardPlan::encoded)
                .toList();
    }

    private static long estimateBytes(Operation operation) {
        return switch (operation) {
            case Operation.FindRows find -> sumLengths(find.storageKeys());
            case Operation.FindUncommittedRows find -> sumLengths(find.storageKeys());
            case Operation.ReadPosition(List<byte[]> keys) when keys != null -> sumLengths(keys);
            case Operation.AssignGlobalId assignment -> sumLengths(assignment.shardKeys());
            case Operation.RenewLeases renewal -> (long) Long.BYTES * renewal.transactionIds().length;
            case Operation.AdoptSchema _ -> MIN_ATTACHMENT_BYTES;
            default -> 0;
        };
    }

    private static long sumLengths(List<byte[]> arrays) {
        return arrays.stream().mapToLong(array -> array.length).sum();
    }
}
