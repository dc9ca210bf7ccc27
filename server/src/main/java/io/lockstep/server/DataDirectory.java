package io.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Claims a data directory: only one process may use it, and only the node and the formats that wrote it. */
final class DataDirectory implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);
    private static final int FORMAT_VERSION = 1;
    private static final Pattern IDENTITY = Pattern.compile("(.*?)(?:, ([1-9][0-9]?) shard lanes)?", Pattern.DOTALL);

    private final FileChannel identityFile;
    private final int shardLaneCount;

    /** @param newShardLaneCount takes effect only in a new directory */
    DataDirectory(Path directory, int nodeId, int newShardLaneCount) throws IOException {
        Set<PosixFilePermission> ownerOnly = PosixFilePermissions.fromString("rwx------");
        Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(ownerOnly));
        // A directory that the operator has created, such as a mount point, is usually open to everyone.
        if (Files.getPosixFilePermissions(directory).contains(PosixFilePermission.OTHERS_EXECUTE)) {
            try {
                Files.setPosixFilePermissions(directory, ownerOnly);
            } catch (FileSystemException e) {
                // Only the owner may change them, and a container's volume often belongs to root.
                LOG.warn(
                        "Other users can enter the data directory, and its permissions cannot be changed: {}",
                        e.getMessage());
            }
        }
        identityFile = FileChannel.open(
                directory.resolve("identity"),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
        if (identityFile.tryLock() == null) {
            throw new IOException("data directory " + directory + " is in use by another process");
        }
        String expectedOwner = "format " + FORMAT_VERSION + ", node " + nodeId;
        // Read through the locked channel, because closing another descriptor of the file would release the lock.
        String text = new String(Channels.newInputStream(identityFile).readAllBytes(), UTF_8).trim();
        if (text.isEmpty()) {
            text = expectedOwner + (newShardLaneCount > 1 ? ", " + newShardLaneCount + " shard lanes" : "");
            identityFile.write(UTF_8.encode(text), 0);
            identityFile.force(true);
        }
        Matcher identity = IDENTITY.matcher(text);
        if (!identity.matches() || !identity.group(1).equals(expectedOwner)) {
            identityFile.close();
            throw new IOException(
                    "data directory " + directory + " belongs to " + text + ", but this is " + expectedOwner);
        }
        shardLaneCount = identity.group(2) == null ? 1 : Integer.parseInt(identity.group(2));
    }

    int shardLaneCount() {
        return shardLaneCount;
    }

    @Override
    public void close() throws IOException {
        identityFile.close();
    }
}
