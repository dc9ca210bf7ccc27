package io.lockstep.shard.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.lockstep.storage.StateReader.EntryVisitor;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Merges a sorted map of changes into a range scan. */
public final class OverlayScan<T> implements EntryVisitor {
    /** The scan of the unchanged entries. */
    public interface Base {
        void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor);
    }

    /** Extracts the value of a change, or null for a deletion. */
    public interface ValueGetter<T> {
        byte @Nullable [] getValue(T change);
    }

    private final PeekingIterator<Map.Entry<byte[], T>> changes;
    private final ValueGetter<T> getter;
    private final int direction;
    private final EntryVisitor visitor;
    private boolean stopped;

    private OverlayScan(
            Iterator<Map.Entry<byte[], T>> changes, ValueGetter<T> getter, boolean reverse, EntryVisitor visitor) {
        this.changes = Iterators.peekingIterator(changes);
        this.getter = getter;
        this.direction = reverse ? -1 : 1;
        this.visitor = visitor;
    }

    public static <T> void run(
            Base base,
            NavigableMap<byte[], T> changes,
            ValueGetter<T> getter,
            byte[] from,
            byte[] to,
            boolean reverse,
            EntryVisitor visitor) {
        if (Arrays.compareUnsigned(from, to) < 0) {
            NavigableMap<byte[], T> range = changes.subMap(from, true, to, false);
            run(
                    base,
                    (reverse ? range.descendingMap() : range).entrySet().iterator(),
                    getter,
                    from,
                    to,
                    reverse,
                    visitor);
        }
    }

    /** Merges {@code changes}, which are within the range and in the order of the scan. */
    public static <T> void run(
            Base base,
            Iterator<Map.Entry<byte[], T>> changes,
            ValueGetter<T> getter,
            byte[] from,
            byte[] to,
            boolean reverse,
            EntryVisitor visitor) {
        OverlayScan<T> scan = new OverlayScan<>(changes, getter, reverse, visitor);
        base.scan(from, to, reverse, scan);
        while (!scan.stopped && scan.changes.hasNext()) {
            scan.emitNextChange();
        }
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
        while (changes.hasNext()) {
            int order = direction
                    * Arrays.compareUnsigned(requireNonNull(changes.peek()).getKey(), key);
            if (order > 0) {
                break;
            }
            emitNextChange();
            if (stopped || order == 0) {
                return !stopped;
            }
        }
        stopped = !visitor.visit(key, value);
        return !stopped;
    }

    private void emitNextChange() {
        Map.Entry<byte[], T> change = requireNonNull(changes.next());
        byte[] value = getter.getValue(change.getValue());
        stopped = value != null && !visitor.visit(change.getKey(), value);
    }
}
