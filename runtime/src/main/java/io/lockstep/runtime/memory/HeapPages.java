package io.lockstep.runtime.memory;

import io.lockstep.runtime.os.CLibrary;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Backs ZGC's heap with huge pages before the collector needs them. The heap is a shared memory file, for which the JVM's own
 * option usually has no effect, and in a virtual machine page faults and TLB misses are slow. The JVM starts with a small heap,
 * since it would otherwise allocate all pages before it runs anything. See journal/design/collector.md.
 */
public final class HeapPages {
    private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);
    private static final String HEAP_FILE_PREFIX = "/memfd:java_heap";

    private HeapPages() {}

    /** Takes about a second per gigabyte and changes no contents, so it can run beside everything else. */
    public static void populate() {
        if (!CLibrary.IS_LINUX) {
            return;
        }
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors) {
                if (isHeapFile(descriptor)) {
                    // ZGC uses the file from its start.
                    HugePages.populateFile(
                            Integer.parseInt(descriptor.getFileName().toString()), Files.size(descriptor));
                }
            }
        } catch (IOException e) {
            LOG.debug("The heap keeps ordinary pages", e);
        }
    }

    private static boolean isHeapFile(Path descriptor) throws IOException {
        try {
            return Files.readSymbolicLink(descriptor).toString().startsWith(HEAP_FILE_PREFIX);
        } catch (NoSuchFileException _) {
            return false; // Another thread has closed it.
        }
    }
}
