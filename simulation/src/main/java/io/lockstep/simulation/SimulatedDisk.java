package io.lockstep.simulation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** An in-memory {@link Disk} with injectable faults. */
public final class SimulatedDisk implements Disk {

    private final RandomGenerator random;
    private final NavigableMap<String, FileContent> files = new TreeMap<>();
    private long usableBytes = 1L << 40;
    private List<String> unwritablePaths = List.of();
    private boolean full;
    private boolean areSyncsHung;
    private boolean failNextSync;
    private boolean interruptAtSync;
    private long syncCount;
    private long writtenBytes;

    /** The failure of a full disk or of an injected fsync error. */
    public static final class InjectedIoException extends IOException {
        InjectedIoException(String message) {
            super(message);
        }
    }

    /** Unwinds blocking work at the instant at which its process ends. */
    private static final class ProcessEndedError extends Error {}

    SimulatedDisk(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public DiskFile open(String path) {
        return new Handle(files.computeIfAbsent(path, _ -> new FileContent(new byte[0])));
    }

    @Override
    public List<String> list(String directory) {
        String prefix = directory.isEmpty() || directory.endsWith("/") ? directory : directory + "/";
        return files.keySet().stream()
                .filter(path -> path.startsWith(prefix))
                .map(path -> path.substring(prefix.length()).split("/", 2)[0])
                .distinct()
                .toList();
    }

    @Override
    public void rename(String source, String target) throws IOException {
        if (unwritablePaths.contains(target)) {
            throw new InjectedIoException("cannot create " + target);
        }
        FileContent content = files.remove(source);
        if (content == null) {
            throw new NoSuchFileException(source);
        }
        files.put(target, content);
    }

    @Override
    public void delete(String path) {
        files.remove(path);
    }

    @Override
    public long usableBytes() {
        return full ? 0 : usableBytes;
    }

    /** Sets the free space that the disk reports, which writes do not change. */
    public void setUsableBytes(long byteCount) {
        usableBytes = byteCount;
    }

    /** Makes each replacement of a file in {@code paths} fail. */
    public void setUnwritablePaths(List<String> paths) {
        unwritablePaths = paths;
    }

    public long usedBytes() {
        return files.values().stream().mapToLong(FileContent::size).sum();
    }

    /** Returns the total size of all writes so far, including those to deleted files. */
    public long writtenBytes() {
        return writtenBytes;
    }

    public long syncCount() {
        return syncCount;
    }

    /** While full, a write that extends a file fails, and the flush of a state store waits. */
    public void setFull(boolean full) {
        this.full = full;
    }

    /** Makes the next sync of a file, or flush of a state store, fail. */
    public void setFailNextSync(boolean fail) {
        failNextSync = fail;
    }

    /** Inverts one byte of {@code path}. */
    public void corruptByte(String path, long offset) {
        requireNonNull(files.get(path), path).invertByte(Math.toIntExact(offset));
    }

    /** Makes every read of {@code path} fail that includes {@code offset}. */
    public void setUnreadableOffset(String path, long offset) {
        requireNonNull(files.get(path), path).unreadableOffset = offset;
    }

    /** Inverts one byte of a random file under {@code directory}, unless that file is empty. */
    public void corruptRandomByte(String directory) {
        List<FileContent> candidates = List.copyOf(
                files.subMap(directory, directory + Character.MAX_VALUE).values());
        if (!candidates.isEmpty()) {
            FileContent content = candidates.get(random.nextInt(candidates.size()));
            if (content.size() > 0) {
                content.invertByte(random.nextInt(content.size()));
            }
        }
    }

    void dropUnsyncedWrites() {
        files.values().forEach(content -> content.dropUnsyncedWrites(random));
    }

    Map<String, byte[]> captureFiles() {
        return new TreeMap<>(Maps.transformValues(files, FileContent::copyDurableBytes));
    }

    void restoreFiles(Map<String, byte[]> image) {
        files.clear();
        image.forEach((path, bytes) -> files.put(path, new FileContent(bytes)));
    }

    void runUntilSync(Runnable work) {
        interruptAtSync = true;
        try {
            work.run();
        } catch (ProcessEndedError expected) {
            // The writes before the sync stay unsynced.
        } finally {
            interruptAtSync = false;
        }
    }

    void awaitSpace() {
        if (full) {
            throw new SimulatedLoop.RetryLaterError();
        }
    }

    private void checkSpace() throws IOException {
        if (full) {
            throw new InjectedIoException("No space left on device");
        }
    }

    /** Makes every later sync wait forever. */
    public void hangSyncs() {
        areSyncsHung = true;
    }

    void beginSync() throws IOException {
        if (areSyncsHung && !interruptAtSync) {
            throw new SimulatedLoop.RetryLaterError();
        }
        if (interruptAtSync) {
            throw new ProcessEndedError();
        }
        if (failNextSync) {
            failNextSync = false;
            throw new InjectedIoException("Input/output error in fsync");
        }
        syncCount++;
    }

    private final class Handle implements DiskFile {
        private final FileContent content;
        private boolean closed;

        Handle(FileContent content) {
            this.content = content;
        }

        @Override
        public long size() throws IOException {
            return getOpenContent().size();
        }

        @Override
        public void read(long position, ByteBuffer destination) throws IOException {
            if (position + destination.remaining() > size()) {
                throw new EOFException(destination.remaining() + " bytes at " + position + " exceed size " + size());
            }
            if (content.unreadableOffset >= position && content.unreadableOffset < position + destination.remaining()) {
                throw new InjectedIoException("Input/output error in read");
            }
            content.read(Math.toIntExact(position), destination);
        }

        @Override
        public boolean tryReadCached(long position, byte[] destination) {
            boolean isCached = !closed && position + destination.length <= content.size() && random.nextInt(8) != 0;
            if (isCached) {
                content.read(Math.toIntExact(position), ByteBuffer.wrap(destination));
            }
            return isCached;
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            if (position + source.remaining() > size()) {
                checkSpace();
            }
            writtenBytes += source.remaining();
            content.write(Math.toIntExact(position), source);
        }

        @Override
        public void truncate(long size) throws IOException {
            getOpenContent().truncate(Math.toIntExact(size));
        }

        @Override
        public void sync() throws IOException {
            try {
                beginSync();
            } catch (InjectedIoException e) {
                getOpenContent().failSync(random);
                throw e;
            }
            getOpenContent().sync();
        }

        @Override
        public void close() {
            closed = true;
        }

        private FileContent getOpenContent() throws IOException {
            if (closed) {
                throw new ClosedChannelException();
            }
            return content;
        }
    }
}
