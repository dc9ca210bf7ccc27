package io.lockstep.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Claims a data directory: only one process may use it, and only the node and the formats that wrote it. */
final class DataDirectory implements Closeable {
    private static final int FORMAT_VERSION = 1;

    private final FileChannel identityFile;

    DataDirectory(Path directory, int nodeId) throws IOException {
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        identityFile = FileChannel.open(
                directory.resolve("identity"),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
        if (identityFile.tryLock() == null) {
            throw new IOException("data directory " + directory + " is in use by another process");
        }
        String expected = "format " + FORMAT_VERSION + ", node " + nodeId;
        // Read through the locked channel, because closing another descriptor of the file would release the lock.
        String actual = new String(Channels.newInputStream(identityFile).readAllBytes(), UTF_8).trim();
        if (actual.isEmpty()) {
            identityFile.write(UTF_8.encode(expected), 0);
            identityFile.force(true);
        } else if (!actual.equals(expected)) {
            throw new IOException(
                    "data directory " + directory + " belongs to " + actual + ", but this is " + expected);
        }
    }

    @Override
    public void close() throws IOException {
        identityFile.close();
    }
}
