package io.lockstep.shard.state;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.PrepareStatus;
import io.lockstep.protocol.shard.EntryFormat;
import io.lockstep.protocol.shard.EntryKind;
import io.lockstep.protocol.shard.Fence;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.LogPosition;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.work.BackgroundScheduler;
import io.lockstep.shard.change.ChangeView;
import io.lockstep.shard.change.MergedChanges;
import io.lockstep.shard.change.RowKey;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.StateReader;
import io.lockstep.storage.StateStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The applied state of one replica: what the store holds plus the entries that are not written yet. Applying an entry
 * only copies its bytes. Its changes are sorted and coalesced by the {@link StateWriter}, off the event loop.
 */
public final class AppliedState {
    private static final int FORMAT_VERSION = 1;

    private static final Codec<Header> HEADER_CODEC = Codec.of(Header.class);

    record Header(
            int formatVersion,
            LogPosition appliedPosition,
            long catalogVersion,
            long forgottenThroughIndex,
            @Nullable UUID lastSchemaOwnerId,
            @Nullable List<CommitRecords.Entry> commits,
            long lastFenceIndex) {}

    /**
     * The changes up to {@code throughIndex} that the store lacks. Immutable.
     *
     * @param metadata the new values of the keys that precede all rows, with null for a deletion
     */
    record Delta(
            int shardId,
            long throughIndex,
            NavigableMap<byte[], byte @Nullable []> metadata,
            List<ChangeView> changes) {
        void writeTo(StateStore.SortedOutput output) {
            ByteSlice key = new ByteSlice();
            ByteSlice value = new ByteSlice();
            metadata.forEach((metadataKey, bytes) ->
                    output.write(key.wrap(metadataKey), bytes == null ? null : value.wrap(bytes)));
            RowKey rowKey = new RowKey();
            long changeCount = 0;
            MergedChanges merged = new MergedChanges(changes, false);
            for (RowChangeCursor change = merged.readNextChange(); change != null; change = merged.readNextChange()) {
                BackgroundScheduler.yieldIfDue(changeCount++);
                rowKey.setToChange(shardId, change);
                output.write(rowKey.getBytes(), change.getAfter(value));
            }
        }
    }

    private final int shardId;
    private final RequestHistory history;
    private final UnwrittenChanges unwrittenChanges;
    private final OpenPrepares prepares = new OpenPrepares();
    private final CommitRecords commits = new CommitRecords();
    private final ByteSlice requestRecord = new ByteSlice();
    private long appliedTerm;
    private long appliedIndex;
    private long capturedIndex;
    private long catalogVersion;
    private @Nullable UUID lastSchemaOwnerId;
    private long lastFenceIndex;
    private List<Fence> lastEndedFences = List.of();

    public AppliedState(int shardId) {
        this(shardId, new RequestHistory(), LogPosition.ZERO, 0);
    }

    private AppliedState(int shardId, RequestHistory history, LogPosition position, long catalogVersion) {
        this.shardId = shardId;
        this.history = history;
        this.unwrittenChanges = new UnwrittenChanges(position.index());
        this.appliedTerm = position.term();
        this.appliedIndex = position.index();
        this.capturedIndex = position.index();
        this.catalogVersion = catalogVersion;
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
        AppliedState state = new AppliedState(
                shardId,
                RequestHistory.load(store, shardId, header.forgottenThroughIndex()),
                header.appliedPosition(),
                header.catalogVersion());
        state.lastSchemaOwnerId = header.lastSchemaOwnerId();
        state.lastFenceIndex = header.lastFenceIndex();
        state.prepares.load(store, shardId);
        if (header.commits() != null) {
            header.commits().forEach(state.commits::addEntry);
        }
        return state;
    }

    static long decodeCatalogVersion(byte[] encodedHeader) {
        return HEADER_CODEC.decode(encodedHeader).catalogVersion();
    }

    public int shardId() {
        return shardId;
    }

    public LogPosition appliedPosition() {
        return new LogPosition(appliedTerm, appliedIndex);
    }

    public long appliedIndex() {
        return appliedIndex;
    }

    /** Returns an index up to which the store has every change. A running write may have added later ones. */
    public long writtenIndex() {
        return unwrittenChanges.getWrittenIndex();
    }

    /** Returns an index after which the store has no change. */
    public long capturedIndex() {
        return capturedIndex;
    }

    public long catalogVersion() {
        return catalogVersion;
    }

    /** Returns the owner of the last provisional schema changes that committed in this shard's log. */
    public @Nullable UUID lastSchemaOwnerId() {
        return lastSchemaOwnerId;
    }

    /** Returns the index of the last entry that has ended a {@link Fence}, or 0. */
    public long getLastFenceIndex() {
        return lastFenceIndex;
    }

