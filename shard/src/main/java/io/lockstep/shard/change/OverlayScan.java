package io.lockstep.shard.change;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.ScannedEntry;
import io.lockstep.storage.StateReader;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Merges changes into a range scan of one key space. */
public final class OverlayScan implements ScannedEntry {
    /** The scan of the unchanged entries. */
    public interface Base {
        void scan(byte[] from, byte[] to, boolean reverse, Predicate<ScannedEntry> visitor);

        static Base of(StateReader store, boolean fillsCache) {
            return (from, to, reverse, visitor) -> store.scanInPlace(from, to, reverse, fillsCache, visitor);
        }
    }

    /** The visitor never sees a deleted row, and so cannot charge the work meter for it. */
    private static final int UNITS_PER_DELETION = 256;

    private final int shardId;
    private final MergedChanges changes;
    private final int direction;
    private final Predicate<ScannedEntry> visitor;
    private final RowKey key = new RowKey();

    private final ByteSlice value = new ByteSlice();
    private @Nullable RowChangeCursor nextChange;
    private boolean isStopped;

    private OverlayScan(
            int shardId,
            MergedChanges changes,
            RowChangeCursor firstChange,
            boolean reverse,
            Predicate<ScannedEntry> visitor) {
        this.shardId = shardId;
        this.changes = changes;
        this.nextChange = firstChange;
        this.direction = reverse ? -1 : 1;
        this.visitor = visitor;
    }

    /** Scans {@code base} as modified by {@code views}, which are ordered from the oldest to the newest. */
    public static void run(
            Base base,
            List<ChangeView> views,
            byte[] from,
            byte[] to,
            boolean reverse,
            Predicate<ScannedEntry> visitor) {
        MergedChanges changes = new MergedChanges(views, reverse);
        changes.restrictToRange(from, to);
        RowChangeCursor firstChange = changes.readNextChange();
        if (firstChange == null) {
            base.scan(from, to, reverse, visitor);
            return;
        }
        OverlayScan scan = new OverlayScan(StorageKeys.getShardId(from), changes, firstChange, reverse, visitor);
        base.scan(from, to, reverse, scan::visitBaseEntry);
        while (!scan.isStopped && scan.nextChange != null) {
            scan.visitChange(scan.nextChange);
        }
    }

    private boolean visitBaseEntry(ScannedEntry entry) {
        while (nextChange != null) {
            ByteSlice baseKey = entry.getKey();
            int order = direction
                    * RowKey.compareSuffix(
                            nextChange,
                            baseKey.array(),
                            baseKey.offset() + RowKey.SUFFIX_OFFSET,
                            baseKey.offset() + baseKey.length());
            if (order > 0) {
                break;
            }
            visitChange(nextChange);
            if (isStopped || order == 0) {
                return !isStopped;
            }
        }
        isStopped = !visitor.test(entry);
        return !isStopped;
    }

    private void visitChange(RowChangeCursor change) {
        if (!change.hasAfter()) {
            WorkMeter.getCurrent().addUnits(UNITS_PER_DELETION);
        }
        isStopped = change.hasAfter() && !visitor.test(this);
        nextChange = changes.readNextChange();
    }

    @Override
    public ByteSlice getKey() {
        key.setToChange(shardId, requireNonNull(nextChange));
        return key.getBytes();
    }

    @Override
    public ByteSlice getValue() {
        return requireNonNull(requireNonNull(nextChange).getAfter(value));
    }
}
