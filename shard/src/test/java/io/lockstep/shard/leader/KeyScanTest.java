package io.lockstep.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.lockstep.shard.execution.RowReader;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.StateReader;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class KeyScanTest {
    private static final byte[] PREFIX = {7};

    private final NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    private int visitedCount;

    private final RowReader rows = new RowReader() {
        @Override
        public byte @Nullable [] get(ByteKey key) {
            return keys.contains(key.bytes()) ? PREFIX : null;
        }

        @Override
        public void scan(byte[] from, byte[] to, boolean reverse, StateReader.EntryVisitor visitor) {
            for (byte[] key : keys.subSet(from, to)) {
                visitedCount++;
                if (!visitor.visit(key, PREFIX)) {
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
        var scan = new KeyScan(PREFIX);

        assertThat(scan.continueScan(rows, 300)).isEmpty();
        assertThat(scan.continueScan(rows, 100)).isEmpty();
        assertThat(scan.continueScan(rows, 999)).isEmpty();
        KeyFilter filter = scan.continueScan(rows, 1000).orElseThrow();

        assertThat(keys).allMatch(key -> filter.mightContain(new ByteKey(key).hashCode()));
        assertThat(visitedCount)
                .as("each key once, and one more for each interruption")
                .isEqualTo(1003);
    }
}
