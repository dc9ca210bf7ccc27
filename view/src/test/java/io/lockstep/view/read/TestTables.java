package io.lockstep.view.read;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.TuningConfig;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.work.Computation;
import io.lockstep.simulation.Simulation;
import io.lockstep.view.ViewModel;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import io.lockstep.view.table.BlockSource;
import io.lockstep.view.table.BlockTable;
import io.lockstep.view.table.CachedKeys;
import io.lockstep.view.table.ChangedBlocks;
import io.lockstep.view.table.DiskBlock;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.LoadedBlock;
import io.lockstep.view.table.VersionedTable;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Tables with a writer's operations and an in-memory block store, without an event loop. */
final class TestTables implements BlockSource {
    private static final int QUOTA_BYTES = 64 << 10;

    final Arena arena;
    final EpochReclaimer reclaimer;
    final IndexTables tables;
    private final Map<Long, byte[]> storedBlocks = new ConcurrentHashMap<>();
    private long nextDiskId = 1;

    /** Whether a cut is applied in one pass, as a batch off the event loop is. */
    boolean renewsQuota;

    TestTables(IndexLayout layout) {
        this(layout, new EpochReclaimer(new Arena(4 << 20, Long.MAX_VALUE)));
    }

    TestTables(IndexLayout layout, EpochReclaimer reclaimer) {
        this.reclaimer = reclaimer;
        arena = reclaimer.getArena();
        tables = new IndexTables(
                layout, 1, reclaimer, this, IndexTables.createEmptyManifests(layout), Map.of(), ViewModel.START_CUT);
    }

    @Override
    public byte @Nullable [] readBlock(long diskId) {
        return storedBlocks.get(diskId);
    }

    @Override
    public int getBlockLength(long diskId) {
        return storedBlocks.getOrDefault(diskId, new byte[0]).length;
    }

    void applyCut(List<Frame> frames) {
        for (int i = 0; i < frames.size(); i++) {
            tables.addFrame(frames.get(i));
            applyPendingChanges();
            reclaimer.reclaim();
        }
        tables.publish(frames.getLast().cut());
    }

    /** Applies a cut on another thread, while this one repeats {@code concurrentWork} as an event loop would. */
    void applyCutOffLoop(List<Frame> frames, Runnable concurrentWork) {
        tables.listTables().forEach(table -> table.getBlocks().setWriterOffLoop(true));
        CompletableFuture<Void> batch = CompletableFuture.runAsync(() -> applyFrames(frames));
        while (!batch.isDone()) {
            concurrentWork.run();
        }
        batch.join();
        tables.listTables().forEach(table -> table.getBlocks().setWriterOffLoop(false));
        tables.publish(frames.getLast().cut());
    }

    private void applyFrames(List<Frame> frames) {
        frames.forEach(tables::addFrame);
        applyPendingChanges();
    }

    private void applyPendingChanges() {
        while (!tables.applyPendingChanges(QUOTA_BYTES, renewsQuota ? () -> true : () -> false)) {
            loadMissingBlocks();
        }
    }

    void applyChange(long cut, int channel, byte[] key, byte[] value, long weight) {
        ByteWriter payload = new ByteWriter();
        ChangeFormat.writeChange(payload, channel, key, value, weight);
        applyCut(List.of(new Frame(cut, cut, 0, true, payload.toByteArray())));
    }

    void advanceRetention(long horizon, long... pinnedCuts) {

        tables.setRetention(tables.getRetention().advanceTo(horizon, pinnedCuts));
        while (tables.vacuum(128, QUOTA_BYTES)) {
            loadMissingBlocks();
        }
        tables.onTick(Runnable::run);
        reclaimer.reclaim();
    }

    /** Stores the dirty blocks, then evicts those that were not accessed since the previous call. */
    void checkpointAndEvict() {
        checkAuditInvariants();
        Set<Long> usedDiskIds = new HashSet<>();
        for (VersionedTable table : tables.listTables()) {
            BlockTable.Capture capture = table.getBlocks().captureCheckpoint(nextDiskId);
            Arrays.stream(capture.dirtyHandles())
                    .forEach(address -> storedBlocks.put(nextDiskId++, copyBlock(table.getBlocks(), address)));
            Arrays.stream(capture.diskIds()).forEach(usedDiskIds::add);
            table.getBlocks().finishCheckpoint();
            table.getBlocks().evict(1);
        }
        storedBlocks.keySet().retainAll(usedDiskIds);
    }

    /** Returns the whole result, following continuations, or null if the cut is not retained. */
    byte @Nullable [] read(ReadShape shape, ReadRequest request) {
        ByteWriter output = new ByteWriter();
        ReadProgram program = new ReadProgram(tables.getLayout(), shape);
        try (var reader = new GuardedReader(reclaimer, true, Long.MAX_VALUE, TuningConfig.DEFAULT)) {
            for (ReadRequest next = request; next != null; ) {
                Page page = reader.read(program, tables, next, next.cut(), output);
                if (reader.isTooCostly()) {
                    page = readInComputation(program, next, output);
                }
                if (page == null) {
                    return null;
                }
                next = page.next();
            }
        }
        return output.toByteArray();
    }

    private @Nullable Page readInComputation(ReadProgram program, ReadRequest request, ByteWriter output) {
        var simulation = new Simulation(1);
        EventLoop loop = simulation.node(0).start().loop(0);
        var result = new CompletableFuture<Optional<Page>>();
        try (var reader = new GuardedReader(reclaimer, true, Long.MAX_VALUE, TuningConfig.DEFAULT)) {
            loop.execute(() -> Computation.start(
                    loop,
                    () -> Optional.ofNullable(reader.read(program, tables, request, request.cut(), output)),
                    result::complete,
                    result::completeExceptionally));
            simulation.runUntil(result::isDone, Duration.ofMinutes(1));
        }
        return result.join().orElse(null);
    }

    /** No sequence of changes may make the audit report a difference. */
    private void checkAuditInvariants() {
        for (VersionedTable table : tables.listTables()) {
            ChangedBlocks changed = table.getBlocks().getChangedBlocks();
            for (ChangedBlocks.StoredCopy copy : changed.listCopies(0, changed.size())) {
                checkState(copy.matches(storedBlocks.get(copy.diskId())), "stored block %s differs", copy.diskId());
            }
        }
        for (int id = 0; id < tables.getSpine().getBlocks().getIdLimit(); id++) {
            checkState(tables.getSpine().isChunkReachable(id), "chunk %s is unreachable", id);
        }
        try (var verifier = new CacheVerifier(reclaimer, tables, Long.MAX_VALUE)) {
            for (CachedKeys cache : CachedKeys.listCaches(tables)) {
                for (int slot = 0; slot < cache.getSlotCount(); ) {
                    slot = verifier.verifySlots(cache, slot);
                    checkState(slot != CacheVerifier.DIFFERENT, "a value of %s differs", cache.getFormat());
                }
            }
        }
    }

    static byte[] copyBlock(BlockTable blocks, long handle) {
        var block = new ByteWriter();
        blocks.writeStoredBlock(handle, block);
        return block.toByteArray();
    }

    private void loadMissingBlocks() {
        for (DiskBlock block : tables.getMissingBlocks()) {
            new LoadedBlock(block, requireNonNull(storedBlocks.get(block.diskId()))).install();
        }
        tables.getMissingBlocks().clear();
    }
}
