package io.lockstep.view.table;

/**
 * Iterates over the entries of a block, which are sorted by key.
 *
 * <pre>
 * entry     varint key length, varint length of the versions, key, versions from newest to oldest
 * version   varint first cut, varint value length plus 1 (0 for a deletion), value
 * </pre>
 */
final class EntryCursor {
    static final int DELETED = -1;

    byte[] bytes = {};
    int blockStart;
    int blockEnd;
    int entryStart;
    int keyStart;
    int keyEnd;
    int entryEnd;
    long versionCut;
    int valueStart;
    /** The length of the current version's value, or {@link #DELETED}. */
    int valueLength;

    int position;

    void open(byte[] blockBytes, int start, int end) {
        bytes = blockBytes;
        blockStart = start;
        blockEnd = end;
        entryEnd = start;
    }

    boolean nextEntry() {
        entryStart = entryEnd;
        if (entryStart >= blockEnd) {
            return false;
        }
        int keyLength = bytes[entryStart];
        int versionsLength = bytes[entryStart + 1];
        keyStart = entryStart + 2;
        if ((keyLength | versionsLength) < 0) {
            position = entryStart;
            keyLength = (int) readVarLong();
            versionsLength = (int) readVarLong();
            keyStart = position;
        }
        keyEnd = keyStart + keyLength;
        entryEnd = keyEnd + versionsLength;
        position = keyEnd;
        return true;
    }

    /** Makes the entry at {@code offset} the next one. */
    void moveBefore(int offset) {
        entryEnd = offset;
    }

    /** Advances {@link #entryStart} to the first entry at or above the key, and returns whether it equals the key. */
    boolean seek(byte[] key, int from, int to) {
        long prefix = Keys.getPrefix(key, from, to);
        while (nextEntry()) {
            int order = Long.compareUnsigned(Keys.getPrefix(bytes, keyStart, keyEnd), prefix) < 0
                    ? -1
                    : compareKey(key, from, to);
            if (order >= 0) {
                return order == 0;
            }
        }
        return false;
    }

    /** Finds a left-aligned key of at most eight bytes followed by {@code suffix}. No such key is a prefix of another. */
    boolean seekPacked(long key, byte suffix) {
        while (nextEntry()) {
            if (Keys.getPrefix(bytes, keyStart, keyEnd - 1) == key && bytes[keyEnd - 1] == suffix) {
                return true;
            }
        }
        return false;
    }

    int compareKey(byte[] key, int from, int to) {
        return Keys.compare(bytes, keyStart, keyEnd, key, from, to);
    }

    boolean nextVersion() {
        if (position >= entryEnd) {
            return false;
        }
        versionCut = readVarLong();
        valueLength = (int) readVarLong() - 1;
        valueStart = position;
        position += Math.max(valueLength, 0);
        return true;
    }

    /** Moves to the entry's version at {@code cut}, and returns whether it has a value. */
    boolean seekVersion(long cut) {
        while (nextVersion()) {
            if (versionCut <= cut) {
                return valueLength != DELETED;
            }
        }
        return false;
    }

    long readVarLong() {
        int offset = position;
        long next = bytes[offset++];
        long value = next & 0x7F;
        for (int shift = 7; next < 0; shift += 7) {
            next = bytes[offset++];
            value |= (next & 0x7F) << shift;
        }
        position = offset;
        return value;
    }
}
