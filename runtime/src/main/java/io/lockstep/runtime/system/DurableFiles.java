package io.lockstep.runtime.system;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Makes directory entries survive a power loss, which syncing the file or directory that they name does not. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Creates {@code directory} and its missing ancestors durably, and returns it. */
    public static Path createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            createDirectories(getParent(directory));
            syncParent(Files.createDirectories(directory));
        }
        return directory;
    }

    /** Makes the creation, renaming or deletion of {@code path} durable. */
    public static void syncParent(Path path) throws IOException {
        syncPath(getParent(path));
    }

    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static Path getParent(Path path) {
        return requireNonNull(path.toAbsolutePath().getParent());
    }
}
