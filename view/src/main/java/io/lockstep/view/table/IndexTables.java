package io.lockstep.view.table;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.MergedCuts;
import io.lockstep.protocol.layout.ChecksumTerm;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlError;
import io.lockstep.view.memory.EpochReclaimer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/**
 * The tables of one replica, and the state that its writer publishes to readers. Its lookups may be in the <em>shared</em> tables
 * of other replicas on the node. A cut is then readable while all of them have it.
 */
public final class IndexTables {
    static final int FIRST_LOOKUP_INDEX = 3;
    /** An error can quote a value of any size. A wide one is stored as a message of at most this length. */
    private static final int MAX_ERROR_TEXT_LENGTH = 1024;

    /** Handling a request and finding its key cost about as much as encoding this many rows. */
    private static final int ROWS_PER_READ = 20;

    private static final byte[] SKIPPED_CUT_VALUE = ChangeFormat.ERROR_CODEC.encode(MergedCuts.SKIPPED_CUT_ERROR);

    /** Whether the replica answers reads. */
    public enum Availability {
        CATCHING_UP,
        CURRENT,
        LAGGING,
        CLOSED
    }

    private final IndexLayout layout;
    private final SortedTable spine;
    private final SortedTable rangeErrors;
    private final SortedTable partitionErrors;
    private final LookupTable[] lookups;

    /** By lookup, the tables that store it: these, or shared ones. */
    private final IndexTables[] lookupOwners;

    private final IndexTables[] sharedTables;
    private final OverflowTable overflow;
    private final List<VersionedTable> tables;
    private final WriteQuota quota;
    private final AppliedChecksum checksum;
    private final LongAdder readCost = new LongAdder();
    private final ReadFailureTracker readFailures = new ReadFailureTracker();
    private final List<Runnable> publicationListeners = new CopyOnWriteArrayList<>();
    private volatile long appliedCut = -1;
    private volatile Retention retention;
    private volatile boolean mayHaveErrors;

    /** False if {@link #partitionErrors} can hold only {@link MergedCuts#SKIPPED_CUT_ERROR}. */
    private volatile boolean mayHaveFailedPartition = true;

    private volatile Availability availability = Availability.CATCHING_UP;

    /** Restores the tables from {@code manifests}, in the order of {@link #listTables}, with all blocks evicted. Any thread may call it.
     * {@code sharedById} has the tables of each dataflow that the lookups of {@code layout} name as their source. */
    public IndexTables(
            IndexLayout layout,
            int viewPartitionCount,
            EpochReclaimer reclaimer,
            BlockSource blockSource,
            List<TableManifest> manifests,
            Map<Long, IndexTables> sharedById,
            long oldestCut) {
        this.layout = layout;
        sharedTables = sharedById.values().toArray(IndexTables[]::new);
        quota = new WriteQuota(blockSource);
        checksum = new AppliedChecksum(
                ChecksumTerm.listTerms(layout, viewPartitionCount),
                layout.lookups().size());
        overflow = new OverflowTable(reclaimer, quota, manifests.getLast());
        boolean isDescending =
                !layout.keys().isEmpty() && layout.keys().getFirst().descending();
        spine = new SortedTable(
                reclaimer,
                quota,
                manifests.get(0),
                layout.keys().size() == 1 ? BlockKind.ROW_CHUNKS : BlockKind.PAGE_CHUNKS,
                isDescending);
        spine.checksum = checksum;
        rangeErrors = new SortedTable(reclaimer, quota, manifests.get(1), BlockKind.PAGE_CHUNKS, isDescending);
        partitionErrors = new SortedTable(reclaimer, quota, manifests.get(2), BlockKind.PAGE_CHUNKS, false);
        List<VersionedTable> restored = new ArrayList<>(List.of(spine, rangeErrors, partitionErrors));
        lookups = new LookupTable[layout.lookups().size()];
        lookupOwners = new IndexTables[lookups.length];
        for (List<Integer> group : layout.groupLookups()) {
            var table = new LookupTable(reclaimer, quota, overflow, checksum, manifests.get(restored.size()), group);
            restored.add(table);
            // The own table of a shared lookup stays empty, so that checkpoints have one format.
            IndexLayout.SharedSource source =
                    layout.lookups().get(group.getFirst()).source();
            IndexTables owner = source == null ? this : requireNonNull(sharedById.get(source.dataflowId()));
            table = source == null ? table : owner.getLookup(source.member());
            if (!isDescending
                    && !layout.keys().isEmpty()
                    && layout.lookups()
                            .get(group.getFirst())
                            .referenceColumns()
                            .equals(List.of(layout.keys().getFirst().column()))) {
                spine.leadingKeyLookup = table;
            }
            for (int index : group) {
                lookups[index] = table;
                lookupOwners[index] = owner;
            }
        }
        restored.add(overflow);
        tables = List.copyOf(restored);
        retention = Retention.from(oldestCut);
        setRetention(retention);
    }

