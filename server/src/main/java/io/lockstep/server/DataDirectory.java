package io.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.codec.RecordFiles;
import io.lockstep.runtime.system.SystemDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Claims a data directory: only one process may use it, and only the node and the formats that wrote it. The owner is
 * stored twice, as a record with a checksum and as text in the locked file, so that either copy can repair the other.
 */
final class DataDirectory implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

    /** Opening a directory raises its version to this one, so that no earlier release misreads what this one writes. */
    private static final int FORMAT_VERSION = 2;

    private static final String RECORD_DIRECTORY = "cluster";
    private static final String RECORD_NAME = "owner";
    private static final Pattern IDENTITY =
            Pattern.compile("format (\\d{1,9}), node (\\d{1,10})(?:, ([1-9]\\d?) shard lanes)?");

    record Owner(int formatVersion, int nodeId, int shardLaneCount) {
        String formatIdentity() {
            return "format " + formatVersion + ", node " + nodeId
                    + (shardLaneCount > 1 ? ", " + shardLaneCount + " shard lanes" : "");
        }
    }

    private final Path directory;
    private final Disk disk;
    private final FileChannel identityFile;
    private final Owner owner;

    /** @param newShardLaneCount takes effect only in a new directory */
    DataDirectory(Path directory, int nodeId, int newShardLaneCount) throws IOException {
        boolean isNew = Files.notExists(directory);
        this.directory = directory;
        this.disk = new SystemDisk(directory);
        // A directory that the operator has created, such as a mount point, is usually open to everyone.
        if (isNew || Files.getPosixFilePermissions(directory).contains(PosixFilePermission.OTHERS_EXECUTE)) {
            makePrivate();
        }
        identityFile = FileChannel.open(
                directory.resolve("identity"),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
        try {
            owner = claimFor(new Owner(FORMAT_VERSION, nodeId, newShardLaneCount));
        } catch (IOException e) {
            identityFile.close();
            throw e;
        }
    }

    Disk disk() {
        return disk;
    }

    int shardLaneCount() {
        return owner.shardLaneCount();
    }

    @Override
    public void close() throws IOException {
        identityFile.close();
    }

    private void makePrivate() throws IOException {
        try {
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        } catch (FileSystemException e) {
            // Only the owner may change them, and a container's volume often belongs to root.
            LOG.warn(
                    "Other users can enter the data directory, and its permissions cannot be changed: {}",
                    e.getMessage());
        }
    }

    private Owner claimFor(Owner claimant) throws IOException {
        if (identityFile.tryLock() == null) {
            throw new IOException("data directory " + directory + " is in use by another process");
        }
        // Read through the locked channel, because closing another descriptor of the file would release the lock.
        String identity = new String(Channels.newInputStream(identityFile).readAllBytes(), UTF_8).trim();
        Owner recorded = RecordFiles.read(disk, RECORD_DIRECTORY, RECORD_NAME, Owner.class);
        Owner stored = recorded != null ? recorded : identity.isEmpty() ? claimant : parseIdentity(identity);
        if (stored.formatVersion() > claimant.formatVersion() || stored.nodeId() != claimant.nodeId()) {
            throw new IOException("data directory %s belongs to %s, but this is format %d, node %d"
                    .formatted(directory, stored.formatIdentity(), claimant.formatVersion(), claimant.nodeId()));
        }
        Owner current = new Owner(claimant.formatVersion(), stored.nodeId(), stored.shardLaneCount());

        if (!current.equals(recorded)) {
            RecordFiles.write(disk, RECORD_DIRECTORY + "/" + RECORD_NAME, Owner.class, current);
        }
        if (!identity.equals(current.formatIdentity())) {
            identityFile.truncate(0).write(UTF_8.encode(current.formatIdentity()), 0);
            identityFile.force(true);
        }
        return current;
    }

    private Owner parseIdentity(String identity) throws IOException {
        Matcher fields = IDENTITY.matcher(identity);
        if (!fields.matches()) {
            throw new IOException(directory.resolve("identity")
                    + " is corrupt; start the node with an empty data directory to recover it from its peers");
        }
        return new Owner(
                Integer.parseInt(fields.group(1)),
                Integer.parseInt(fields.group(2)),
                fields.group(3) == null ? 1 : Integer.parseInt(fields.group(3)));
    }
}
