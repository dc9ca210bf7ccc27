package io.lockstep.view.read;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.view.CutPreference;
import io.lockstep.protocol.view.LocalViews;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.Prefetcher;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.EncodedHead;
import io.lockstep.view.table.LookupBatch;
import io.lockstep.view.table.LookupTable;

/** Stores wrong values in the caches that a read uses, as a memory fault or a missed invalidation would. The blocks stay intact. */
public final class CacheEditor {
    private final ShapeReader.ReadableCut readable;
    private final BlockAccess access = new BlockAccess(true, Long.MAX_VALUE);

    public CacheEditor(LocalViews.LocalRead read, ReadRequest request) {
        readable = (ShapeReader.ReadableCut) ((ShapeReader) read).resolve(request, CutPreference.NONE, true);
        access.reset(1);
    }

    /** Flips a bit in the last column of the cached head of {@code key}. */
    public void corruptHead(byte[] key) {
        var head = new EncodedHead();
        checkState(
                head.trySelectSlot(
                                readable.tables().getSpine(),
                                readable.program().headProgram.format(),
                                readable.program(),
                                key)
                        && head.tryCopyValue(key, readable.cut(), access),
                "the head is not cached at cut %s",
                readable.cut());
        var value = new ByteWriter();
        value.writeBytes(access.getBytes(), 0, access.getSize());
        value.array()[value.size() - 1] ^= 1;
        head.tryStoreValue(key, readable.cut(), value);
    }

    /** Caches that the first lookup has no row for {@code key}. */
    public void corruptLookupValue(long key) {
        LookupTable table = readable.tables().getLookup(0);
        var batch = new LookupBatch(access, 1);
        batch.setKeys(new int[][] {{access.appendBytes(RowCodec.encode(new Object[] {key}))}}, 1, 1);
        checkState(
                batch.tryLocateSlots(
                        table,
                        readable.program().lookupEncodings[0].getFormat(),
                        readable.program().lookupEncodings[0]),
                "lookup 0 has no slots");
        // No slot has a value at cut -1, so the key stays unresolved.
        batch.readSlots(table, -1, new Prefetcher());
        batch.tryFindRows(table, readable.cut(), 0);
        batch.setValue(0, 0, 0, readable.cut());
    }
}
