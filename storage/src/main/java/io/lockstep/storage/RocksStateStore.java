package io.lockstep.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lockstep.runtime.codec.ByteWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A RocksDB database with its write-ahead log disabled. */
final class RocksStateStore implements StateStore {
    private static final Logger LOG = LoggerFactory.getLogger(RocksStateStore.class);
    private static final Duration RESUMPTION_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration RESUMPTION_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration REOPEN_LOCK_TIMEOUT = Duration.ofMillis(100);
    private static final long MIN_BYTES_FOR_RESUMPTION = 256 << 20;

    /** The Java binding has no status subcode for a missing file or a failed read. */
    private static final Pattern UNREADABLE_FILE = Pattern.compile("No such file or directory|While (pread|reading)");

    /** Nor has it one for an exceeded quota, whose own text depends on the locale. This leaves out failed syncs. */
    private static final Pattern FAILED_WRITE = Pattern.compile("While (appending to file|open a file for appending)");

    private static final int WRITE_PROBE_BYTES = 16 << 20;

    private final String name;
    private final Path directory;
    private final Options databaseOptions;
    /** The length of the key prefixes in the filters, or 0. */
    private final int prefixBytes;

    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    /**
     * Only for batches without range deletions. Under concurrent writes RocksDB uses one hint for the skip list of keys
     * and for that of range deletions, which links keys into the wrong list and loses them.
     */
    private final WriteOptions hintedWriteOptions = new WriteOptions().setDisableWAL(true);

    private final ReadOptions readOptions = new ReadOptions();
    /** A native call on a closed handle would crash the process, so closing and reopening exclude all other calls. */
    private final ReentrantReadWriteLock closeLock = new ReentrantReadWriteLock();

    private RocksDB database;
    private RocksIngestion ingestion;
    private RocksSpaceReclaimer spaceReclaimer;
    private RocksBlobReclaimer blobReclaimer;
    private boolean closed;

    RocksStateStore(String name, Path directory, Options options, int prefixBytes, RocksDB database) {
        this.prefixBytes = prefixBytes;
        this.name = name;
        this.directory = directory;
        this.databaseOptions = options;
        useDatabase(database);
        // The keys of a sorted batch are then inserted without a skip list search from the top.
        hintedWriteOptions.setMemtableInsertHintPerBatch(true);
    }

    private void useDatabase(RocksDB opened) {
        database = opened;
        ingestion = new RocksIngestion(opened, databaseOptions, directory);
        blobReclaimer = new RocksBlobReclaimer(opened);
        spaceReclaimer = new RocksSpaceReclaimer(opened, writeOptions, directory.toFile()::getUsableSpace);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return this.<byte @Nullable []>callNative(() -> database.get(readOptions, key));
    }

