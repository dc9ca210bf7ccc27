package io.lockstep.projector.input;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A temporary file with the changes of one cut, in pages of one table each. Its methods block. */
final class SpillFile {
    private static final String DIRECTORY = "projector-spill";
    private static final int PAGE_BYTES = 128 << 10;

    /** Consecutive changes of one table. A change that fills a page has it alone. */
    record Page(long storageId, long offset, int length, int checksum) {}

    private final Disk disk;
    private final String path;
    private volatile @Nullable DiskFile file;
    private long sizeBytes;

    SpillFile(Disk disk, String name) {
        this.disk = disk;
        this.path = DIRECTORY + "/" + name;
    }

    static void deleteAll(Disk disk) throws IOException {
        for (String name : disk.list(DIRECTORY)) {
            disk.delete(DIRECTORY + "/" + name);
        }
    }

    /** Appends the changes of {@code payloads}, and returns their pages, in order within each table. */
    List<Page> appendEntries(List<byte[]> payloads) throws IOException {
        List<Page> pages = new ArrayList<>();
        Map<Long, ByteWriter> openPages = new TreeMap<>();
        RowChangeCursor change = new RowChangeCursor();
        for (byte[] payload : payloads) {
            for (change.wrapCutEntry(payload); change.next(); ) {
                ByteWriter page = openPages.computeIfAbsent(change.storageId(), _ -> new ByteWriter());
                if (page.size() + change.changeLength() > PAGE_BYTES) {
                    closePage(change.storageId(), page, pages);
                }
                if (change.changeLength() >= PAGE_BYTES) {
                    pages.add(writePage(change.storageId(), payload, change.changeOffset(), change.changeLength()));
                } else {
                    page.writeBytes(payload, change.changeOffset(), change.changeLength());
                }
            }
        }
        for (Map.Entry<Long, ByteWriter> page : openPages.entrySet()) {
            closePage(page.getKey(), page.getValue(), pages);
        }
        return pages;
    }

    byte[] readPage(Page page) throws IOException {
        byte[] changes = new byte[page.length()];
        requireNonNull(file).read(page.offset(), ByteBuffer.wrap(changes));
        if (Checksums.computeCrc32c(changes, 0, changes.length) != page.checksum()) {
            throw new IOException(path + " is corrupt at offset " + page.offset());
        }
        return changes;
    }

    /** Returns whether the file existed. */
    boolean delete() throws IOException {
        DiskFile opened = file;
        if (opened != null) {
            opened.close();
            disk.delete(path);
        }
        return opened != null;
    }

    private void closePage(long storageId, ByteWriter page, List<Page> pages) throws IOException {
        if (page.size() > 0) {
            pages.add(writePage(storageId, page.array(), 0, page.size()));
            page.reset();
        }
    }

    private Page writePage(long storageId, byte[] bytes, int offset, int length) throws IOException {
        DiskFile opened = file != null ? file : disk.open(path);
        file = opened;
        var page = new Page(storageId, sizeBytes, length, Checksums.computeCrc32c(bytes, offset, length));
        opened.write(page.offset(), ByteBuffer.wrap(bytes, offset, length));
        sizeBytes += length;
        return page;
    }
}
