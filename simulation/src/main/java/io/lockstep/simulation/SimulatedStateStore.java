package io.lockstep.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StorageException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An in-memory {@link StateStore} that remembers its content after each batch since the last flush. */
final class SimulatedStateStore implements StateStore {
    private static final int MAX_UNFLUSHED_BATCHES = 1024;

    private final SimulatedDisk disk;
    /** From the durable content to the current one. */
    private final Deque<ImmutableByteMap> versions = new ArrayDeque<>();

    private boolean closed;
    private boolean corrupt;

    SimulatedStateStore(SimulatedDisk disk, ImmutableByteMap content) {
        this.disk = disk;
        versions.add(content);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        verifyChecksum(key);
        return getCurrentContent().get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
        getCurrentContent().scan(from, to, reverse, verifyChecksums(visitor));
    }

    @Override
    public Batch newBatch() {
        return new PendingBatch();
    }

    @Override
    public StateSnapshot openSnapshot() {
        return new PinnedContent(getCurrentContent());
    }

    @Override
    public void flush() {
        try {
            if (versions.size() > 1) {
                disk.awaitSpace();
                disk.beginSync();
            }
        } catch (IOException e) {
            throw new StorageException("flush of the state store failed", false, e);
        }
        retainNewestVersions(1);
    }

    @Override
    public void close() {
        retainNewestVersions(1);
        closed = true;
    }

    boolean isClosed() {
        return closed;
    }

    boolean isCorrupt() {
        return corrupt;
    }

    void setCorrupt(boolean corrupt) {
        this.corrupt = corrupt;
    }

    ImmutableByteMap durableContent() {
        return versions.getFirst();
    }

    ImmutableByteMap drawContentAfterCrash(RandomGenerator random) {
        return requireNonNull(Iterables.get(versions, random.nextBoolean() ? 0 : random.nextInt(versions.size())));
    }

    private ImmutableByteMap getCurrentContent() {
        checkState(!closed, "the state store is closed");
        return versions.getLast();
    }

    private void verifyChecksum(byte[] key) {
        if (corrupt && Arrays.hashCode(key) % 4 == 0) {
            throw new StorageException(
                    "a block of the state store is corrupt",
                    true,
                    new SimulatedDisk.InjectedIoException("checksum mismatch"));
        }
    }

    private EntryVisitor verifyChecksums(EntryVisitor visitor) {
        return (key, value) -> {
            verifyChecksum(key);
            return visitor.visit(key, value);
        };
    }

    private void retainNewestVersions(int count) {
        while (versions.size() > count) {
            versions.removeFirst();
        }
    }

    private final class PendingBatch implements Batch {
        private final List<UnaryOperator<ImmutableByteMap>> changes = new ArrayList<>();
        private long sizeBytes;
        private boolean written;

        @Override
        public void put(byte[] key, byte[] value) {
            byte[] keyCopy = key.clone();
            byte[] valueCopy = value.clone();
            addChange(key.length + value.length, content -> content.withEntry(keyCopy, valueCopy));
        }

        @Override
        public void delete(byte[] key) {
            byte[] keyCopy = key.clone();
            addChange(key.length, content -> content.withoutKey(keyCopy));
        }

        @Override
        public void deleteRange(byte[] from, byte[] to) {
            byte[] fromCopy = from.clone();
            byte[] toCopy = to.clone();
            addChange(from.length + to.length, content -> content.withoutRange(fromCopy, toCopy));
        }

        @Override
        public long sizeBytes() {
            return sizeBytes;
        }

        @Override
        public void write() {
            checkState(!written, "the batch was already written");
            written = true;
            ImmutableByteMap content = getCurrentContent();
            for (UnaryOperator<ImmutableByteMap> change : changes) {
                content = change.apply(content);
            }
            versions.add(content);
            retainNewestVersions(MAX_UNFLUSHED_BATCHES);
        }

        private void addChange(int byteCount, UnaryOperator<ImmutableByteMap> change) {
            checkState(!written, "the batch was already written");
            sizeBytes += byteCount;
            changes.add(change);
        }
    }

    private final class PinnedContent implements StateSnapshot {
        private @Nullable ImmutableByteMap content;

        PinnedContent(ImmutableByteMap content) {
            this.content = content;
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            verifyChecksum(key);
            return requireNonNull(content, "the snapshot is closed").get(key);
        }

        @Override
        public void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
            requireNonNull(content, "the snapshot is closed").scan(from, to, reverse, verifyChecksums(visitor));
        }

        @Override
        public void close() {
            content = null;
        }
    }
}
