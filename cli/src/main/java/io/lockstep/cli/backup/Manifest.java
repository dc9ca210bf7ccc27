package io.lockstep.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lockstep.runtime.system.DurableFiles.syncPath;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The index of a backup directory. It is written last, so a directory without one is an incomplete backup.
 *
 * @param sequenceValues by sequence name, a value at or beyond every value that was generated before the cut
 * @param readConsistency the cluster's setting, or null in a backup of an earlier release
 */
record Manifest(
        int formatVersion,
        String createdAt,
        StoredFile catalog,
        List<DataFile> dataFiles,
        Map<String, Long> sequenceValues,
        @Nullable String readConsistency) {
    static final int FORMAT_VERSION = 2;

    /** Pads {@code char(n)} values, which hides the trailing spaces that casts of feature version 1 stored. */
    static final int PADDED_FORMAT_VERSION = 1;

    private static final String FILE_NAME = "manifest.json";
    private static final String CHECKSUM_FILE_NAME = "manifest.sha256";

    /** A file in the backup directory. */
    record StoredFile(String name, String sha256) {
        /** Writes durably. */
        static StoredFile write(Path directory, String name, byte[] content) throws IOException {
            Path path = Files.write(directory.resolve(name), content, StandardOpenOption.CREATE_NEW);
            syncPath(path);
            return new StoredFile(name, Hashing.sha256().hashBytes(content).toString());
        }

        byte[] readVerified(Path directory) throws IOException {
            // Earlier releases numbered the files with the digits of the user's locale.
            checkArgument(name.matches("\\w[\\w\\p{Nd}.-]*"), "the manifest names the invalid file \"%s\"", name);
            byte[] content = Files.readAllBytes(directory.resolve(name));
            if (!Hashing.sha256().hashBytes(content).toString().equals(sha256)) {
                throw new IOException(
                        "the backup is corrupt: " + directory.resolve(name) + " does not match its checksum");
            }
            return content;
        }
    }

    /** Some rows of a table, in gzip-compressed COPY text format. */
    record DataFile(String table, long rowCount, StoredFile file) {}

    static Manifest read(Path directory) throws IOException {
        Path checksumPath = directory.resolve(CHECKSUM_FILE_NAME);
        checkArgument(
                Files.exists(checksumPath), "%s is not a complete backup: it has no %s", directory, CHECKSUM_FILE_NAME);
        byte[] content =
                new StoredFile(FILE_NAME, Files.readString(checksumPath).strip()).readVerified(directory);
        JsonMapper mapper = new JsonMapper();
        int version = mapper.readTree(content).path("formatVersion").asInt();
        checkArgument(
                version == FORMAT_VERSION || version == PADDED_FORMAT_VERSION,
                "the backup has format version %s, but this program reads versions up to %s",
                version,
                FORMAT_VERSION);
        return mapper.readValue(content, Manifest.class);
    }

    void write(Path directory) throws IOException {
        // A backup may have been interrupted here.
        Files.deleteIfExists(directory.resolve(CHECKSUM_FILE_NAME));
        Files.deleteIfExists(directory.resolve(FILE_NAME));
        StoredFile manifest = StoredFile.write(
                directory,
                FILE_NAME,
                new JsonMapper().writerWithDefaultPrettyPrinter().writeValueAsBytes(this));
        StoredFile.write(directory, CHECKSUM_FILE_NAME, (manifest.sha256() + "\n").getBytes(UTF_8));
        syncPath(directory);
    }

    long countRows() {
        return dataFiles.stream().mapToLong(DataFile::rowCount).sum();
    }
}
