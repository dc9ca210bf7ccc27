package io.lockstep.projector.input;

import io.lockstep.projector.stage.ProgressSource;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** The cuts of {@code shards}, for the idle stages that read their tables. */
record ShardSource(ShardInputs inputs, ShardSet shards) implements ProgressSource {
    @Override
    public ProgressSource.Reader openReader(long firstCut, Runnable onProgress) {
        var cursor = new CutCursor(inputs, shards);
        cursor.seek(firstCut);
        return new ProgressSource.Reader() {
            @Override
            public @Nullable LongSet findChangedTables(long cut) {
                CutChanges changes = cursor.readCut(cut);
                return changes == null ? null : changes.getStorageIds();
            }

            @Override
            public void close() {
                cursor.release();
            }
        };
    }
}
