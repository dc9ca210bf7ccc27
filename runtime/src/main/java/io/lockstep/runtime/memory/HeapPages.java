package io.lockstep.runtime.memory;

import io.lockstep.runtime.os.CLibrary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Backs ZGC's heap with huge pages before requests touch it. The heap is a shared memory file, for which the JVM's own
 * option usually has no effect, and in a virtual machine page faults and TLB misses are slow. See journal/design/collector.md.
 */
public final class HeapPages {
    private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);
    private static final Pattern HEAP_MAPPING = Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) .*/memfd:java_heap.*");

    private HeapPages() {}

    /** Takes about a second per gigabyte and changes no contents, so it can run beside everything else. */
    public static void populate() {
        if (!CLibrary.IS_LINUX) {
            return;
        }
        try {
            for (String line : Files.readAllLines(Path.of("/proc/self/maps"))) {
                Matcher mapping = HEAP_MAPPING.matcher(line);
                if (mapping.matches()) {
                    HugePages.populateRange(Long.parseLong(mapping.group(1), 16), Long.parseLong(mapping.group(2), 16));
                }
            }
        } catch (IOException e) {
            LOG.debug("The heap keeps ordinary pages", e);
        }
    }
}
