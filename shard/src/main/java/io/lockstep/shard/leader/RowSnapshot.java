package io.lockstep.shard.leader;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.change.OverlayScan;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.execution.RowReader;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.ScannedEntry;
import io.lockstep.storage.StateSnapshot;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A leader's rows at one instant, for use by one other thread. */
final class RowSnapshot implements RowReader, AutoCloseable {
    /** Oldest first. */
    private final List<ChangeView> unwrittenChanges;

    private final TableKeyFilters.Coverage keyFilters;
    private final ParentKeyCache parentKeyCache;
    private final StateSnapshot snapshot;
    private final RowChangeCursor change = new RowChangeCursor();
    private final ByteSlice row = new ByteSlice();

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
        byte[] stored = snapshot.get(key.toByteArray());
        return stored == null ? null : row.wrap(stored);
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
