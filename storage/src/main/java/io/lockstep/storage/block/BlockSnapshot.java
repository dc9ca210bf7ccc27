package io.lockstep.storage.block;

import io.lockstep.runtime.codec.ByteWriter;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The content of a {@link BlockStore} at one commit. It keeps its files readable until it is closed. Thread-safe and blocking. */
public final class BlockSnapshot implements Closeable {
    private final NavigableMap<Long, BlockFile> filesByFirstId = new TreeMap<>();
    private final long[] rootIds;

    BlockSnapshot(Collection<BlockFile> files, long[] rootIds) {
        this.rootIds = rootIds;
        for (BlockFile file : files) {
            file.retain();
            filesByFirstId.put(file.getFirstId(), file);
        }
    }

    /** Returns the blocks from which the owner finds all the others, or none if nothing has been committed. */
    public long[] getRootIds() {
        return rootIds;
    }

    /** Returns a block that must exist. */
    public byte[] readBlock(long id) throws IOException {
        byte[] block = findBlock(id);
        if (block == null) {
            throw createMissingBlockError(id);
        }
        return block;
    }

    /** Appends a block that must exist, without decompressing it. */
    public void appendStoredBlock(long id, ByteWriter output) throws IOException {
        Map.Entry<Long, BlockFile> entry = filesByFirstId.floorEntry(id);
        if (entry == null || !entry.getValue().tryAppendStoredBlock(id, output)) {
            throw createMissingBlockError(id);
        }
    }

    /** See {@link BlockContents#getUncompressedLength}. */
    public int getUncompressedLength(long id) {
        Map.Entry<Long, BlockFile> entry = filesByFirstId.floorEntry(id);
        return entry == null ? 0 : entry.getValue().getUncompressedLength(id);
    }

    private static IOException createMissingBlockError(long id) {
        return new IOException("stored block " + id + " is missing");
    }

    int getBlockLength(long id) {
        Map.Entry<Long, BlockFile> entry = filesByFirstId.floorEntry(id);
        return entry == null ? 0 : entry.getValue().getBlockLength(id);
    }

    byte @Nullable [] findBlock(long id) throws IOException {
        Map.Entry<Long, BlockFile> entry = filesByFirstId.floorEntry(id);
        return entry == null ? null : entry.getValue().readBlock(id);
    }

    byte @Nullable [] findCachedBlock(long id) {
        Map.Entry<Long, BlockFile> entry = filesByFirstId.floorEntry(id);
        return entry == null ? null : entry.getValue().readCachedBlock(id);
    }

    /** Returns the files in id order. Their id ranges are disjoint. */
    List<BlockFile> listFiles() {
        return List.copyOf(filesByFirstId.values());
    }

    @Override
    public void close() throws IOException {
        for (BlockFile file : filesByFirstId.values()) {
            file.release();
        }
    }
}
