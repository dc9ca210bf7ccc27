package io.lockstep.runtime.codec;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Files that hold one record and are replaced atomically: a format version, a CRC32C, then the record. Blocking. */
public final class RecordFiles {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private RecordFiles() {}

    public static <T> void write(Disk disk, String path, Class<T> type, T value) throws IOException {
        byte[] body = Codec.of(type).encode(value);
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + body.length);
        content.putInt(FORMAT_VERSION)
                .putInt(computeChecksum(FORMAT_VERSION, body))
                .put(body)
                .flip();
        String temporaryPath = path + ".tmp";
        try (DiskFile file = disk.open(temporaryPath)) {
            file.truncate(0);
            file.write(0, content);
            file.sync();
        }
        disk.rename(temporaryPath, path);
    }

    /** Returns the record in {@code directory/name}, or null if the file is missing or fails its checksum. */
    public static <T> @Nullable T read(Disk disk, String directory, String name, Class<T> type) throws IOException {
        if (!disk.list(directory).contains(name)) {
            return null;
        }
        String path = directory + "/" + name;
        ByteBuffer content;
        try (DiskFile file = disk.open(path)) {
            content = ByteBuffer.allocate(Math.toIntExact(file.size()));
            file.read(0, content);
        }
        if (content.capacity() >= HEADER_BYTES) {
            int version = content.getInt(0);
            byte[] body = Arrays.copyOfRange(content.array(), HEADER_BYTES, content.capacity());
            if (content.getInt(Integer.BYTES) == computeChecksum(version, body)) {
                checkState(
                        version == FORMAT_VERSION,
                        "%s has format version %s, expected %s",
                        path,
                        version,
                        FORMAT_VERSION);
                return Codec.of(type).decode(body);
            }
        }
        LoggerFactory.getLogger(RecordFiles.class)
                .error("{} is corrupt; its content will be restored from peers", path);
        return null;
    }

    private static int computeChecksum(int version, byte[] body) {
        byte[] checked = Bytes.concat(Ints.toByteArray(version), body);
        return Checksums.computeCrc32c(checked, 0, checked.length);
    }
}
