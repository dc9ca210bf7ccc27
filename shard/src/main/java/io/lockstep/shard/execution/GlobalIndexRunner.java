package io.lockstep.shard.execution;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.ConstraintPlan;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.plan.ConstraintErrors;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRow;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ConstraintPlan.IndexEntries}. An entry maps (index id, keys) to the packed primary key of its row. */
final class GlobalIndexRunner implements CompiledPlan.Runner {
    private final Table table;
    private final Index index;
    private final ConstraintPlan.EntryAction action;

    GlobalIndexRunner(Table table, ConstraintPlan.IndexEntries plan) {
        this.table = table;
        this.index = table.localIndexes().stream()
                .filter(candidate -> candidate.id() == plan.indexId())
                .findFirst()
                .orElseThrow();
        this.action = plan.action();
    }

    @Override
    public void run(Operation.Call call, StatementContext context) {
        byte[] rows = requireNonNull(call.rows());
        PackedRow row = new PackedRow();
        for (ByteReader input = new ByteReader(rows); input.hasRemaining(); ) {
            int length = input.readVarInt();
            WorkMeter.chargeWork(length);
            runAction(row.wrap(rows, input.skip(length), length), context);
        }
    }

    private void runAction(PackedRow row, StatementContext context) {
        RowKey key = context.scratchKey;
        ByteWriter output = key.start(context.shardId(), StorageKeys.getIndexKeySpace(table.storageId()));
        output.writeInt(index.id());
        for (int field = 1; field < row.fieldCount(); field++) {
            KeyCodec.writeField(output, row, field);
        }
        byte[] owner = findOwner(key.toByteArray(), context);
        WriteSet writeSet = context.execution().writeSet();
        switch (action) {
            case FIND -> {
                context.countRow();
                context.addResultRow((Object) owner);
            }
            case RELEASE -> {
                if (owner != null) {
                    writeSet.put(key, new ByteSlice().wrap(owner), null);
                }
            }
            case CLAIM -> {
                byte[] claimant = (byte[]) requireNonNull(row.decodeField(0));
                SizeLimit.KEY.check(key.suffixLength() - Integer.BYTES);
                if (owner == null) {
                    writeSet.put(key, null, new ByteSlice().wrap(claimant));
                } else if (!Arrays.equals(owner, claimant)) {
                    // A build that starts over finds its own entries.
                    throw ConstraintErrors.createUniqueViolation(
                            table,
                            index,
                            Arrays.copyOfRange(row.decodeFields(), 1, row.fieldCount()),
                            context.getTimeZone());
                }
            }
        }
    }

    private static byte @Nullable [] findOwner(byte[] storageKey, StatementContext context) {
        byte[][] owner = {null};
        context.rows().scan(storageKey, KeyCodec.getSuccessor(storageKey), false, entry -> {
            owner[0] = entry.getValue().toByteArray();
            return false;
        });
        return owner[0];
    }
}
