package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;

/** Assembles a block in the format of {@link EntryCursor}, and drops the versions that no retained cut needs. */
final class BlockBuilder {
    /** A key with a longer history is hot: its updates usually copy the history without parsing it. */
    private static final int LONG_HISTORY_BYTES = 256;

    private static final int LONG_HISTORY_PRUNE_INTERVAL = 29;

    private final ByteWriter block = new ByteWriter();
    private final ByteWriter versions = new ByteWriter();
    /** The size of {@link #versions} without trailing deletions, which hide nothing. */
    private int significantBytes;

    private int newestVersionBytes;
    private boolean isNewestDeleted;
    private long longHistoryCount;
    private long newestCut;
    private long vacuumCut;

    void reset() {
        block.reset();
        vacuumCut = 0;
    }

    ByteWriter getBlock() {
        return block;
    }

    /** Returns the last change among the rewritten entries that still have a deletion or a long history, or else 0. */
    long getVacuumCut() {
        return vacuumCut;
    }

    /** Appends the retained versions of {@code entry}, or returns false if there are none. */
    boolean addPrunedEntry(EntryCursor entry, Retention retention) {
        entry.nextVersion();
        if (entry.position == entry.entryEnd) {
            block.writeBytes(entry.bytes, entry.entryStart, entry.entryEnd - entry.entryStart);
            return true;
        }
        addRetainedVersions(entry, Long.MAX_VALUE, retention);
        return finishEntry(entry.bytes, entry.keyStart, entry.keyEnd, 0);
    }

    void addVersion(long cut, byte[] value, int offset, int length) {
        boolean isNewest = versions.size() == 0;
        versions.writeVarLong(cut);
        versions.writeVarInt(length + 1);
        if (length != EntryCursor.DELETED) {
            versions.writeBytes(value, offset, length);
            significantBytes = versions.size();
        }
        if (isNewest) {
            newestCut = cut;
            newestVersionBytes = versions.size();
            isNewestDeleted = length == EntryCursor.DELETED;
        }
    }

    /** Adds the versions of {@code entry} that a retained cut below {@code supersededAtCut} needs. */
    private void addRetainedVersions(EntryCursor entry, long supersededAtCut, Retention retention) {
        long endCut = supersededAtCut;
        entry.position = entry.keyEnd;
        while (entry.nextVersion()) {
            if (retention.intersects(entry.versionCut, endCut)) {
                // Every retained cut follows an old version, so zero says the same in one byte.
                long cut = entry.versionCut <= retention.getOldestCut() ? 0 : entry.versionCut;
                addVersion(cut, entry.bytes, entry.valueStart, entry.valueLength);
            }
            endCut = entry.versionCut;
        }
    }

    /**
     * Adds the retained versions of {@code entry} after an update at {@code cut}, or returns how many bytes at the end of
     * {@code entry} the caller must keep as they are instead.
     */
    int addHistory(EntryCursor entry, long cut, Retention retention) {
        entry.position = entry.keyEnd;
        entry.nextVersion();
        boolean isLong = entry.entryEnd - entry.position > LONG_HISTORY_BYTES;
        if (isLong && ++longHistoryCount % LONG_HISTORY_PRUNE_INTERVAL != 0) {
            return entry.entryEnd - (entry.versionCut == cut ? entry.position : entry.keyEnd);
        }
        addRetainedVersions(entry, cut, retention);
        return 0;
    }

    /** Appends the added versions under a key, to be followed by {@code keptBytes} of history. Returns false, and appends nothing, if none has a value. */
    boolean finishEntry(byte[] key, int from, int to, int keptBytes) {
        int addedBytes = keptBytes > 0 ? versions.size() : significantBytes;
        boolean hasValue = addedBytes > 0;
        if (hasValue) {
            block.writeVarInt(to - from);
            block.writeVarInt(addedBytes + keptBytes);
            block.writeBytes(key, from, to - from);
            block.writeBytes(versions.array(), 0, addedBytes);
            if (isNewestDeleted || addedBytes + keptBytes - newestVersionBytes > LONG_HISTORY_BYTES) {
                vacuumCut = Math.max(vacuumCut, newestCut);
            }
        }
        versions.reset();
        significantBytes = 0;
        return hasValue;
    }
}
