package io.lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.shard.state.OverlayScan;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.StateReader;
import io.lockstep.storage.StateReader.EntryVisitor;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The newest version of each key whose log entry, committed or not, the store lacks or has only recently received. */
final class RecentWrites {
    /**
     * A value, which is a range of {@code array}, or a deletion if that is null.
     *
     * @param isUpdate whether the key existed before, which predicts that it is read again
     */
    record Version(long index, byte @Nullable [] array, int offset, int length, boolean isUpdate) {
        Version(long index, byte @Nullable [] value, boolean isUpdate) {
            this(index, value, 0, value == null ? 0 : value.length, isUpdate);
        }

        /** Refers to the entry instead of copying from it. */
        static Version ofChange(long index, RowChangeCursor change) {
            return new Version(
                    index,
                    change.hasAfter() ? change.bytes() : null,
                    change.afterOffset(),
                    change.afterLength(),
                    change.hasBefore());
        }

        byte @Nullable [] value() {
            return array == null || array.length == length ? array : Arrays.copyOfRange(array, offset, offset + length);
        }
    }

    /** In log order. */
    private final Object2ObjectLinkedOpenHashMap<ByteKey, Version> versions;
    /** In log order. For a key that both have, {@link #versions} is newer. */
    private final List<IndexedEntry> largeEntries;

    /** {@link #versions} in key order, maintained only once a scan has needed them. */
    private @Nullable NavigableMap<byte[], Version> sortedVersions;

    /** No version has a lower index. */
    private long oldestIndex;

    RecentWrites() {
        this(new Object2ObjectLinkedOpenHashMap<>(2048), new ArrayList<>());
    }

    private RecentWrites(Object2ObjectLinkedOpenHashMap<ByteKey, Version> versions, List<IndexedEntry> largeEntries) {
        this.largeEntries = largeEntries;
        this.versions = versions;
    }

    RecentWrites copy() {
        return new RecentWrites(versions.clone(), new ArrayList<>(largeEntries));
    }

    @Nullable
    Version get(ByteKey key) {
        Version version = versions.get(key);
        for (int position = largeEntries.size() - 1; version == null && position >= 0; position--) {
            version = largeEntries.get(position).get(key.bytes());
        }
        return version;
    }

    /** Adds the changes of {@code entry}, which follows all others in the log. */
    void addLargeEntry(IndexedEntry entry) {
        versions.keySet().removeIf(key -> entry.get(key.bytes()) != null);
        discardKeyOrder();
        largeEntries.add(entry);
    }

    void put(ByteKey key, Version version) {
        versions.putAndMoveToLast(key, version);
        if (sortedVersions != null) {
            sortedVersions.put(key.bytes(), version);
        }
    }

    /** Removes up to {@code maxCount} of the versions up to {@code index}, oldest first. Returns whether none remains. */
    boolean removeThrough(long index, int maxCount, BiConsumer<ByteKey, Version> onRemoved) {
        while (!largeEntries.isEmpty() && largeEntries.getFirst().index() <= index) {
            largeEntries.removeFirst();
        }
        for (int count = 0; count < maxCount && oldestIndex <= index && !versions.isEmpty(); count++) {
            ByteKey key = versions.firstKey();
            oldestIndex = requireNonNull(versions.get(key)).index();
            if (oldestIndex <= index) {
                onRemoved.accept(key, versions.removeFirst());
                if (sortedVersions != null) {
                    sortedVersions.remove(key.bytes());
                }
            }
        }
        return oldestIndex > index || versions.isEmpty();
    }

    /** Stops maintaining the key order until the next scan. */
    void discardKeyOrder() {
        sortedVersions = null;
    }

    void scan(StateReader store, byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
        if (sortedVersions == null) {
            NavigableMap<byte[], Version> sorted = new TreeMap<>(Arrays::compareUnsigned);
            versions.forEach((key, version) -> sorted.put(key.bytes(), version));
            sortedVersions = sorted;
        }
        OverlayScan.Base base = store::scan;
        for (int position = 0; position < largeEntries.size(); position++) {
            base = largeEntries.get(position).applyTo(base);
        }
        OverlayScan.run(base, sortedVersions, Version::value, from, to, reverse, visitor);
    }
}
