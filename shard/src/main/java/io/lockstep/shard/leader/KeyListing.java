package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.Operation;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.shard.execution.RowReader;
import io.lockstep.shard.execution.RowTask;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.ScannedEntry;
import java.util.Arrays;
import java.util.function.Consumer;

/** Reads the answer to an {@link Operation.ListKeys}: primary keys, each after its length. */
final class KeyListing implements RowTask {
    /** The requester adds a page to its set in one task of its event loop. */
    private static final int MAX_KEY_COUNT = 2048;

    private static final int MAX_KEY_BYTES = 64 << 10;
    private static final int MAX_SCANNED_BYTES = 1 << 20;

    private final byte[] fromStorageKey;
    private final ByteWriter keys = new ByteWriter();
    private int keyCount;
    private long scannedBytes;

    KeyListing(Operation.ListKeys request) {
        fromStorageKey = request.fromStorageKey();
    }

    static void forEachKey(byte[] encodedKeys, Consumer<ByteSlice> visitor) {
        ByteSlice key = new ByteSlice();
        for (ByteReader input = new ByteReader(encodedKeys); input.hasRemaining(); ) {
            int length = input.readVarInt();
            visitor.accept(key.wrap(encodedKeys, input.skip(length), length));
        }
    }

    @Override
    public boolean run(RowReader rows) {
        keys.reset();
        keyCount = 0;
        scannedBytes = 0;
        byte[] tableEnd = KeyCodec.prefixEnd(Arrays.copyOf(fromStorageKey, StorageKeys.TABLE_PREFIX_BYTES));
        rows.scan(fromStorageKey, tableEnd, false, this::addKey);
        return true;
    }

    byte[] encodeKeys() {
        return keys.toByteArray();
    }

    private boolean addKey(ScannedEntry entry) {
        ByteSlice key = entry.getKey();
        int length = key.length() - StorageKeys.TABLE_PREFIX_BYTES;
        keys.writeVarInt(length);
        keys.appendBytes(key.array(), key.offset() + StorageKeys.TABLE_PREFIX_BYTES, length);
        scannedBytes += entry.getValueLength();
        return ++keyCount < MAX_KEY_COUNT && keys.size() < MAX_KEY_BYTES && scannedBytes < MAX_SCANNED_BYTES;
    }
}
