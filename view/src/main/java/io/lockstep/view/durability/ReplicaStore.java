package io.lockstep.view.durability;

import io.lockstep.runtime.Disk;
import io.lockstep.storage.block.BlockSnapshot;
import io.lockstep.storage.block.BlockStore;
import io.lockstep.storage.compression.Compressor;
import io.lockstep.view.table.BlockSource;
import io.lockstep.view.table.ChangedBlocks;
import io.lockstep.view.table.ChunkTransform;
import io.lockstep.view.table.DiskBlock;
import io.lockstep.view.table.LoadedBlock;
import io.lockstep.view.table.PartitionKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The directory of one replica, with its {@link BlockStore} and {@link FrameLog}. Blocking. Any thread may read blocks. */
public final class ReplicaStore implements BlockSource {
    private static final String PARENT_DIRECTORY = "views";
    private static final Pattern DIRECTORY_NAME = Pattern.compile("(\\d+)-(\\d+)");
    private static final Compressor COMPRESSOR = new Compressor(new ChunkTransform());

    private final Disk disk;
    private final String directory;
    private final BlockStore blocks;

    public ReplicaStore(Disk disk, PartitionKey key) {
        this.disk = disk;
        directory = PARENT_DIRECTORY + "/" + key.dataflowId() + "-" + key.partition();
        blocks = new BlockStore(disk, directory, COMPRESSOR);
    }

    /** Returns the replicas that have a directory. */
    public static List<PartitionKey> listPartitions(Disk disk) throws IOException {
        return disk.list(PARENT_DIRECTORY).stream()
                .map(DIRECTORY_NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new PartitionKey(Long.parseLong(name.group(1)), Integer.parseInt(name.group(2))))
                .toList();
    }

    public BlockStore getBlocks() {
        return blocks;
    }

    /** Returns the log, positioned for replay. Does not block. */
    public FrameLog createLog() {
        return new FrameLog(disk, directory);
    }

    @Override
    public byte @Nullable [] readBlock(long diskId) {
        try {
            return blocks.findBlock(diskId);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    @Override
    public int getBlockLength(long diskId) {
        return blocks.getBlockLength(diskId);
    }

    @Override
    public byte @Nullable [] readCachedBlock(long diskId) {
        return blocks.findCachedBlock(diskId);
    }

    /** Reads blocks, and omits those that are absent. */
    public List<LoadedBlock> loadBlocks(List<DiskBlock> requested) {
        List<LoadedBlock> loaded = new ArrayList<>(requested.size());
        for (DiskBlock block : requested) {
            byte[] bytes = readBlock(block.diskId());
            if (bytes != null) {
                loaded.add(new LoadedBlock(block, bytes));
            }
        }
        return loaded;
    }

    /** Returns those of {@code cachedBlocks} whose stored copy differs. Fails if the root file is damaged. */
    public List<DiskBlock> findDifferingBlocks(List<LoadedBlock> cachedBlocks, boolean checksRoot) throws IOException {
        if (checksRoot && blocks.isRootDamaged()) {
            throw new IOException("the root file of " + directory + " is missing or corrupt");
        }
        return cachedBlocks.stream()
                .filter(block ->
                        !Arrays.equals(block.bytes(), readBlock(block.source().diskId())))
                .map(LoadedBlock::source)
                .toList();
    }

    /** Returns false if a stored block differs from its checksum. An absent one has been replaced, or is still being written. */
    public boolean hasCorrectCopies(List<ChangedBlocks.StoredCopy> copies) {
        return copies.stream().allMatch(copy -> {
            byte[] block = readBlock(copy.diskId());
            return block == null || copy.matches(block);
        });
    }

    /** Opens the files, deletes those of an interrupted checkpoint, and returns the size of the root record. */
    public long recover() throws IOException {
        blocks.recover();
        try (BlockSnapshot snapshot = blocks.openSnapshot()) {
            return Arrays.stream(snapshot.getRootIds())
                    .map(blocks::getBlockLength)
                    .sum();
        }
    }

    /** Follows {@link #recover}. */
    public Optional<Checkpoint> readCheckpoint() throws IOException {
        try (BlockSnapshot snapshot = blocks.openSnapshot()) {
            return Checkpoint.read(snapshot).map(checkpoint -> checkpoint.upgrade(this));
        }
    }

    /** Durably deletes the log, the checkpoint and the directory. */
    public void delete() throws IOException {
        createLog().deleteBefore(Long.MAX_VALUE);
        blocks.clear();

        for (String name : disk.list(directory)) {
            disk.delete(directory + "/" + name);
        }
        disk.delete(directory);
    }
}
