package io.lockstep.testing.faults.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A history on disk: one JSON object per line. Appending is thread-safe. */
public final class HistoryFile implements Closeable {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final Writer writer;

    public HistoryFile(Path path) throws IOException {
        writer = Files.newBufferedWriter(path);
    }

    public static List<Operation> readOperations(Path path) throws IOException {
        try (MappingIterator<Operation> lines =
                MAPPER.readerFor(Operation.class).readValues(path.toFile())) {
            return lines.readAll();
        }
    }

    public void appendOperation(Operation operation) {
        try {
            writer.write(MAPPER.writeValueAsString(operation) + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        writer.close();
    }
}
