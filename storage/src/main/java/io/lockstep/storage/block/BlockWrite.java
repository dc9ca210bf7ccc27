package io.lockstep.storage.block;

import io.lockstep.runtime.work.BackgroundScheduler;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends blocks to a {@link BlockStore} and commits them, in slices that the caller can pace. Blocking. */
public final class BlockWrite {
    public static final int SLICE_BYTES = 1 << 20;

    private final BlockStore store;
    private final long[] ids;
    private final BlockContents contents;
    private final long[] rootIds;
    private final List<BlockFile> replacedFiles;
    private @Nullable BlockAppender appender;
    private int appendedCount;

    /** Prepares to write the ascending {@code ids}, which exceed all committed ones, and to commit {@code rootIds}. */
    public BlockWrite(BlockStore store, long[] ids, BlockContents contents, long[] rootIds) {
        this(store, ids, contents, rootIds, List.of());
    }

    BlockWrite(BlockStore store, long[] ids, BlockContents contents, long[] rootIds, List<BlockFile> replacedFiles) {
        this.store = store;
        this.ids = ids;
        this.contents = contents;
        this.rootIds = rootIds;
        this.replacedFiles = replacedFiles;
    }

    /** Writes about {@link #SLICE_BYTES}, and returns whether the write has committed. A failed call may be repeated. */
    public boolean writeSlice() throws IOException {
        if (appendedCount < ids.length) {
            int startIndex = appendedCount;
            // A file cannot be trusted after a failed write or fsync, so a failure restarts from the first block.
            appendedCount = 0;
            appendedCount = appendSlice(startIndex);
        }
        if (appendedCount < ids.length) {
            return false;
        }
        store.commit(rootIds, replacedFiles);
        return true;
    }

    private int appendSlice(int startIndex) throws IOException {
        if (appender == null || startIndex == 0) {
            appender = store.startAppending();
        }
        int index = startIndex;
        for (long byteCount = 0; byteCount < SLICE_BYTES && index < ids.length; index++) {
            byteCount += appender.append(ids[index], contents);
            BackgroundScheduler.yieldIfDue();
        }
        if (index < ids.length) {
            appender.sync();
        } else {
            appender.finishFile();
        }
        return index;
    }
}
