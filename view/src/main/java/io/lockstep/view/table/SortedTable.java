package io.lockstep.view.table;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.table.Directory.Item;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * A sorted multiset of rows in chunks of consecutive entries. An entry's key is the index key followed by the row, so
 * any number of rows may share an index key. Its value is the weight and the length of the index key, as varints.
 */
public final class SortedTable extends VersionedTable {
    /** A write copies one chunk and a read scans about half of one; see journal/view-layout.md. */
    static final int MAX_CHUNK_BYTES = 2048;

    static final int TYPICAL_CHUNK_BYTES = MAX_CHUNK_BYTES * 3 / 4;
    private static final byte[] EMPTY = {};

    private final ByteWriter value = new ByteWriter();
    final EmptyChunks emptyChunks = new EmptyChunks();
    private volatile Directory directory;

    public SortedTable(EpochReclaimer reclaimer, Set<DiskBlock> missingBlocks, TableManifest manifest) {
        super(reclaimer, missingBlocks, manifest.entryCount());
        List<Item> chunks = new ArrayList<>();
        ByteReader separators = new ByteReader(manifest.separators());
        for (long diskId : manifest.diskIds()) {
            chunks.add(new Item(separators.readLengthPrefixed(), blocks.addEvicted(diskId), null));
        }
        if (chunks.isEmpty()) {
            chunks.add(new Item(new byte[0], blocks.add(new byte[0], 0, 0), null));
        }
        directory = Directory.build(chunks);
    }

    Directory getDirectory() {
        return directory;
    }

    @Override
    Change createChange(ChangeReader change, long cut) {
        byte[] entryKey = new byte[change.keyLength() + change.valueLength()];
        System.arraycopy(change.payload(), change.keyOffset(), entryKey, 0, change.keyLength());
        System.arraycopy(change.payload(), change.valueOffset(), entryKey, change.keyLength(), change.valueLength());
        return new Change(cut, entryKey, change.keyLength(), EMPTY, change.weight());
    }

    @Override
    int[] locateBlocks(List<Change> changes) {
        byte[][] keys = new byte[changes.size()][];
        for (int i = 0; i < keys.length; i++) {
            keys[i] = changes.get(i).entryKey();
        }
        int[] ids = directory.findBlockIds(keys);
        prefetchBlocks(ids, TYPICAL_CHUNK_BYTES);
        return ids;
    }

    @Override
    boolean apply(Change change, int locatedId) {
        // The range of an id never shrinks, and a removed id is not reused while changes are being applied.
        if (!startEdit(blocks.contains(locatedId) ? locatedId : directory.findBlockIds(change.entryKey())[0])) {
            return false;
        }
        long weight = change.weight();
        if (seekNewestValue(change.entryKey())) {
            entry.position = entry.valueStart;
            weight += entry.readVarLong();
        }
        checkState(
                weight >= 0, "a change of weight %s at cut %s leaves weight %s", change.weight(), change.cut(), weight);
        value.reset();
        value.writeVarLong(weight);
        value.writeVarInt(change.keyLength());
        writeVersion(change, value.array(), weight == 0 ? EntryCursor.DELETED : value.size());
        if (getEditedSize() > MAX_CHUNK_BYTES) {
            finishEdit();
        }
        return true;
    }

    @Override
    public Function<long[], TableManifest> captureManifest() {
        Directory captured = directory;
        long capturedCount = entryCount;
        return diskIds -> {
            LongArrayList orderedDiskIds = new LongArrayList();
            ByteWriter separators = new ByteWriter();
            captured.forEachChunk(chunk -> {
                orderedDiskIds.add(diskIds[chunk.blockId()]);
                separators.writeLengthPrefixed(chunk.lowerBound());
            });
            return new TableManifest(capturedCount, orderedDiskIds.toLongArray(), separators.toByteArray());
        };
    }

    @Override
    void storeBlock(int id, ByteWriter content) {
        boolean isRestructured = content.size() == 0
                ? tryRemoveChunk(id)
                : content.size() > MAX_CHUNK_BYTES && trySplitChunk(id, content);
        if (!isRestructured) {
            blocks.replace(id, content.array(), 0, content.size());
            updateEmptySinceCut(id, content.array(), 0, content.size());
        }
    }

    private boolean tryRemoveChunk(int id) {
        boolean isFirstChunk = id == directory.findBlockIds(EMPTY)[0];
        if (isFirstChunk || !openBlock(id) || !entry.nextEntry()) {
            return false;
        }
        replaceChunk(id, Arrays.copyOfRange(entry.bytes, entry.keyStart, entry.keyEnd), _ -> List.of());
        return true;
    }

    /** Both halves get new ids, so a reader with the previous directory still finds the whole chunk under the old id. */
    private boolean trySplitChunk(int id, ByteWriter content) {
        byte[] bytes = content.array();
        entry.open(bytes, 0, content.size());
        entry.nextEntry();
        if (entry.entryEnd == content.size()) {
            return false;
        }
        int previousKeyStart;
        int previousKeyEnd;
        do {
            previousKeyStart = entry.keyStart;
            previousKeyEnd = entry.keyEnd;
            entry.nextEntry();
        } while (entry.entryEnd <= content.size() / 2);
        int commonLength =
                Arrays.mismatch(bytes, previousKeyStart, previousKeyEnd, bytes, entry.keyStart, entry.keyEnd);
        byte[] separator = Arrays.copyOfRange(bytes, entry.keyStart, entry.keyStart + commonLength + 1);
        int splitOffset = entry.entryStart;
        int leftId = addChunk(bytes, 0, splitOffset);
        int rightId = addChunk(bytes, splitOffset, content.size());
        inheritVacuum(id, leftId);
        inheritVacuum(id, rightId);
        replaceChunk(
                id,
                separator,
                chunk -> List.of(new Item(chunk.lowerBound(), leftId, null), new Item(separator, rightId, null)));
        return true;
    }

    private int addChunk(byte[] bytes, int from, int to) {
        int id = blocks.add(bytes, from, to - from);
        updateEmptySinceCut(id, bytes, from, to);
        return id;
    }

    private void updateEmptySinceCut(int id, byte[] bytes, int from, int to) {
        long lastDeletionCut = 0;
        entry.open(bytes, from, to);
        while (entry.nextEntry()) {
            if (entry.seekVersion(Long.MAX_VALUE)) {
                lastDeletionCut = 0;
                break;
            }
            lastDeletionCut = Math.max(lastDeletionCut, entry.versionCut);
        }
        emptyChunks.set(id, lastDeletionCut);
    }

    private void replaceChunk(int id, byte[] coveredKey, Function<Item, List<Item>> replacement) {
        Directory updated = directory.replace(coveredKey, replacement);
        directory = updated;
        blocks.remove(id);
    }
}
