package io.lockstep.storage;

/** The current entry of a scan. Its key and value are fetched on demand, and are valid until the scan advances. */
public interface ScannedEntry {
    ByteSlice getKey();

    ByteSlice getValue();

    /** Returns the length of the value without copying a wide one. */
    default int getValueLength() {
        return getValue().length();
    }

    static ScannedEntry of(byte[] key, byte[] value) {
        return new ScannedEntry() {
            @Override
            public ByteSlice getKey() {
                return new ByteSlice().wrap(key);
            }

            @Override
            public ByteSlice getValue() {
                return new ByteSlice().wrap(value);
            }
        };
    }
}