    public static List<TableManifest> createEmptyManifests(IndexLayout layout) {
        return Collections.nCopies(FIRST_LOOKUP_INDEX + layout.groupLookups().size() + 1, TableManifest.createEmpty());
    }

    public IndexLayout getLayout() {
        return layout;
    }

    public SortedTable getSpine() {
        return spine;
    }

    /** Returns the encoded errors that fail the reads of their index key. */
    public SortedTable getRangeErrors() {
        return rangeErrors;
    }

    /** Returns the encoded errors that fail every read. */
    public SortedTable getPartitionErrors() {
        return partitionErrors;
    }

    public LookupTable getLookup(int index) {
        return lookups[index];
    }

    public OverflowTable getOverflow() {
        return overflow;
    }

    /** Returns the table of the wide rows of a lookup. */
    public OverflowTable getLookupOverflow(int index) {
        return lookupOwners[index].overflow;
    }

    public List<IndexTables> listSharedTables() {
        return List.of(sharedTables);
    }

    public List<VersionedTable> listTables() {
        return tables;
    }

    /** Returns the newest cut that these and the shared tables have. */
    public long getPublishedCut() {
        long cut = appliedCut;
        for (IndexTables shared : sharedTables) {
            cut = Math.min(cut, shared.appliedCut);
        }
        return cut;
    }

    /** Returns the last argument of {@link #publish}. */
    public long getAppliedCut() {
        return appliedCut;
    }

    /** Returns the retained cuts, whatever the shared tables retain. */
    public Retention getRetention() {
        return retention;
    }

    /** Returns the cut from which these and the shared tables retain every cut. */
    public long getHorizon() {
        long horizon = retention.horizon();
        for (IndexTables shared : sharedTables) {
            horizon = Math.max(horizon, shared.retention.horizon());
        }
        return horizon;
    }

    /** A reader checks its cut after reading, because a writer may have pruned it. */
    public boolean retainsCut(long cut) {
        boolean isRetained = retention.contains(cut);
        for (IndexTables shared : sharedTables) {
            isRetained &= shared.retention.contains(cut);
        }
        return isRetained;
    }

    public boolean mayHaveErrors() {
        boolean result = mayHaveErrors;
        for (IndexTables shared : sharedTables) {
            result |= shared.mayHaveErrors;
        }
        return result;
    }

    /** The tables lag or close together with a shared one. */
    public Availability getAvailability() {
        Availability result = availability;
        for (IndexTables shared : sharedTables) {
            Availability other = shared.availability;
            if (other == Availability.CLOSED || (other == Availability.LAGGING && result == Availability.CURRENT)) {
                result = other;
            }
        }
        return result;
    }

    /** Returns whether the writer of these tables has closed them. */
    public boolean isClosed() {
        return availability == Availability.CLOSED;
    }

    public void recordRead(int rowCount) {
        readCost.add(ROWS_PER_READ + rowCount);
    }

    /** See {@link ReplicaProgress#readCost}. */
    public long getReadCost() {
        return readCost.sum();
    }

    public ReadFailureTracker getReadFailures() {
        return readFailures;
    }

    // Only the writer calls the methods below.

    public AppliedChecksum getChecksum() {
        return checksum;
    }

    /** Returns the evicted blocks that the writer needs. The caller loads them and clears the set. */
    public Set<DiskBlock> getMissingBlocks() {
        return quota.getMissingBlocks();
    }

    /** Queues the changes of {@code frame} for {@link #applyPendingChanges}. */
    public void addFrame(Frame frame) {
        ChangeReader change = new ChangeReader(frame.payload());
        while (change.next()) {
            readFailures.recordChange(frame.cut());
            boolean hasValue = change.channel() < ChangeFormat.FIRST_LOOKUP_CHANNEL || change.weight() > 0;
            boolean isWide = hasValue && change.valueLength() > OverflowTable.MAX_INLINE_ROW_BYTES;
            queueChange(isWide ? shortenValue(change, frame.cut()) : change, frame.cut());
        }
    }

    /**
     * Applies the queued changes to about {@code quotaBytes} of blocks, and to as many more for as long as
     * {@code mayContinue} holds. Returns false if some remain, which may wait for {@link #getMissingBlocks}.
     */
    public boolean applyPendingChanges(long quotaBytes, BooleanSupplier mayContinue) {
        quota.reset(quotaBytes, mayContinue);
        boolean isComplete = true;
        for (VersionedTable table : tables) {
            isComplete &= table.applyPendingChanges();
        }
        return isComplete;
    }

