package io.lockstep.view.durability;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.StreamPosition;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.storage.block.BlockSnapshot;
import io.lockstep.view.table.BlockSource;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LegacyBlockConverter;
import io.lockstep.view.table.TableManifest;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The root record of a replica's stored state.
 *
 * @param position the first frame that the blocks do not reflect, which may be in the middle of a cut
 * @param nextDiskId the lowest id that neither a block nor this record uses
 */
public record Checkpoint(int formatVersion, StreamPosition position, long nextDiskId, List<TableManifest> tables) {
    /** Also covers the format of the blocks. A replica discards stored state of an unknown version. */
    static final int FORMAT_VERSION = 5;

    /** Written by 0.3.0, with no overflow table, vacuum bits or pending changes. {@link LegacyBlockConverter} converts its blocks. */
    private static final int INLINE_FORMAT_VERSION = 3;

    private static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

    public static Checkpoint createEmpty(long startCut, IndexLayout layout) {
        return new Checkpoint(
                FORMAT_VERSION, new StreamPosition(startCut, 0), 1, IndexTables.createEmptyManifests(layout));
    }

    /** Returns the record that is stored in the root blocks of {@code snapshot}, if there are any. Blocks. */
    static Optional<Checkpoint> read(BlockSnapshot snapshot) throws IOException {
        if (snapshot.getRootIds().length == 0) {
            return Optional.empty();
        }
        ByteWriter encoded = new ByteWriter();
        for (long id : snapshot.getRootIds()) {
            encoded.writeBytes(snapshot.readBlock(id));
        }
        Checkpoint checkpoint = CODEC.decode(encoded.toByteArray());
        checkState(
                checkpoint.formatVersion() == FORMAT_VERSION || checkpoint.formatVersion() == INLINE_FORMAT_VERSION,
                "view checkpoint has format version %s, expected %s",
                checkpoint.formatVersion(),
                FORMAT_VERSION);
        return Optional.of(checkpoint);
    }

    /** Returns this checkpoint in the current format. Fails if it has wide rows inline, which only a rebuild moves. Blocks. */
    Checkpoint upgrade(BlockSource blocks) {
        if (formatVersion == FORMAT_VERSION) {
            return this;
        }
        checkState(
                !LegacyBlockConverter.hasWideRow(tables, blocks),
                "view checkpoint of format version %s has wide rows",
                formatVersion);
        Stream<TableManifest> upgraded = tables.stream()
                .map(table -> new TableManifest(table.entryCount(), table.diskIds(), table.separators()));
        return new Checkpoint(
                FORMAT_VERSION,
                position,
                nextDiskId,
                Stream.concat(upgraded, Stream.of(TableManifest.createEmpty())).toList());
    }

    ByteWriter encode() {
        // Growing the buffer would need three times its size.
        ByteWriter output = new ByteWriter(tables.stream()
                .mapToInt(table -> table.separators().length + 6 * table.diskIds().length + 64)
                .sum());
        CODEC.write(output, this);
        return output;
    }

    /** Returns the disk ids of all the blocks of the tables, and {@code rootIds}, in ascending order. */
    long[] listUsedIds(long[] rootIds) {
        long[] ids = Longs.concat(Stream.concat(tables.stream().map(TableManifest::diskIds), Stream.of(rootIds))
                .toArray(long[][]::new));
        Arrays.sort(ids);
        return ids;
    }
}
