package io.lockstep.cli.node;

import com.google.common.base.CharMatcher;
import io.lockstep.runtime.system.DurableFiles;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Properties;

/** Reads and writes {@code key=value} files. */
public final class PropertyFiles {
    private PropertyFiles() {}

    public static Properties read(Path file) throws IOException {
        Properties properties = new Properties();
        properties.load(new StringReader(readText(file)));
        properties.replaceAll((_, value) -> value.toString().strip());
        return properties;
    }

    /** Reads UTF-8 text without the byte-order mark that some editors add. */
    static String readText(Path file) throws IOException {
        return CharMatcher.is('\uFEFF').trimLeadingFrom(Files.readString(file));
    }

    /** Replaces {@code file} atomically, because an empty file would read as the default settings. */
    public static void write(Path file, Properties properties) throws IOException {
        Path temporaryFile = Path.of(file + ".tmp");
        try (BufferedWriter writer = Files.newBufferedWriter(
                temporaryFile,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC)) {
            properties.store(writer, null);
        }
        DurableFiles.syncParent(Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE));
    }
}
