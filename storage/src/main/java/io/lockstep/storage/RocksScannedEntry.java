package io.lockstep.storage;

import static java.util.Objects.requireNonNull;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksIterator;

/** Copies entries into reused buffers, because allocating an array through JNI costs more than a step of the iterator. */
final class RocksScannedEntry implements ScannedEntry, Predicate<RocksIterator> {
    private final Predicate<ScannedEntry> visitor;
    private final ByteSlice key = new ByteSlice().wrap(new byte[64]);
    private final ByteSlice value = new ByteSlice().wrap(new byte[256]);
    private @Nullable RocksIterator iterator;
    private boolean hasKey;

    /** -1 until it is known. The buffer then has the value, unless that is longer. */
    private int valueLength;

    RocksScannedEntry(Predicate<ScannedEntry> visitor) {
        this.visitor = visitor;
    }

    @Override
    public boolean test(RocksIterator positioned) {
        iterator = positioned;
        hasKey = false;
        valueLength = -1;
        return visitor.test(this);
    }

    @Override
    public ByteSlice getKey() {
        if (!hasKey) {
            hasKey = true;
            int length = requireNonNull(iterator).key(key.array());
            key.wrap(length <= key.array().length ? key.array() : iterator.key(), 0, length);
        }
        return key;
    }

    @Override
    public int getValueLength() {
        if (valueLength < 0) {
            valueLength = requireNonNull(iterator).value(value.array());
        }
        return valueLength;
    }

    @Override
    public ByteSlice getValue() {
        int length = getValueLength();
        return value.wrap(
                length <= value.array().length
                        ? value.array()
                        : requireNonNull(iterator).value(),
                0,
                length);
    }
}
