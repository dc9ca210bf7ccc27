package io.lockstep.storage.block;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.codec.RecordFiles;
import io.lockstep.storage.compression.Compressor;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A directory of {@link BlockFile}s, and a root file that lists the committed ones. Blocks are never overwritten or
 * deleted one by one: the owner gives a changed block a new, higher id, and tells {@link BlockCompaction} which ids it
 * still uses. Blocking. Any thread may read, and one at a time writes.
 */
public final class BlockStore {
    private static final String ROOT_NAME = "root";
    private static final int MAX_FILE_BYTES = 32 << 20;

    record Root(long[] fileNumbers, long[] rootIds) {}

    private final Disk disk;
    private final String directory;
    private final Compressor compressor;
    private final int maxFileBytes;
    private volatile BlockSnapshot committed = createEmptySnapshot();
    private @Nullable BlockAppender appender;
    private long nextFileNumber;

    /** Creates a store that needs {@link #recover} or {@link #clear} before its first write. */
    public BlockStore(Disk disk, String directory, Compressor compressor) {
        this(disk, directory, compressor, MAX_FILE_BYTES);
    }

    BlockStore(Disk disk, String directory, Compressor compressor, int maxFileBytes) {
        this.disk = disk;
        this.directory = directory;
        this.compressor = compressor;
        this.maxFileBytes = maxFileBytes;
    }

    /** Opens the last commit, and deletes what was written after it. */
    public void recover() throws IOException {
        Root root = Objects.requireNonNullElse(
                RecordFiles.read(disk, directory, ROOT_NAME, Root.class), new Root(new long[0], new long[0]));
        List<BlockFile> files = new ArrayList<>();
        try {
            for (long number : root.fileNumbers()) {
                files.add(BlockFile.open(disk, directory, number, compressor));
                nextFileNumber = Math.max(nextFileNumber, number + 1);
            }
            replaceCommitted(new BlockSnapshot(files, root.rootIds())).close();
        } finally {
            for (BlockFile file : files) {
                file.release();
            }
        }
        deleteUncommittedFiles();
    }

    /** Returns null if there is no block {@code id}. A block that is no longer used may or may not be found. */
    public byte @Nullable [] findBlock(long id) throws IOException {
        while (true) {
            BlockSnapshot snapshot = committed;
            try {
                return snapshot.findBlock(id);
            } catch (ClosedChannelException closed) {
                if (snapshot.equals(committed)) {
                    throw closed;
                }
            }
        }
    }

    /** Returns whether the root file, which only {@link #recover} needs, is missing or corrupt although blocks are committed. */
    public boolean isRootDamaged() throws IOException {
        return committed.getRootIds().length > 0 && RecordFiles.read(disk, directory, ROOT_NAME, Root.class) == null;
    }

    /** Returns an intact block if the operating system's page cache has it, and otherwise null. Does not block. */
    public byte @Nullable [] findCachedBlock(long id) {
        return committed.findCachedBlock(id);
    }

    /** Returns the length of block {@code id}, or 0 if there is none. Does not block. */
    public int getBlockLength(long id) {
        return committed.getBlockLength(id);
    }

    public synchronized BlockSnapshot openSnapshot() {
        return new BlockSnapshot(committed.listFiles(), committed.getRootIds());
    }

    /** Discards the blocks of any earlier appender that were not committed, and returns a new one. */
    public BlockAppender startAppending() throws IOException {
        deleteUncommittedFiles();
        appender = new BlockAppender(disk, directory, compressor, maxFileBytes, () -> nextFileNumber++);
        return appender;
    }

    /**
     * Atomically and durably adds the appended blocks, whose ids must exceed all committed ones, and replaces the
     * root ids.
     */
    public void commit(long[] rootIds) throws IOException {
        commit(rootIds, List.of());
    }

    /** Once the appender's files are finished, a failed call may be repeated. */
    void commit(long[] rootIds, List<BlockFile> replacedFiles) throws IOException {
        Set<BlockFile> files = new LinkedHashSet<>(committed.listFiles());
        replacedFiles.forEach(files::remove);
        if (appender != null) {
            appender.finishFile();
            files.addAll(appender.getFinishedFiles());
        }
        long[] fileNumbers = files.stream().mapToLong(BlockFile::getNumber).toArray();
        RecordFiles.write(disk, directory + "/" + ROOT_NAME, Root.class, new Root(fileNumbers, rootIds));
        replaceCommitted(new BlockSnapshot(files, rootIds)).close();
        deleteUncommittedFiles();
    }

    /** Atomically and durably deletes all blocks. */
    public void clear() throws IOException {
        disk.delete(directory + "/" + ROOT_NAME);
        replaceCommitted(createEmptySnapshot()).close();
        deleteUncommittedFiles();
    }

    /** Returns the last commit, which stays open until the next. Only the writer calls it. */
    BlockSnapshot getCommitted() {
        return committed;
    }

    int getMaxFileBytes() {
        return maxFileBytes;
    }

    private synchronized BlockSnapshot replaceCommitted(BlockSnapshot next) {
        BlockSnapshot previous = committed;
        committed = next;
        return previous;
    }

    private void deleteUncommittedFiles() throws IOException {
        BlockAppender previous = appender;
        appender = null;
        if (previous != null) {
            previous.close();
        }
        Set<String> committedNames = committed.listFiles().stream()
                .map(file -> BlockFile.NAME_PREFIX + file.getNumber())
                .collect(Collectors.toSet());
        for (String name : disk.list(directory)) {
            if (name.startsWith(BlockFile.NAME_PREFIX) && !committedNames.contains(name)) {
                disk.delete(directory + "/" + name);
            }
        }
    }

    private static BlockSnapshot createEmptySnapshot() {
        return new BlockSnapshot(List.of(), new long[0]);
    }
}
