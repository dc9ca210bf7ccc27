package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.shard.execution.RowReader;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.ScannedEntry;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class KeyScanTest {
    private static final byte[] PREFIX = StorageKeys.forRow(3, 7, new byte[0]);

    private final NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    private int visitedCount;

    private final RowReader rows = new RowReader() {
        @Override
        public @Nullable ByteSlice get(RowKey key) {
            return keys.contains(key.toByteArray()) ? new ByteSlice() : null;
        }

        @Override
        public void scan(byte[] from, byte[] to, boolean reverse, Predicate<ScannedEntry> visitor) {
            for (byte[] key : keys.subSet(from, to)) {
                visitedCount++;
                if (!visitor.test(ScannedEntry.of(key, PREFIX))) {
                    return;
                }
            }
        }
    };

    @Test
    void continuesAtTheFirstKeyThatItHasNotCollected() {
        for (int i = 0; i < 1000; i++) {
            keys.add(Bytes.concat(PREFIX, Ints.toByteArray(i)));
        }
        KeyFilter filter = new KeyFilter(1 << 16);
        var scan = new KeyScan(3, 7, filter);

        assertThat(scan.continueScan(rows, 300)).isFalse();
        assertThat(scan.continueScan(rows, 100)).isFalse();
        assertThat(scan.continueScan(rows, 999)).isFalse();
        assertThat(scan.continueScan(rows, 1000)).isTrue();

        assertThat(keys).allMatch(key -> {
            RowKey rowKey = new RowKey();
            rowKey.setToStorageKey(new ByteSlice().wrap(key));
            return filter.mightContain(rowKey.getHash());
        });
        assertThat(visitedCount)
                .as("each key once, and one more for each interruption")
                .isEqualTo(1003);
    }
}
