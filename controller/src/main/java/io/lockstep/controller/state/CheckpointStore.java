package io.lockstep.controller.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.cluster.ControllerMessage.Cuts;
import io.lockstep.protocol.cluster.DataflowMap;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.codec.RecordFiles;
import io.lockstep.sql.catalog.Catalog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores snapshots on disk. Each complete block of cuts is written once, and the schema only when it has changed, so a
 * long chain and a large catalog cost nothing to keep.
 */
public final class CheckpointStore {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointStore.class);
    private static final String DIRECTORY = "controller";
    private static final String MANIFEST_NAME = "checkpoint";
    private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

    /**
     * A snapshot with only the last block of cuts, and the file names of the earlier blocks.
     *
     * @param schemaName the file of the {@link Schema}, or null if it is in {@code snapshot}, as in release 0.3.0
     */
    public record Manifest(
            ControllerSnapshot snapshot,
            List<String> blockNames,
            @Nullable String schemaName) {}

    /** The part of the metadata that grows with the catalog. */
    public record Schema(Catalog catalog, DataflowMap dataflows) {
        static final Schema EMPTY = new Schema(Catalog.EMPTY, new DataflowMap(Map.of()));

        static Schema extractFrom(ControllerSnapshot snapshot) {
            return new Schema(snapshot.metadata().catalog(), snapshot.metadata().dataflows());
        }

        ControllerSnapshot insertInto(ControllerSnapshot snapshot) {
            return new ControllerSnapshot(
                    snapshot.position(),
                    snapshot.metadata().withSchema(catalog, dataflows),
                    snapshot.records(),
                    snapshot.cutBlocks());
        }
    }

    private record SchemaFile(String name, Schema content) {}

    /** The files that the stored manifest names. */
    private record StoredFiles(
            Set<String> blockNames, @Nullable SchemaFile schema) {}

    private record Write(ControllerSnapshot snapshot, Runnable onDurable) {}

    private final Disk disk;
    private final EventLoop loop;
    private final Deque<Write> writes = new ArrayDeque<>();
    private StoredFiles stored = new StoredFiles(Set.of(), null);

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
        String schemaName = manifest.schemaName();
        Schema schema = schemaName == null
                ? Schema.extractFrom(manifest.snapshot())
                : RecordFiles.read(disk, DIRECTORY, schemaName, Schema.class);
        if (schema == null) {
            return null;
        }
        stored = new StoredFiles(
                Set.copyOf(manifest.blockNames()), schemaName == null ? null : new SchemaFile(schemaName, schema));
        return schema.insertInto(manifest.snapshot().withCutBlocks(blocks));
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
        StoredFiles existing = stored;
        loop.runBlocking(
                () -> writeFiles(write.snapshot(), existing),
                files -> {
                    stored = files;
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

    private StoredFiles writeFiles(ControllerSnapshot snapshot, StoredFiles existing) throws IOException {
        List<Cuts> blocks = snapshot.cutBlocks();
        Set<String> names = new LinkedHashSet<>();
        for (Cuts block : blocks.subList(0, blocks.size() - 1)) {
            String name = "cuts-" + block.first().number();
            names.add(name);
            if (!existing.blockNames().contains(name)) {
                RecordFiles.write(disk, DIRECTORY + "/" + name, Cuts.class, block);
            }
        }
        SchemaFile schema = existing.schema();
        if (schema == null || !schema.content().equals(Schema.extractFrom(snapshot))) {
            schema = new SchemaFile("schema-" + snapshot.metadata().version(), Schema.extractFrom(snapshot));
            RecordFiles.write(disk, DIRECTORY + "/" + schema.name(), Schema.class, schema.content());
        }
        Manifest manifest = new Manifest(
                Schema.EMPTY.insertInto(snapshot.withCutBlocks(List.of(blocks.getLast()))),
                List.copyOf(names),
                schema.name());
        RecordFiles.write(disk, DIRECTORY + "/" + MANIFEST_NAME, Manifest.class, manifest);
        for (String name : disk.list(DIRECTORY)) {
            if (!name.equals(MANIFEST_NAME) && !name.equals(schema.name()) && !names.contains(name)) {
                disk.delete(DIRECTORY + "/" + name);
            }
        }
        return new StoredFiles(names, schema);
    }
}
