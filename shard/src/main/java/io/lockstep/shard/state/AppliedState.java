package io.lockstep.shard.state;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.replication.LogEntry;
import io.lockstep.replication.LogPosition;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.storage.StateReader;
import io.lockstep.storage.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of one replica: what the store holds plus the entries that are not written yet. Applying an entry
 * only queues it. Its changes are parsed, sorted and coalesced by the {@link StateWriter}, off the event loop.
 */
public final class AppliedState {
    private static final int FORMAT_VERSION = 1;
    private static final int HISTORY_BATCH_SIZE = 64;
    private static final Codec<Header> HEADER_CODEC = Codec.of(Header.class);

    record Header(int formatVersion, LogPosition appliedPosition, long catalogVersion, long forgottenThroughIndex) {}

    /** A key whose value is a range of {@code array}, or which is deleted if that is null. */
    private record Write(byte[] key, byte @Nullable [] array, int offset, int length) {}

    /** The changes up to {@code throughIndex} that the store lacks. Immutable. */
    record Delta(int shardId, long throughIndex, List<LogEntry> entries, List<KeyValue> metadataWrites) {
        void addTo(StateStore.Batch batch) {
            List<Write> writes = new ArrayList<>();
            for (KeyValue write : metadataWrites) {
                writes.add(new Write(write.key(), write.value(), 0, write.value() == null ? 0 : write.value().length));
            }
            for (LogEntry entry : entries) {
                RowChangeCursor change = new RowChangeCursor(entry.payload());
                while (change.nextIncludingIndexEntries()) {
                    writes.add(new Write(
                            StorageKeys.forChange(shardId, change),
                            change.hasAfter() ? change.bytes() : null,
                            change.afterOffset(),
                            change.afterLength()));
                }
            }
            // The sort is stable, so the last write of a key is its newest.
            writes.sort((left, right) -> Arrays.compareUnsigned(left.key(), right.key()));
            for (int index = 0; index < writes.size(); index++) {
                Write write = writes.get(index);
                if (index + 1 < writes.size()
                        && Arrays.equals(write.key(), writes.get(index + 1).key())) {
                    continue;
                }
                if (write.array() == null) {
                    batch.delete(write.key());
                } else {
                    batch.put(write.key(), write.array(), write.offset(), write.length());
                }
            }
        }
    }

    private final int shardId;
    private final RequestHistory history;
    private final List<LogEntry> unwrittenEntries = new ArrayList<>();
    /** How many of {@link #unwrittenEntries} belong to deltas that are being written. */
    private int capturedEntryCount;
    /** How many of the last {@link #unwrittenEntries} are not in {@link #history} yet. */
    private int unrecordedEntryCount;

    private LogPosition appliedPosition = LogPosition.ZERO;
    private long writtenIndex;
    private long catalogVersion;

    public AppliedState(int shardId) {
        this(shardId, new RequestHistory());
    }

    private AppliedState(int shardId, RequestHistory history) {
        this.shardId = shardId;
        this.history = history;
    }

    /** Returns the stored state, or null if there is none or only part of a snapshot. Blocks. */
    static @Nullable AppliedState load(StateReader store, int shardId) {
        byte[] encoded = store.get(StorageKeys.forHeader(shardId));
        if (encoded == null) {
            return null;
        }
        Header header = HEADER_CODEC.decode(encoded);
        checkState(
                header.formatVersion() == FORMAT_VERSION,
                "shard %s has format version %s; expected %s",
                shardId,
                header.formatVersion(),
                FORMAT_VERSION);
        AppliedState state =
                new AppliedState(shardId, RequestHistory.load(store, shardId, header.forgottenThroughIndex()));
        state.appliedPosition = header.appliedPosition();
        state.writtenIndex = header.appliedPosition().index();
        state.catalogVersion = header.catalogVersion();
        return state;
    }

    public int shardId() {
        return shardId;
    }

    public LogPosition appliedPosition() {
        return appliedPosition;
    }

    /** Returns an index up to which the store has every change. A running write may have added later ones. */
    public long writtenIndex() {
        return writtenIndex;
    }

    public long catalogVersion() {
        return catalogVersion;
    }

    public RequestHistory history() {
        updateHistory();
        return history;
    }

    /** Works in batches because the history of one shard among many has usually left the CPU cache. */
    private void updateHistory() {
        for (; unrecordedEntryCount > 0; unrecordedEntryCount--) {
            LogEntry entry = unwrittenEntries.get(unwrittenEntries.size() - unrecordedEntryCount);
            history.add(entry.index(), EntryFormat.copyRequestRecord(entry.payload()));
        }
    }

    /** Returns the applied transactions after {@link #writtenIndex}. */
    public List<LogEntry> listUnwrittenEntries() {
        return List.copyOf(unwrittenEntries);
    }

    public void apply(LogEntry entry) {
        checkState(
                entry.index() == appliedPosition.index() + 1,
                "entry %s follows applied index %s",
                entry.index(),
                appliedPosition.index());
        appliedPosition = entry.position();
        if (EntryFormat.isTransaction(entry.payload())) {
            unwrittenEntries.add(entry);
            if (++unrecordedEntryCount == HISTORY_BATCH_SIZE) {
                updateHistory();
            }
        } else if (EntryFormat.isCatalogVersion(entry.payload())) {
            catalogVersion = EntryFormat.decodeCatalogVersion(entry.payload());
        }
    }

    Delta captureDelta() {
        updateHistory();
        List<KeyValue> writes = new ArrayList<>();
        Header header = new Header(FORMAT_VERSION, appliedPosition, catalogVersion, history.forgottenThroughIndex());
        writes.add(new KeyValue(StorageKeys.forHeader(shardId), HEADER_CODEC.encode(header)));
        history.drainChanges(shardId, writes);
        List<LogEntry> entries = new ArrayList<>(unwrittenEntries.subList(capturedEntryCount, unwrittenEntries.size()));
        capturedEntryCount = unwrittenEntries.size();
        return new Delta(shardId, appliedPosition.index(), entries, writes);
    }

    void markWritten(Delta delta) {
        unwrittenEntries.subList(0, delta.entries().size()).clear();
        capturedEntryCount -= delta.entries().size();
        writtenIndex = delta.throughIndex();
    }
}