    /** Returns the fences that the entry just applied has ended, once. */
    public List<Fence> takeEndedFences() {
        List<Fence> fences = lastEndedFences;
        lastEndedFences = List.of();
        return fences;
    }

    public boolean hasPrepareOfEarlierVersion() {
        return !prepares.isEmpty() && prepares.listEntries().getFirst().record().catalogVersion() < catalogVersion;
    }

    public OpenPrepares prepares() {
        return prepares;
    }

    public CommitRecords commits() {
        return commits;
    }

    /** Returns what must accompany a report of the applied position. {@code cut} is any cut of the current history. */
    public PrepareStatus createPrepareStatus(Cut cut) {
        return prepares.isEmpty() && commits.isEmpty()
                ? PrepareStatus.NONE
                : new PrepareStatus(prepares.listIndexes(), commits.listUncoveredDecisions(shardId, cut));
    }

    public RequestHistory history() {
        return history;
    }

    public UnwrittenChanges unwrittenChanges() {
        return unwrittenChanges;
    }

    public void apply(EntryView entry) {
        checkState(entry.index() == appliedIndex + 1, "entry %s follows applied index %s", entry.index(), appliedIndex);
        appliedTerm = entry.term();
        appliedIndex = entry.index();
        // A leader has added its entries when it proposed them.
        if (appliedIndex > unwrittenChanges.getLastIndex()) {
            unwrittenChanges.addEntry(appliedIndex, entry.array(), entry.offset(), entry.length());
        }
        switch (EntryKind.fromPayload(entry.array(), entry.offset(), entry.length())) {
            case EMPTY -> {}
            case CATALOG_VERSION -> catalogVersion = EntryFormat.decodeCatalogVersion(entry.toPayload());
            case TRANSACTION -> recordRequest(entry);
            case SCHEMA_TRANSACTION -> {
                recordRequest(entry);
                lastSchemaOwnerId = EntryFormat.decodeSchemaOwnerId(entry.array(), entry.offset(), entry.length());
            }
            case PREPARE -> {
                recordRequest(entry);
                prepares.addEntry(appliedIndex, entry.toPayload());
            }
            case COMMIT -> {
                recordRequest(entry);
                CommitRecord record = CommitRecord.fromPayload(entry.array(), entry.offset(), entry.length());
                commits.addEntry(new CommitRecords.Entry(appliedIndex, record));
                recordEndedFences(record.fences());
                lastSchemaOwnerId = record.schemaOwnerId() == null ? lastSchemaOwnerId : record.schemaOwnerId();
            }
            case RESOLVE ->
                recordEndedFences(prepares.removeEntry(
                                EntryFormat.decodeResolvedIndex(entry.array(), entry.offset(), entry.length()))
                        .fences());
        }
    }

    private void recordEndedFences(List<Fence> fences) {
        lastEndedFences = fences;
        lastFenceIndex = fences.isEmpty() ? lastFenceIndex : appliedIndex;
    }

    private void recordRequest(EntryView entry) {
        history.add(
                appliedIndex,
                EntryFormat.getRequestRecord(entry.array(), entry.offset(), entry.length(), requestRecord));
        requestRecord.clear();
    }

    public void discardProposals() {
        unwrittenChanges.stopLeading(appliedIndex);
        prepares.dropPayloadsThrough(writtenIndex());
    }

    /** Returns the heap of the changes that no delta includes yet. */
    long computeUncapturedBytes() {
        return unwrittenChanges.computeBytesAfter(capturedIndex) + prepares.getUndrainedBytes();
    }

    Delta captureDelta() {
        NavigableMap<byte[], byte @Nullable []> metadata = new TreeMap<>(Arrays::compareUnsigned);
        Header header = new Header(
                FORMAT_VERSION,
                appliedPosition(),
                catalogVersion,
                history.forgottenThroughIndex(),
                lastSchemaOwnerId,
                commits.copyEntries(),
                lastFenceIndex);
        metadata.put(StorageKeys.forHeader(shardId), HEADER_CODEC.encode(header));
        history.drainChanges(shardId, metadata);
        prepares.drainChanges(shardId, metadata);
        unwrittenChanges.sealThrough(appliedIndex);
        Delta delta =
                new Delta(shardId, appliedIndex, metadata, unwrittenChanges.listViews(capturedIndex, appliedIndex));
        capturedIndex = appliedIndex;
        return delta;
    }

    void markWritten(Delta delta) {
        unwrittenChanges.removeThrough(delta.throughIndex());
        // A leader has admitted its entries against its own memory, and needs them to resolve.
        if (!unwrittenChanges.isLeading()) {
            prepares.dropPayloadsThrough(delta.throughIndex());
        }
    }
}
