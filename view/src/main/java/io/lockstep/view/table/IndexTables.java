package io.lockstep.view.table;

import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.view.memory.EpochReclaimer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;

/** The tables of one replica, and the state that its writer publishes to readers. */
public final class IndexTables {
    private static final int FIRST_LOOKUP_INDEX = 3;

    /** Handling a request and finding its key cost about as much as encoding this many rows. */
    private static final int ROWS_PER_READ = 20;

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
    private final List<VersionedTable> tables;
    private final BlockSource blockSource;
    private final Set<DiskBlock> missingBlocks = new LinkedHashSet<>();
    private final LongAdder readCost = new LongAdder();
    private volatile long publishedCut = -1;
    private volatile Retention retention;
    private volatile boolean mayHaveErrors;
    private volatile Availability availability = Availability.CATCHING_UP;

    /** Restores the tables from {@code manifests}, in the order of {@link #listTables}, with all blocks evicted. */
    public IndexTables(
            IndexLayout layout,
            EpochReclaimer reclaimer,
            BlockSource blockSource,
            List<TableManifest> manifests,
            long oldestCut) {
        this.layout = layout;
        this.blockSource = blockSource;
        spine = new SortedTable(
                reclaimer,
                missingBlocks,
                manifests.get(0),
                layout.keys().size() == 1 ? SortedTable.ChunkSize.FOR_ROWS : SortedTable.ChunkSize.FOR_PAGES);
        rangeErrors = new SortedTable(reclaimer, missingBlocks, manifests.get(1), SortedTable.ChunkSize.FOR_PAGES);
        partitionErrors = new SortedTable(reclaimer, missingBlocks, manifests.get(2), SortedTable.ChunkSize.FOR_PAGES);
        List<VersionedTable> restored = new ArrayList<>(List.of(spine, rangeErrors, partitionErrors));
        lookups = new LookupTable[layout.lookups().size()];
        for (List<Integer> group : LookupTable.groupLookups(layout)) {
            var table = new LookupTable(reclaimer, missingBlocks, manifests.get(restored.size()), group);
            restored.add(table);
            for (int index : group) {
                lookups[index] = table;
            }
        }
        tables = List.copyOf(restored);
        retention = Retention.from(oldestCut);
        setRetention(retention);
    }

    public static List<TableManifest> createEmptyManifests(IndexLayout layout) {
        return Collections.nCopies(
                FIRST_LOOKUP_INDEX + LookupTable.groupLookups(layout).size(), TableManifest.createEmpty());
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

    public List<VersionedTable> listTables() {
        return tables;
    }

    public BlockSource getBlockSource() {
        return blockSource;
    }

    public long getPublishedCut() {
        return publishedCut;
    }

    /** Returns the retained cuts. A reader checks its cut after reading, because the writer may have pruned it. */
    public Retention getRetention() {
        return retention;
    }

    public boolean mayHaveErrors() {
        return mayHaveErrors;
    }

    public Availability getAvailability() {
        return availability;
    }

    public void recordRead(int rowCount) {
        readCost.add(ROWS_PER_READ + rowCount);
    }

    /** See {@link ReplicaProgress#readCost}. */
    public long getReadCost() {
        return readCost.sum();
    }

    // Only the writer calls the methods below.

    /** Returns the evicted blocks that the writer needs. The caller loads them and clears the set. */
    public Set<DiskBlock> getMissingBlocks() {
        return missingBlocks;
    }

    /** Queues the changes of {@code frame} for {@link #applyPendingChanges}. */
    public void addFrame(Frame frame) {
        ChangeReader change = new ChangeReader(frame.payload());
        while (change.next()) {
            VersionedTable table = switch (change.channel()) {
                case ChangeFormat.SPINE_CHANNEL -> spine;
                case ChangeFormat.ERROR_CHANNEL -> change.keyLength() == 0 ? partitionErrors : rangeErrors;
                default -> lookups[change.channel() - ChangeFormat.FIRST_LOOKUP_CHANNEL];
            };
            table.addPendingChange(change, frame.cut());
        }
    }

    /** Applies the queued changes. Returns false if some must wait for {@link #getMissingBlocks}. */
    public boolean applyPendingChanges() {
        boolean isComplete = true;
        for (VersionedTable table : tables) {
            isComplete &= table.applyPendingChanges();
        }
        return isComplete;
    }

    /** Makes {@code cut} readable. All its changes have been applied. */
    public void publish(long cut) {
        mayHaveErrors = rangeErrors.getEntryCount() + partitionErrors.getEntryCount() > 0;
        publishedCut = cut;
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
}
