package io.lockstep.view.durability;

import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.TableManifest;
import java.util.List;

/**
 * The root record of a replica's stored state. Writing it commits the blocks that it names.
 *
 * @param position the first frame that the blocks do not reflect, which may be in the middle of a cut
 * @param nextDiskId blocks from this id belong to no checkpoint
 */
public record Checkpoint(int formatVersion, StreamPosition position, long nextDiskId, List<TableManifest> tables) {
    static final int FORMAT_VERSION = 1;

    public static Checkpoint createEmpty(long startCut, IndexLayout layout) {
        return new Checkpoint(
                FORMAT_VERSION, new StreamPosition(startCut, 0), 1, IndexTables.createEmptyManifests(layout));
    }
}
