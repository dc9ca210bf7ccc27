package io.lockstep.storage;

import io.lockstep.runtime.work.BackgroundScheduler;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Writes sorted changes as a table file and links it into a database, which bypasses the memtable. See
 * journal/design/packed-shard.md.
 */
final class RocksIngestion {
    static final String TEMPORARY_FILE_NAME = "ingestion.tmp";

    private static final int INITIAL_BUFFER_BYTES = 16 << 10;
    private static final int READ_BYTES = 256 << 10;

    private interface NativeOutput {
        void write(ByteSlice key, @Nullable ByteSlice value) throws RocksDBException;
    }

    /** Ends a producer early. Its cause, if any, is a {@link RocksDBException}. */
    private static final class AbortedOutputException extends RuntimeException {
        AbortedOutputException(@Nullable RocksDBException cause) {
            super(null, cause, false, false);
        }
    }

    private final RocksDB database;
    private final Options options;
    private final Path file;
    private ByteBuffer keyBuffer = ByteBuffer.allocateDirect(INITIAL_BUFFER_BYTES);
    private ByteBuffer valueBuffer = ByteBuffer.allocateDirect(INITIAL_BUFFER_BYTES);

    RocksIngestion(RocksDB database, Options options, Path directory) {
        this.database = database;
        this.options = options;
        this.file = directory.resolve(TEMPORARY_FILE_NAME);
    }

    /** Changes with a wide value go to the memtable instead, because only a flush moves values to blob files. */
    synchronized void write(Consumer<StateStore.SortedOutput> producer, WriteOptions writeOptions)
            throws RocksDBException {
        // After a crash the name may be a second link to a live table file, which opening it would truncate.
        deleteFile();
        try {
            if (tryWriteFile(producer)) {
                loadIntoPageCache();
                try (IngestExternalFileOptions ingestion = new IngestExternalFileOptions()) {
                    database.ingestExternalFile(List.of(file.toString()), ingestion.setMoveFiles(true));
                }
            } else {
                writeBatch(producer, writeOptions);
            }
        } finally {
            deleteFile();
        }
    }

    private boolean tryWriteFile(Consumer<StateStore.SortedOutput> producer) throws RocksDBException {
        try (EnvOptions fileOptions = new EnvOptions();
                SstFileWriter writer =
                        new SstFileWriter(fileOptions.setBytesPerSync(options.bytesPerSync()), options)) {
            writer.open(file.toString());
            boolean isComplete = runProducer(producer, (key, value) -> {
                if (value == null) {
                    writer.delete(key.toByteArray());
                } else if (value.length() >= RocksStateStoreFactory.MIN_WIDE_VALUE_BYTES) {
                    throw new AbortedOutputException(null);
                } else {
                    keyBuffer = fillBuffer(keyBuffer, key);
                    valueBuffer = fillBuffer(valueBuffer, value);
                    writer.put(keyBuffer, valueBuffer);
                }
            });
            if (isComplete) {
                writer.finish();
            }
            return isComplete;
        }
    }

    private void writeBatch(Consumer<StateStore.SortedOutput> producer, WriteOptions writeOptions)
            throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            runProducer(producer, (key, value) -> {
                if (value == null) {
                    batch.delete(key.toByteArray());
                } else {
                    batch.put(key.toByteArray(), value.toByteArray());
                }
            });
            database.write(writeOptions, batch);
        }
    }

    /** Returns false if {@code output} has aborted without a failure. */
    private static boolean runProducer(Consumer<StateStore.SortedOutput> producer, NativeOutput output)
            throws RocksDBException {
        try {
            producer.accept((key, value) -> {
                try {
                    output.write(key, value);
                } catch (RocksDBException e) {
                    throw new AbortedOutputException(e);
                }
            });
            return true;
        } catch (AbortedOutputException e) {
            if (e.getCause() instanceof RocksDBException failure) {
                throw failure;
            }
            return false;
        }
    }

    /** Returns {@code buffer}, or a larger one, with the content of {@code bytes}. */
    private static ByteBuffer fillBuffer(ByteBuffer buffer, ByteSlice bytes) {
        ByteBuffer target =
                bytes.length() <= buffer.capacity() ? buffer : ByteBuffer.allocateDirect(2 * bytes.length());
        return target.clear().put(bytes.array(), bytes.offset(), bytes.length()).flip();
    }

    /** RocksDB evicts the file after writing it, and event loops would then wait for the disk to read the newest rows. */
    private void loadIntoPageCache() {
        try (FileChannel channel = FileChannel.open(file);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer buffer = arena.allocate(READ_BYTES).asByteBuffer();
            while (channel.read(buffer) > 0) {
                buffer.clear();
                BackgroundScheduler.yieldIfDue();
            }
        } catch (IOException e) {
            throw new StorageException("cannot read " + file, false, e);
        }
    }

    private void deleteFile() {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw new StorageException("cannot delete " + file, false, e);
        }
    }
}
