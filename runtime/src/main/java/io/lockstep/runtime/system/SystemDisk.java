package io.lockstep.runtime.system;

import static io.lockstep.runtime.system.DurableFiles.createDirectories;
import static io.lockstep.runtime.system.DurableFiles.syncParent;
import static io.lockstep.runtime.system.DurableFiles.syncPath;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.os.CachedFileReader;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** The files of a data directory. */
public final class SystemDisk implements Disk {
    /** The JDK copies a heap buffer through a direct one of the same size, and caches that per thread. */
    private static final int MAX_TRANSFER_BYTES = 512 << 10;

    private final Path root;

    public SystemDisk(Path root) throws IOException {
        this.root = root.toAbsolutePath();
        createDirectories(this.root);
        // An earlier process may have ended between creating a log segment or a store and syncing its directory.
        syncPath(this.root);
        for (Path entry : MoreFiles.listFiles(this.root)) {
            if (Files.isDirectory(entry) && Files.isReadable(entry)) {
                syncPath(entry);
            }
        }
    }

    @Override
    public DiskFile open(String path) throws IOException {
        Path file = root.resolve(path);
        boolean existed = Files.exists(file);
        createDirectories(requireNonNull(file.getParent()));
        FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        if (!existed) {
            syncParent(file);
        }
        return new ChannelFile(file, channel, new CachedFileReader(file));
    }

    @Override
    public List<String> list(String directory) throws IOException {
        try (Stream<Path> files = Files.list(root.resolve(directory))) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    @Override
    public void rename(String source, String target) throws IOException {
        syncParent(Files.move(root.resolve(source), root.resolve(target), StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public void delete(String path) throws IOException {
        if (Files.deleteIfExists(root.resolve(path))) {
            syncParent(root.resolve(path));
        }
    }

    @Override
    public long usableBytes() {
        return root.toFile().getUsableSpace();
    }

    private record ChannelFile(Path path, FileChannel channel, CachedFileReader cachedReader) implements DiskFile {
        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long position, ByteBuffer destination) throws IOException {
            long base = position - destination.position();
            while (destination.hasRemaining()) {
                int count = channel.read(sliceNextTransfer(destination), base + destination.position());
                if (count < 0) {
                    throw new EOFException(path + " ends before offset " + (base + destination.limit()));
                }
                destination.position(destination.position() + count);
            }
        }

        @Override
        public boolean tryReadCached(long position, byte[] destination) {
            return cachedReader.tryRead(position, destination);
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            long base = position - source.position();
            while (source.hasRemaining()) {
                source.position(source.position() + channel.write(sliceNextTransfer(source), base + source.position()));
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            cachedReader.close();
            channel.close();
        }

        private static ByteBuffer sliceNextTransfer(ByteBuffer buffer) {
            return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
        }
    }
}