    @Override
    public void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
        runNative(() -> scanRange(null, from, to, reverse, visitor));
    }

    @Override
    public void scanInPlace(
            byte[] from, byte[] to, boolean reverse, boolean fillsCache, Predicate<ScannedEntry> visitor) {
        runNative(() -> iterateRange(null, from, to, reverse, fillsCache, 0, new RocksScannedEntry(visitor)));
    }

    @Override
    public boolean tryScanInPlace(
            byte[] from, byte[] to, boolean reverse, int maxSkippedCount, Predicate<ScannedEntry> visitor) {
        return callNative(() -> tryScanRange(null, from, to, reverse, maxSkippedCount, visitor));
    }

    private boolean tryScanRange(
            @Nullable Snapshot snapshot,
            byte[] from,
            byte[] to,
            boolean reverse,
            int maxSkippedCount,
            Predicate<ScannedEntry> visitor)
            throws RocksDBException {
        try {
            iterateRange(snapshot, from, to, reverse, true, maxSkippedCount, new RocksScannedEntry(visitor));
            return true;
        } catch (RocksDBException e) {
            if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
                return false;
            }
            throw e;
        }
    }

    private void scanRange(@Nullable Snapshot snapshot, byte[] from, byte[] to, boolean reverse, EntryVisitor visitor)
            throws RocksDBException {
        iterateRange(snapshot, from, to, reverse, true, 0, iterator -> visitor.visit(iterator.key(), iterator.value()));
    }

    /** A {@code maxSkippedCount} of 0 is no limit. */
    private void iterateRange(
            @Nullable Snapshot snapshot,
            byte[] from,
            byte[] to,
            boolean reverse,
            boolean fillsCache,
            int maxSkippedCount,
            Predicate<RocksIterator> visitor)
            throws RocksDBException {
        if (Arrays.compareUnsigned(from, to) >= 0) {
            return;
        }
        // Narrower ranges are mostly in prefixes that every run has, where probing the filters only adds cost.
        boolean usesPrefixFilters = prefixBytes > 0 && Arrays.mismatch(from, to) == prefixBytes;
        try (Slice lowerBound = new Slice(from);
                Slice upperBound = new Slice(to);
                ReadOptions options = new ReadOptions()
                        .setSnapshot(snapshot)
                        .setFillCache(fillsCache)
                        .setMaxSkippableInternalKeys(maxSkippedCount)
                        .setPrefixSameAsStart(usesPrefixFilters)
                        .setTotalOrderSeek(!usesPrefixFilters)
                        .setIterateLowerBound(lowerBound)
                        .setIterateUpperBound(upperBound);
                RocksIterator iterator = database.newIterator(options)) {
            if (reverse) {
                iterator.seekToLast();
            } else {
                iterator.seek(from);
            }
            while (iterator.isValid() && visitor.test(iterator)) {
                if (reverse) {
                    iterator.prev();
                } else {
                    iterator.next();
                }
            }
            iterator.status();
        }
    }

    @Override
    public void put(byte[] key, ByteWriter value) {
        runModification(() -> database.put(writeOptions, key, 0, key.length, value.array(), 0, value.size()));
        if (value.size() >= SerializedBatch.MIN_FLUSHED_VALUE_BYTES) {
            flush();
        }
    }

    @Override
    public Batch newBatch() {
        return new SerializedBatch();
    }

    @Override
    public void ingest(Consumer<SortedOutput> producer) {
        // Unlike an ingestion, a write blocks while compaction is too far behind.
        newBatch().write();
        flush();
        runModification(() -> ingestion.write(producer, writeOptions));
        flush();
    }

    @Override
    public StateSnapshot openSnapshot() {
        return callNative(() -> new RocksSnapshot(database.getSnapshot()));
    }

    @Override
    public void flush() {
        try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
            runModification(() -> database.flush(options));
        }
    }

    @Override
    public long estimateBytes(byte[] from, byte[] to) {
        return callNative(() -> {
            try (Slice start = new Slice(from);
                    Slice limit = new Slice(to)) {
                return database.getApproximateSizes(
                                List.of(new Range(start, limit)),
                                SizeApproximationFlag.INCLUDE_FILES,
                                SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
            }
        });
    }

    @Override
    public void reclaimSpace(byte[] from, byte[] to) {
        runNative(() -> database.compactRange(from, to));
    }

    @Override
    public boolean recordDeletedValues(long byteCount) {
        return blobReclaimer.recordDeletedValues(byteCount);
    }

    @Override
    public void reclaimDeletedValues() {
        runNative(() -> blobReclaimer.reclaimDeletedValues());
    }

    @Override
    public void reclaimSpaceOnFullDisk() {
        try {
            runNative(() -> spaceReclaimer.reclaimSpace());
        } catch (StorageException e) {
            if (e.isCorruption()) {
                throw e;
            }
            LOG.warn("State store {} cannot reclaim disk space: {}", name, e.getMessage());
        }
    }

    @Override
    public void close() {
        closeLock.writeLock().lock();
        try {
            closed = true;
            database.close();
            writeOptions.close();
            hintedWriteOptions.close();
            readOptions.close();
        } finally {
            closeLock.writeLock().unlock();
        }
    }

    static StorageException translateException(String name, RocksDBException cause) {
        return new StorageException(
                "state store " + name + " failed: " + cause.getMessage(), isCorruption(cause), cause);
    }

    /** Tells a failure that the stored files cause, and that would recur at every start, from one of the environment. */
    private static boolean isCorruption(RocksDBException failure) {
        return failure.getStatus() != null
                && switch (failure.getStatus().getCode()) {
                    // A damaged version or compression type is reported as not supported.
                    case Corruption, NotSupported -> true;
                    case IOError ->
                        UNREADABLE_FILE
                                .matcher(String.valueOf(failure.getMessage()))
                                .find();
                    default -> false;
                };
    }

    /** Blocks while the disk is full or refuses writes. After a full disk, RocksDB resumes by itself with its memtables. */
    private void runModification(NativeAction modification) {
        while (true) {
            try {
                if (callNative(() -> tryModify(modification))) {
                    return;
                }
                LOG.error("State store {} waits for free disk space", name);
                awaitResumption();
            } catch (StorageException e) {
                // A caller within a scan holds the read lock, and could never reopen the database.
                if (e.isCorruption()
                        || !FAILED_WRITE.matcher(String.valueOf(e.getMessage())).find()
                        || closeLock.getReadHoldCount() > 0) {
                    throw e;
                }
                LOG.error("Waiting until the disk accepts writes, because {}", e.getMessage());
                recoverFromFailedWrite(e);
            }
        }
    }

    /**
     * Returns once a modification may succeed. After a failed flush or compaction RocksDB stays read-only until it is
     * reopened, so this throws {@code failure} if that would lose unflushed batches or a snapshot.
     */
    private void recoverFromFailedWrite(StorageException failure) {
        Stopwatch timeWithWritableDisk = Stopwatch.createStarted();
        while (true) {
            Uninterruptibles.sleepUninterruptibly(RESUMPTION_POLL_INTERVAL);
            if (!callNative(this::isDiskWritable)) {
                timeWithWritableDisk.reset().start();
            } else if (callNative(this::acceptsWrites) || tryReopen()) {
                return;
            } else if (callNative(this::hasUnflushedBatches)
                    || timeWithWritableDisk.elapsed().compareTo(RESUMPTION_TIMEOUT) > 0) {
                throw failure;
            }
        }
    }

    /** The free space of a file system need not reflect a quota, so this writes bytes that cannot be compressed. */
    private boolean isDiskWritable() {
        byte[] bytes = new byte[64 << 10];
        try (OutputStream probe = Files.newOutputStream(
                directory.resolve("probe.tmp"), StandardOpenOption.CREATE, StandardOpenOption.DELETE_ON_CLOSE)) {
            for (int offset = 0; offset < WRITE_PROBE_BYTES; offset += bytes.length) {
                ThreadLocalRandom.current().nextBytes(bytes);
                probe.write(bytes);
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private boolean acceptsWrites() {
        try (WriteBatch emptyBatch = new WriteBatch()) {
            database.write(writeOptions, emptyBatch);
            return true;
        } catch (RocksDBException _) {
            return false;
        }
    }

    private boolean hasUnflushedBatches() throws RocksDBException {
        return database.getLongProperty("rocksdb.num-entries-active-mem-table") > 0
                || database.getLongProperty("rocksdb.num-immutable-mem-table") > 0;
    }

    /** Reopens the database, unless that would lose anything or wait for a long call. */
    private boolean tryReopen() {
        if (!Uninterruptibles.tryLockUninterruptibly(closeLock.writeLock(), REOPEN_LOCK_TIMEOUT)) {
            return false;
        }
        try {
            return callNative(() -> {
                if (hasUnflushedBatches() || database.getLongProperty("rocksdb.num-snapshots") > 0) {
                    return false;
                }
                closed = true;
                database.close();
                useDatabase(RocksDB.open(databaseOptions, directory.toString()));
                closed = false;
                LOG.info("State store {} was reopened after a failed write", name);
                return true;
            });
        } finally {
            closeLock.writeLock().unlock();
        }
    }

    /**
     * Polls with empty writes, because a queued flush keeps RocksDB from ever resuming. If it has queued one itself, only
     * a restart helps.
     */
    private void awaitResumption() {
        Stopwatch timeWithFreeSpace = Stopwatch.createStarted();
        try (WriteBatch emptyBatch = new WriteBatch()) {
            do {
                Uninterruptibles.sleepUninterruptibly(RESUMPTION_POLL_INTERVAL);
                if (directory.toFile().getUsableSpace() < MIN_BYTES_FOR_RESUMPTION) {
                    timeWithFreeSpace.reset().start();
                }
                checkState(
                        timeWithFreeSpace.elapsed().compareTo(RESUMPTION_TIMEOUT) < 0,
                        "state store %s has not resumed after a full disk",
                        name);
            } while (!callNative(() -> tryModify(() -> database.write(writeOptions, emptyBatch))));
        }
    }

    private static boolean tryModify(NativeAction modification) throws RocksDBException {
        try {
            modification.run();
            return true;
        } catch (RocksDBException e) {
            if (e.getStatus() != null && e.getStatus().getSubCode() == Status.SubCode.NoSpace) {
                return false;
            }
            throw e;
        }
    }

    private <T extends @Nullable Object> T callNative(NativeCall<T> call) {
        closeLock.readLock().lock();
        try {
            checkState(!closed, "state store %s is closed", name);
            return call.call();
        } catch (RocksDBException e) {
            throw translateException(name, e);
        } finally {
            closeLock.readLock().unlock();
        }
    }

    private void runNative(NativeAction action) {
        callNative(() -> {
            action.run();
            return true;
        });
    }

    private interface NativeCall<T extends @Nullable Object> {
        T call() throws RocksDBException;
    }

    private interface DeferredChange {
        void addTo(WriteBatch batch) throws RocksDBException;
    }

    private interface NativeAction {
        void run() throws RocksDBException;
    }

    /**
     * Builds RocksDB's serialized batch format on the heap, which takes one JNI call per batch instead of one per key:
     * a sequence number (8 bytes), a little-endian record count (4 bytes), then a type and length-prefixed operands
     * per record.
     */
    private final class SerializedBatch implements Batch {
        private static final int TYPE_DELETION = 0x0;
        private static final int TYPE_VALUE = 0x1;
        private static final int TYPE_RANGE_DELETION = 0xF;
        private static final int MAX_SERIALIZED_BYTES = 4_000_000;

        /** RocksDB limits the number of memtables, and such a value makes one several times its nominal size. */
        private static final int MIN_FLUSHED_VALUE_BYTES = 4 << 20;

        private final ByteWriter output = new ByteWriter(1024);
        private int recordCount;
        private boolean hasRangeDeletion;
        private boolean hasLargeValue;

        /** The changes beyond {@link #MAX_SERIALIZED_BYTES}, which are passed one by one so that the heap holds no copy. */
        private final List<DeferredChange> deferredChanges = new ArrayList<>();

        private long deferredBytes;

        SerializedBatch() {
            output.setSize(Long.BYTES + Integer.BYTES);
        }

        @Override
        public void put(byte[] key, byte[] value) {
            put(key, value, 0, value.length);
        }

        @Override
        public void put(byte[] key, byte[] array, int offset, int length) {
            hasLargeValue |= length >= MIN_FLUSHED_VALUE_BYTES;
            if (shouldDefer(key.length + length)) {
                deferredChanges.add(batch -> batch.put(
                        key, length == array.length ? array : Arrays.copyOfRange(array, offset, offset + length)));
            } else {
                startRecord(TYPE_VALUE, key);
                output.writeLengthPrefixed(array, offset, length);
            }
        }

        @Override
        public void delete(byte[] key) {
            if (shouldDefer(key.length)) {
                deferredChanges.add(batch -> batch.delete(key));
            } else {
                startRecord(TYPE_DELETION, key);
            }
        }

        @Override
        public void deleteRange(byte[] from, byte[] to) {
            if (Arrays.compareUnsigned(from, to) >= 0) {
                return;
            }
            hasRangeDeletion = true;
            if (shouldDefer(from.length + to.length)) {
                deferredChanges.add(batch -> batch.deleteRange(from, to));
            } else {
                startRecord(TYPE_RANGE_DELETION, from);
                output.writeLengthPrefixed(to);
            }
        }

        private boolean shouldDefer(int byteCount) {
            boolean defers = !deferredChanges.isEmpty() || output.size() + byteCount > MAX_SERIALIZED_BYTES;
            deferredBytes += defers ? byteCount : 0;
            return defers;
        }

        private void startRecord(int type, byte[] key) {
            recordCount++;
            output.writeByte(type);
            output.writeLengthPrefixed(key);
        }

        @Override
        public long sizeBytes() {
            return deferredBytes + output.size() - Long.BYTES - Integer.BYTES;
        }

        @Override
        public void write() {
            output.setInt(Long.BYTES, Integer.reverseBytes(recordCount));
            try (WriteBatch batch = new WriteBatch(output.toByteArray())) {
                runNative(() -> {
                    for (DeferredChange change : deferredChanges) {
                        change.addTo(batch);
                    }
                });
                runModification(() -> database.write(hasRangeDeletion ? writeOptions : hintedWriteOptions, batch));
            }
            if (hasLargeValue) {
                flush();
            }
        }
    }

    private final class RocksSnapshot implements StateSnapshot {
        private final Snapshot snapshot;
        private final ReadOptions options;
        private final ReentrantReadWriteLock releaseLock = new ReentrantReadWriteLock();
        private boolean released;

        RocksSnapshot(Snapshot snapshot) {
            this.snapshot = snapshot;
            this.options = new ReadOptions().setSnapshot(snapshot);
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return this.<byte @Nullable []>callPinned(() -> database.get(options, key));
        }

        @Override
        public void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
            callPinned(() -> {
                scanRange(snapshot, from, to, reverse, visitor);
                return true;
            });
        }

        @Override
        public void scanInPlace(
                byte[] from, byte[] to, boolean reverse, boolean fillsCache, Predicate<ScannedEntry> visitor) {
            callPinned(() -> {
                iterateRange(snapshot, from, to, reverse, fillsCache, 0, new RocksScannedEntry(visitor));
                return true;
            });
        }

        @Override
        public boolean tryScanInPlace(
                byte[] from, byte[] to, boolean reverse, int maxSkippedCount, Predicate<ScannedEntry> visitor) {
            return callPinned(() -> tryScanRange(snapshot, from, to, reverse, maxSkippedCount, visitor));
        }

        private <T extends @Nullable Object> T callPinned(NativeCall<T> call) {
            releaseLock.readLock().lock();
            try {
                checkState(!released, "snapshot of state store %s is closed", name);
                return callNative(call);
            } finally {
                releaseLock.readLock().unlock();
            }
        }

        @Override
        public void close() {
            releaseLock.writeLock().lock();
            closeLock.readLock().lock();
            try {
                if (!released && !closed) {
                    database.releaseSnapshot(snapshot);
                }
                released = true;
                options.close();
            } finally {
                closeLock.readLock().unlock();
                releaseLock.writeLock().unlock();
            }
        }
    }
}
