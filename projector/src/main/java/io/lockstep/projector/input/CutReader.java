package io.lockstep.projector.input;

import io.lockstep.projector.stage.InputUnavailableException;
import io.lockstep.protocol.shard.CutAssembler;
import io.lockstep.sql.SqlException;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows the change streams of a {@link ShardSet} cut by cut, as far as its fastest consumer asks. It keeps a bounded
 * window of cuts for the slower ones; a consumer that falls out of the window moves to another reader.
 */
final class CutReader {
    private static final int MIN_SHARD_WINDOW_BYTES = 1 << 10;
    private static final int MAX_SHARD_WINDOW_BYTES = 256 << 10;

    /** Lets a consumer that is catching up join this reader before it has reached the latest cut. */
    private static final int SPARE_CUT_COUNT = 8;

    private final ShardSet shards;
    private final ShardInputs inputs;
    private final CutAssembler assembler;
    private final List<CutCursor> consumers = new ArrayList<>();
    private final Long2ObjectMap<CutChanges> window = new Long2ObjectOpenHashMap<>();
    private CutChanges partialChanges;
    private long nextCutNumber;
    private long windowBytes;

    CutReader(ShardSet shards, long firstCutNumber, ShardInputs inputs) {
        this.shards = shards;
        this.inputs = inputs;
        int[] shardIds = shards.listShardIds();
        int shardWindowBytes = Math.clamp(
                inputs.maxWindowBytes() / Math.max(1, shardIds.length), MIN_SHARD_WINDOW_BYTES, MAX_SHARD_WINDOW_BYTES);
        assembler = new CutAssembler(inputs.assemblerContext(), shardIds, firstCutNumber, shardWindowBytes);
        nextCutNumber = firstCutNumber;
        partialChanges = new CutChanges(inputs);
    }

    boolean canServe(ShardSet requestedShards, long cutNumber) {
        return cutNumber <= nextCutNumber
                && cutNumber >= nextCutNumber - window.size()
                && shards.equals(requestedShards);
    }

    void addConsumer(CutCursor consumer) {
        consumers.add(consumer);
    }

    /** Returns whether that was the last consumer, in which case the reader is closed. */
    boolean removeConsumer(CutCursor consumer) {
        consumers.remove(consumer);
        if (consumers.isEmpty()) {
            assembler.close();
            window.values().forEach(CutChanges::release);
            partialChanges.release();
        }
        return consumers.isEmpty();
    }

    /** Returns the changes of a cut that {@link #canServe} accepts, or null if they have not all arrived. */
    @Nullable
    CutChanges readCut(long cutNumber) {
        if (cutNumber < nextCutNumber) {
            return window.get(cutNumber);
        }
        try {
            if (assembler.assembleNextCut(partialChanges) == null) {
                return null;
            }
        } catch (SqlException e) {
            throw new InputUnavailableException(e.error().message());
        }
        trimWindow();
        CutChanges changes = partialChanges;
        window.put(nextCutNumber++, changes);
        windowBytes += changes.getWindowBytes();
        partialChanges = new CutChanges(inputs);

        return changes;
    }

    /**
     * Continues the cut for which a large entry has been reserved. The consumer that asked for that cut may have moved to
     * another reader, and the remaining ones may wait for a reader that needs the same memory.
     */
    void consumeReservedEntry() {
        if (!assembler.holdsEntryMemory()) {
            return;
        }
        try {
            var _ = readCut(nextCutNumber);
        } catch (InputUnavailableException _) {
            // A consumer gets this failure when it asks for the cut.
            assembler.releaseEntryMemory();
        }
    }

    private void trimWindow() {
        long firstNeededCut = nextCutNumber - SPARE_CUT_COUNT;
        for (CutCursor consumer : consumers) {
            firstNeededCut = Math.min(firstNeededCut, consumer.requestedCut());
        }
        while (!window.isEmpty()
                && (nextCutNumber - window.size() < firstNeededCut || windowBytes > inputs.maxWindowBytes())) {
            CutChanges oldest = window.remove(nextCutNumber - window.size());
            windowBytes -= oldest.getWindowBytes();
            oldest.release();
        }
    }
}
