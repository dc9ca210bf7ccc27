package io.lockstep.shard.leader;

import io.lockstep.shard.execution.RowReader;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Optional;

/** Collects the key hashes of one table in several parts. One thread uses it at a time. */
final class KeyScan {
    private final IntArrayList hashes = new IntArrayList();
    private final byte[] endKey;
    private byte[] nextKey;

    KeyScan(byte[] prefix) {
        nextKey = prefix;
        endKey = KeyCodec.prefixEnd(prefix);
    }

    /** Continues until it has {@code maxKeyCount} keys in total. Returns a filter of them if the table has no further key. Blocks. */
    Optional<KeyFilter> continueScan(RowReader rows, long maxKeyCount) {
        byte[] startKey = nextKey;
        nextKey = endKey;
        rows.scan(startKey, endKey, false, (key, _) -> {
            if (hashes.size() >= maxKeyCount) {
                nextKey = key;
                return false;
            }
            return hashes.add(new ByteKey(key).hashCode());
        });
        if (!Arrays.equals(nextKey, endKey)) {
            hashes.trim();
            return Optional.empty();
        }
        KeyFilter filter = new KeyFilter(hashes.size());
        hashes.intStream().forEach(filter::add);
        return Optional.of(filter);
    }

    long getSizeBytes() {
        return (long) hashes.size() * Integer.BYTES;
    }
}