    /**
     * Removes expired versions from at most {@code maxBlockCount} blocks of each table, and about {@code quotaBytes} in
     * all. Returns whether more is due, which may wait for {@link #getMissingBlocks}.
     */
    public boolean vacuum(int maxBlockCount, long quotaBytes) {
        quota.reset(quotaBytes, () -> false);
        boolean hasMore = false;
        for (VersionedTable table : tables) {
            hasMore |= table.vacuum(maxBlockCount);
        }
        return hasMore;
    }

    /** Resizes the caches and buffers of the tables by their recent use. Call it about ten times a second. The tables must stay open until the tasks of {@code background} have ended. */
    public void onTick(Executor background) {
        for (int i = 0; i < tables.size(); i++) {
            tables.get(i).onTick(background);
        }
    }

    /** Discards the encoded heads and lookup values, so that later reads encode them from the blocks again. */
    public void discardCachedValues() {
        spine.encodings.discardValues();
        for (int index = 0; index < lookups.length; index++) {
            if (equals(lookupOwners[index])) {
                lookups[index].encodings.discardValues();
            }
        }
    }

    /** Follows the last frame of a backlog. */
    public void releaseLargeBuffers() {
        tables.forEach(VersionedTable::releaseLargeBuffers);
    }

    /** Returns whether an expression has failed for some row. This turns false once the last error has been vacuumed. */
    public boolean storesErrors() {
        return rangeErrors.getEntryCount() > 0 || (mayHaveFailedPartition && partitionErrors.getEntryCount() > 0);
    }

    /** Makes {@code cut} readable. All its changes have been applied. */
    public void publish(long cut) {
        mayHaveErrors = rangeErrors.getEntryCount() + partitionErrors.getEntryCount() > 0;
        if (partitionErrors.getEntryCount() == 0 && mayHaveFailedPartition) {
            mayHaveFailedPartition = false;
        }
        appliedCut = cut;
        publicationListeners.forEach(Runnable::run);
    }

    /** Runs {@code listener} after each {@link #publish} of these or the shared tables, on the writer's thread, which need not be an event loop. Thread-safe. */
    public Cancellable addPublicationListener(Runnable listener) {
        List<IndexTables> publishers = Lists.asList(this, sharedTables);
        publishers.forEach(publisher -> publisher.publicationListeners.add(listener));
        return () -> publishers.forEach(publisher -> publisher.publicationListeners.remove(listener));
    }

    public void setRetention(Retention value) {
        retention = value;
        tables.forEach(table -> table.retention = value);
    }

    public void setAvailability(Availability value) {
        availability = value;
    }

    public long sumOverBlockTables(ToLongFunction<BlockTable> metric) {
        long sum = 0;
        for (VersionedTable table : tables) {
            sum += metric.applyAsLong(table.getBlocks());
        }
        return sum;
    }

    /** See {@link VersionedTable#getMetadataBytes}. */
    public long getMetadataBytes() {
        long sum = 0;
        for (VersionedTable table : tables) {
            sum += table.getMetadataBytes();
        }
        return sum;
    }

    /** Returns the heap and native memory that the tables need even if all their blocks are evicted. */
    public long getUnevictableBytes() {
        return getMetadataBytes() + sumOverBlockTables(BlockTable::getIndexBytes);
    }

    private void queueChange(ChangeReader change, long cut) {
        switch (change.channel()) {
            case ChangeFormat.SPINE_CHANNEL -> spine.queueChange(change, cut, 0);
            case ChangeFormat.ERROR_CHANNEL -> {
                if (change.keyLength() == 0 && !Arrays.equals(change.copyValue(), SKIPPED_CUT_VALUE)) {
                    mayHaveFailedPartition = true;
                }
                (change.keyLength() == 0 ? partitionErrors : rangeErrors).queueChange(change, cut, 0);
            }
            default -> lookups[change.channel() - ChangeFormat.FIRST_LOOKUP_CHANNEL].queueChange(change, cut);
        }
    }

    /** Returns {@code change} with a value that is stored inline: a reference to its row, or a truncated error. */
    private ChangeReader shortenValue(ChangeReader change, long cut) {
        byte[] value = change.channel() == ChangeFormat.ERROR_CHANNEL
                ? truncateError(change)
                : overflow.addReferences(change, cut);
        byte[] key = Arrays.copyOfRange(change.payload(), change.keyOffset(), change.keyOffset() + change.keyLength());
        ByteWriter payload = new ByteWriter();
        ChangeFormat.writeChange(payload, change.channel(), key, value, change.weight());
        ChangeReader shortened = new ChangeReader(payload.toByteArray());
        shortened.next();
        return shortened;
    }

    private static byte[] truncateError(ChangeReader change) {
        SqlError error = ChangeFormat.ERROR_CODEC.read(
                new ByteReader(change.payload(), change.valueOffset(), change.valueLength()));
        return ChangeFormat.ERROR_CODEC.encode(
                new SqlError(error.sqlState(), Ascii.truncate(error.message(), MAX_ERROR_TEXT_LENGTH, "...")));
    }
}
