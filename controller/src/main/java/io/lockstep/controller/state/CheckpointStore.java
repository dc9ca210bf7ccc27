package io.lockstep.controller.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ControllerMessage.Cuts;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.storage.RecordFiles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores snapshots on disk. Each complete block of cuts is written once, so a long chain costs nothing to keep. */
public final class CheckpointStore {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointStore.class);
    private static final String DIRECTORY = "controller";
    private static final String MANIFEST_NAME = "checkpoint";
    private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

    /** A snapshot with only the last block of cuts, and the file names of the earlier blocks. */
    public record Manifest(ControllerSnapshot snapshot, List<String> blockNames) {}

    private record Write(ControllerSnapshot snapshot, Runnable onDurable) {}

    private final Disk disk;
    private final EventLoop loop;
    private final Deque<Write> writes = new ArrayDeque<>();
    private Set<String> storedBlockNames = Set.of();

    public CheckpointStore(Disk disk, EventLoop loop) {
        this.disk = disk;
        this.loop = loop;
    }

    /** Returns the stored snapshot, or null if there is no intact one. Blocking. */
    public @Nullable ControllerSnapshot load() throws IOException {
        Manifest manifest = RecordFiles.read(disk, DIRECTORY, MANIFEST_NAME, Manifest.class);
        if (manifest == null) {
            return null;
        }
        List<Cuts> blocks = new ArrayList<>();
        for (String name : manifest.blockNames()) {
            Cuts block = RecordFiles.read(disk, DIRECTORY, name, Cuts.class);
            if (block == null) {
                return null;
            }
            blocks.add(block);
        }
        blocks.addAll(manifest.snapshot().cutBlocks());
        storedBlockNames = Set.copyOf(manifest.blockNames());
        return manifest.snapshot().withCutBlocks(blocks);
    }

    public boolean isIdle() {
        return writes.isEmpty();
    }

    /** Replaces the stored snapshot, after earlier calls have done so, retrying while the disk fails. */
    public void save(ControllerSnapshot snapshot, Runnable onDurable) {
        writes.add(new Write(snapshot, onDurable));
        if (writes.size() == 1) {
            startWrite();
        }
    }

    private void startWrite() {
        Write write = writes.getFirst();
        Set<String> existingNames = storedBlockNames;
        loop.runBlocking(
                () -> writeFiles(write.snapshot(), existingNames),
                blockNames -> {
                    storedBlockNames = blockNames;
                    writes.removeFirst();
                    if (!writes.isEmpty()) {
                        startWrite();
                    }
                    write.onDurable().run();
                },
                failure -> {
                    LOG.warn("Cannot write the controller checkpoint; retrying: {}", failure.toString());
                    loop.schedule(RETRY_DELAY_NANOS, this::startWrite);
                });
    }

    private Set<String> writeFiles(ControllerSnapshot snapshot, Set<String> existingNames) throws IOException {
        List<Cuts> blocks = snapshot.cutBlocks();
        Set<String> names = new LinkedHashSet<>();
        for (Cuts block : blocks.subList(0, blocks.size() - 1)) {
            String name = "cuts-" + block.first().number();
            names.add(name);
            if (!existingNames.contains(name)) {
                RecordFiles.write(disk, DIRECTORY + "/" + name, Cuts.class, block);
            }
        }
        Manifest manifest = new Manifest(snapshot.withCutBlocks(List.of(blocks.getLast())), List.copyOf(names));
        RecordFiles.write(disk, DIRECTORY + "/" + MANIFEST_NAME, Manifest.class, manifest);
        for (String name : disk.list(DIRECTORY)) {
            if (!name.equals(MANIFEST_NAME) && !names.contains(name)) {
                disk.delete(DIRECTORY + "/" + name);
            }
        }
        return names;
    }
}
