package io.lockstep.storage;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.lockstep.runtime.system.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStopStyle;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBufferManager;

/** One RocksDB database per store, in subdirectories. All share a block cache, which also accounts for memtables. */
public final class RocksStateStoreFactory implements StateStoreFactory, AutoCloseable {
    private static final String DELETED_SUFFIX = ".deleted";
    private static final long MEBIBYTE = 1 << 20;
    private static final int MIN_BLOB_BYTES = 16 << 10;
    static final int MIN_WIDE_VALUE_BYTES = 256 << 10;
    private static final int BLOOM_BITS_PER_KEY = 10;
    private static final int TARGET_SORTED_RUN_COUNT = 10;
    private static final int BLOCK_BYTES = 8 << 10;
    /** A sorted batch skips fewer keys in a small memtable, which saves a third of its cost. */
    private static final int MEMTABLES_PER_FLUSH = 4;

    static {
        RocksDB.loadLibrary();
    }

    private final Path directory;
    private final long memoryBytes;
    private final LRUCache cache;
    private final WriteBufferManager writeBuffers;
    private final BloomFilter bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
    private final CompactionOptionsUniversal compaction = new CompactionOptionsUniversal()
            // Merging only runs of a similar size rewrites a row about once per fourfold growth of its run.
            .setStopStyle(CompactionStopStyle.CompactionStopStyleSimilarSize)
            .setSizeRatio(100)
            .setMinMergeWidth(4)
            .setMaxSizeAmplificationPercent(150);
    private final Options options;
    private final Options blobOptions;
    private final Map<Integer, Options> optionsByPrefixBytes = new ConcurrentHashMap<>();

    /** Creates a factory whose stores together use about {@code memoryBytes} outside the heap. */
    public RocksStateStoreFactory(Path directory, long memoryBytes) {
        this.directory = directory;
        this.memoryBytes = memoryBytes;
        this.cache = new LRUCache(memoryBytes, -1, false, 0.5);
        this.writeBuffers = new WriteBufferManager(memoryBytes / 2, cache);
        this.options = createOptions(memoryBytes);
        this.blobOptions = createOptions(memoryBytes)
                .setMinBlobSize(MIN_BLOB_BYTES)
                .setBlobCompressionType(CompressionType.NO_COMPRESSION)
                .setBlobFileSize(16 * MEBIBYTE)
                // Keeps values that do live long from pinning their files, once there are 50 files.

                .setBlobGarbageCollectionAgeCutoff(0.02);
    }

    private Options createOptions(long memoryBytes) {
        return new Options()
                .setCreateIfMissing(true)
                .setTableFormatConfig(createTableConfig())
                .setWriteBufferManager(writeBuffers)
                .setWriteBufferSize(Math.clamp(memoryBytes / 8, MEBIBYTE, 64 * MEBIBYTE) / MEMTABLES_PER_FLUSH)
                .setMinWriteBufferNumberToMerge(MEMTABLES_PER_FLUSH)
                .setMaxWriteBufferNumber(3 * MEMTABLES_PER_FLUSH)
                // Every INSERT looks up an absent key, which this filter answers without a skip list search.
                .setMemtablePrefixBloomSizeRatio(0.03)
                .setMemtableWholeKeyFiltering(true)
                // Checkpoints flush small files, every few of which leveled compaction would merge into a whole level.
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                .setCompactionOptionsUniversal(compaction)
                .setLevel0FileNumCompactionTrigger(TARGET_SORTED_RUN_COUNT)
                // Reclaims the space of deleted ranges in a store that receives few writes.
                .setPeriodicCompactionSeconds(Duration.ofDays(1).toSeconds())
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                // An iterator or a compaction holds one block of every sorted run, so no block may hold a wide row.
                .setEnableBlobFiles(true)
                .setMinBlobSize(MIN_WIDE_VALUE_BYTES)
                .setBlobCompressionType(CompressionType.LZ4_COMPRESSION)
                .setEnableBlobGarbageCollection(true)
                .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 6))
                // Incremental writeback keeps a flush from delaying the fsync of the write-ahead log.
                .setBytesPerSync(MEBIBYTE)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setStatsDumpPeriodSec(0)
                .setMaxLogFileSize(4 * MEBIBYTE)
                .setKeepLogFileNum(3);
    }

    private BlockBasedTableConfig createTableConfig() {
        return new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(BLOCK_BYTES)
                .setFilterPolicy(bloomFilter)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
    }

    @Override
    public StateStore open(String name) {
        return open(name, options, 0);
    }

    @Override
    public StateStore openWithScanPrefix(String name, int prefixBytes) {
        // The filters then hold the prefixes too, so a seek skips the sorted runs without its prefix.
        return open(
                name,
                optionsByPrefixBytes.computeIfAbsent(
                        prefixBytes, _ -> createOptions(memoryBytes).useCappedPrefixExtractor(prefixBytes)),
                prefixBytes);
    }

    @Override
    public StateStore openWithShortLivedValues(String name) {
        return open(name, blobOptions, 0);
    }

    private StateStore open(String name, Options storeOptions, int prefixBytes) {
        try {
            Path path = DurableFiles.createDirectories(directory.resolve(name));
            checkCurrentFile(path);
            return new RocksStateStore(
                    name, path, storeOptions, prefixBytes, RocksDB.open(storeOptions, path.toString()));
        } catch (RocksDBException e) {
            throw RocksStateStore.translateException(name, e);
        } catch (IOException e) {
            throw new StorageException("cannot create state store " + name + " in " + directory, false, e);
        }
    }

    /** RocksDB takes a directory without this file for a new store, and deletes its table files. */
    private static void checkCurrentFile(Path path) throws IOException, RocksDBException {
        if (Files.notExists(path.resolve("CURRENT"))
                && MoreFiles.listFiles(path).stream()
                        .anyMatch(file -> MoreFiles.getFileExtension(file).equals("sst"))) {
            throw new RocksDBException(new Status(Status.Code.Corruption, Status.SubCode.None, "CURRENT is missing"));
        }
    }

    @Override
    public List<String> listNames() {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.map(path -> path.getFileName().toString())
                    .filter(name -> !name.endsWith(DELETED_SUFFIX))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new StorageException("cannot list the state stores in " + directory, false, e);
        }
    }

    @Override
    public void delete(String name) {
        Path path = directory.resolve(name);
        Path renamedPath = directory.resolve(name + DELETED_SUFFIX);
        try {
            deleteDirectory(renamedPath);
            if (Files.exists(path)) {
                // A crash must not leave part of a store under its name.
                Files.move(path, renamedPath, StandardCopyOption.ATOMIC_MOVE);
                DurableFiles.syncParent(renamedPath);
                deleteDirectory(renamedPath);
            }
        } catch (IOException e) {
            throw new StorageException("cannot delete state store " + path, false, e);
        }
    }

    private static void deleteDirectory(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Releases the shared memory. Close the stores first. */
    @Override
    public void close() {
        options.close();
        blobOptions.close();
        optionsByPrefixBytes.values().forEach(Options::close);
        compaction.close();
        bloomFilter.close();
        writeBuffers.close();
        cache.close();
    }
}
