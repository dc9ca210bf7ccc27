package io.lockstep.shard.change;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.ScannedEntry;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ChangeBufferTest {
    private static final int SHARD_ID = 3;
    private static final int[] KEY_SPACES = {7, 300, StorageKeys.getIndexKeySpace(7)};
    private static final int KEY_COUNT = 60;

    private record Version(long endPosition, ChangeView view, NavigableMap<byte[], String> rows) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final ChangeBuffer buffer = new ChangeBuffer();
    private final NavigableMap<byte[], String> storedRows = new TreeMap<>(Arrays::compareUnsigned);

    @Test
    void scanChargesTheDeletionsThatItSkips() {
        for (int id = 0; id < 20_000; id++) {
            buffer.add(createKey(7, id), new ByteSlice().wrap(new byte[1]), null);
        }
        List<ChangeView> views = List.of(buffer.createView(buffer.getEndPosition()));
        byte[] from = new RowKey().start(SHARD_ID, 7).toByteArray();
        Supplier<Boolean> scan = () -> {
            OverlayScan.run(
                    this::scanStoredRows, views, from, createKey(7, 20_001).toByteArray(), false, _ -> true);
            return true;
        };
        // The first scan sorts the changes.
        assertThat(scan.get()).isTrue();

        assertThat(WorkMeter.tryWithinBudget(WorkMeter.BUDGET_UNITS, scan)).isNull();
    }

    @Test
    void eachViewKeepsItsRowsThroughAppendsAndTruncations() {
        buffer.createHashIndex();
        IntStream.range(0, KEY_COUNT).forEach(index -> storedRows.put(drawKey().toByteArray(), "stored " + index));
        List<Version> versions = new ArrayList<>(List.of(new Version(0, buffer.createView(0), storedRows)));
        for (int step = 0; step < 1500; step++) {
            if (random.nextInt(40) == 0) {
                versions.subList(random.nextInt(versions.size()) / 2 + versions.size() / 2 + 1, versions.size())
                        .clear();
                buffer.truncate(versions.getLast().endPosition());
            }
            NavigableMap<byte[], String> rows = new TreeMap<>(versions.getLast().rows());
            for (int remaining = random.nextInt(6); remaining > 0; remaining--) {
                addRandomChange(rows, step + "." + remaining);
            }
            versions.add(new Version(buffer.getEndPosition(), buffer.createView(buffer.getEndPosition()), rows));
            assertMatchesRows(versions.getLast());
            assertMatchesRows(versions.get(random.nextInt(versions.size())));
        }
    }

    @Test
    void manyChangesAreIndexedInSlicesOrByTheFirstSearch() {
        int changeCount = 4 * ChangeBuffer.SLICE_CHANGE_COUNT;
        buffer.createHashIndex();
        for (int round = 0; round < 2; round++) {
            ByteWriter encoded = new ByteWriter();
            for (int id = 0; id < changeCount; id++) {
                ByteSlice value = new ByteSlice().wrap(Ints.toByteArray(id + round));
                EntryFormat.writeChange(encoded, 7, false, createKey(7, id).getSuffix(), null, value);
            }
            buffer.addChanges(encoded.array(), 0, encoded.size());
            buffer.indexSlice();
            assertThat(buffer.isIndexed()).isFalse();
        }

        RowChangeCursor change = new RowChangeCursor();
        for (int id = changeCount - 1; id >= 0; id--) {
            assertThat(buffer.find(createKey(7, id), buffer.getEndPosition(), change))
                    .isNotNegative();
            assertThat(change.copyAfter()).isEqualTo(Ints.toByteArray(id + 1));
        }
        assertThat(buffer.isIndexed()).isTrue();
    }

    @Test
    void viewsCanBeReadWhileAnotherThreadAppends() throws Exception {
        buffer.createHashIndex();
        List<Future<Boolean>> reads = new ArrayList<>();
        try (ExecutorService readers = Executors.newFixedThreadPool(2)) {
            for (int round = 0; round < 2000; round++) {
                byte[] value = Ints.toByteArray(round);
                IntStream.range(0, KEY_COUNT)
                        .forEach(id -> buffer.add(createKey(KEY_SPACES[0], id), null, new ByteSlice().wrap(value)));
                ChangeView view = buffer.createView(buffer.getEndPosition());
                RowChangeCursor change = new RowChangeCursor();
                reads.add(readers.submit(() -> IntStream.range(0, KEY_COUNT)
                        .allMatch(id -> view.find(createKey(KEY_SPACES[0], id), change)
                                && Arrays.equals(change.copyAfter(), value))));
            }
        }
        for (Future<Boolean> read : reads) {
            assertThat(read.get()).isTrue();
        }
    }

    private void addRandomChange(NavigableMap<byte[], String> rows, String text) {
        RowKey key = drawKey();
        int paddingBytes = random.nextInt(100) > 0 ? random.nextInt(200) : random.nextInt(2 * LargeArrays.MIN_BYTES);
        String value = rows.compute(
                key.toByteArray(), (_, _) -> random.nextInt(4) == 0 ? null : text + " ".repeat(paddingBytes));
        ByteSlice after = value == null ? null : new ByteSlice().wrap(value.getBytes(StandardCharsets.UTF_8));
        if (random.nextBoolean()) {
            buffer.add(key, null, after);
        } else {
            ByteWriter encoded = new ByteWriter();
            encoded.writeByte(0);
            EntryFormat.writeChange(
                    encoded, key.keySpace() & Integer.MAX_VALUE, key.keySpace() < 0, key.getSuffix(), null, after);
            buffer.addChanges(encoded.array(), 1, encoded.size());
        }
    }

    private void assertMatchesRows(Version version) {
        RowKey key = drawKey();
        RowChangeCursor change = new RowChangeCursor();
        assertThat(
                        version.view().find(key, change)
                                ? decodeText(change.getAfter(new ByteSlice()))
                                : storedRows.get(key.toByteArray()))
                .isEqualTo(version.rows().get(key.toByteArray()));

        List<byte[]> bounds = Stream.of(key, createKey(key.keySpace(), random.nextInt(KEY_COUNT)))
                .map(RowKey::toByteArray)
                .sorted(Arrays::compareUnsigned)
                .toList();
        boolean reverse = random.nextBoolean();
        List<String> scanned = new ArrayList<>();
        OverlayScan.run(
                this::scanStoredRows,
                List.of(random.nextBoolean() ? version.view() : version.view().detach()),
                bounds.getFirst(),
                bounds.getLast(),
                reverse,
                entry -> scanned.add(decodeText(entry.getValue())));
        List<String> expected = List.copyOf(
                version.rows().subMap(bounds.getFirst(), bounds.getLast()).values());
        assertThat(scanned).isEqualTo(reverse ? expected.reversed() : expected);
    }

    private void scanStoredRows(byte[] from, byte[] to, boolean reverse, Predicate<ScannedEntry> visitor) {
        NavigableMap<byte[], String> range = storedRows.subMap(from, true, to, false);
        (reverse ? range.reversed() : range)
                .forEach((key, value) -> assertThat(
                                visitor.test(ScannedEntry.of(key, value.getBytes(StandardCharsets.UTF_8))))
                        .isTrue());
    }

    private RowKey drawKey() {
        return createKey(KEY_SPACES[random.nextInt(KEY_SPACES.length)], random.nextInt(KEY_COUNT));
    }

    /** The keys have common prefixes of several lengths. */
    private static RowKey createKey(int keySpace, int id) {
        RowKey key = new RowKey();
        key.start(SHARD_ID, keySpace).writeBytes(KeyCodec.encode("tenant".repeat(id % 3), (id - 20) * 100L));
        return key;
    }

    private static @Nullable String decodeText(@Nullable ByteSlice value) {
        return value == null ? null : new String(value.toByteArray(), StandardCharsets.UTF_8);
    }
}
