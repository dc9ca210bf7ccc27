package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.change.OverlayScan;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.execution.RowReader;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.ScannedEntry;
import io.lockstep.storage.StateSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A leader's rows at one instant, for use by one other thread. */
final class RowSnapshot implements RowReader, AutoCloseable {
    private static final int MAX_SKIPPED_ROWS = 512;

    /** Oldest first. */
    private final List<ChangeView> unwrittenChanges;

    private final TableKeyFilters.Coverage keyFilters;
    private final ParentKeyCache parentKeyCache;
    private final StateSnapshot snapshot;
    private final RowChangeCursor change = new RowChangeCursor();
    private final ByteSlice row = new ByteSlice();

    /** The last key that the store lacked, up to the end of its first column. */
    private byte @Nullable [] missedPrefix;

    /** Whether the store has no key with {@link #missedPrefix}, or null before that is tested. */
    private @Nullable Boolean isMissedPrefixEmpty;

    RowSnapshot(
            List<ChangeView> unwrittenChanges,
            TableKeyFilters.Coverage keyFilters,
            ParentKeyCache parentKeyCache,
            StateSnapshot snapshot) {
        this.unwrittenChanges = unwrittenChanges;
        this.keyFilters = keyFilters;
        this.parentKeyCache = parentKeyCache;
        this.snapshot = snapshot;
    }

    @Override
    public @Nullable ByteSlice get(RowKey key) {
        if (keyFilters.provesAbsent(key)) {
            return null;
        }
        for (int index = unwrittenChanges.size() - 1; index >= 0; index--) {
            if (unwrittenChanges.get(index).find(key, change)) {
                return change.getAfter(row);
            }
        }
        byte[] stored = readFromStore(key.toByteArray());
        return stored == null ? null : row.wrap(stored);
    }

    /**
     * A bulk load inserts many rows with a new shard key value, and a new leader has no key filter yet. So after one of them, a
     * single seek shows that the store has none of the others.
     */
    private byte @Nullable [] readFromStore(byte[] key) {
        int prefixLength = KeyCodec.findScalarEnd(key, RowKey.SUFFIX_OFFSET, key.length);
        if (prefixLength >= key.length) {
            return snapshot.get(key);
        }
        if (missedPrefix != null && Arrays.equals(key, 0, prefixLength, missedPrefix, 0, missedPrefix.length)) {
            if (isMissedPrefixEmpty == null) {
                isMissedPrefixEmpty = isPrefixEmpty(missedPrefix);
            }
            return isMissedPrefixEmpty ? null : snapshot.get(key);
        }
        byte[] stored = snapshot.get(key);
        missedPrefix = stored == null ? Arrays.copyOf(key, prefixLength) : null;
        isMissedPrefixEmpty = null;
        return stored;
    }

    private boolean isPrefixEmpty(byte[] prefix) {
        boolean[] hasKey = {false};
        boolean isComplete = snapshot.tryScanInPlace(prefix, KeyCodec.prefixEnd(prefix), false, MAX_SKIPPED_ROWS, _ -> {
            hasKey[0] = true;
            return false;
        });
        return isComplete && !hasKey[0];
    }

    @Override
    public boolean contains(RowKey key) {
        if (parentKeyCache.contains(key)) {
            return true;
        }
        boolean exists = get(key) != null;
        if (exists) {
            parentKeyCache.add(key);
        }
        return exists;
    }

    @Override
    public void scan(byte[] from, byte[] to, boolean reverse, Predicate<ScannedEntry> visitor) {
        OverlayScan.run(OverlayScan.Base.of(snapshot, true), unwrittenChanges, from, to, reverse, visitor);
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
