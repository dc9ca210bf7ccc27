package io.lockstep.simulation;

import io.lockstep.runtime.Disk;
import io.lockstep.runtime.DiskFile;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;

/** Plants silent faults in the files of block stores: it changes blocks in place, and keeps their checksums valid. */
public final class BlockFileEditor {
    private BlockFileEditor() {}

    /**
     * Applies {@code edit}, which must preserve lengths, to the blocks of every store in a subdirectory of
     * {@code parentDirectory}. Returns whether any changed.
     */
    public static boolean editBlocks(Disk disk, String parentDirectory, UnaryOperator<byte[]> edit) throws IOException {
        boolean hasChanged = false;
        for (String store : disk.list(parentDirectory)) {
            for (String name : disk.list(parentDirectory + "/" + store)) {
                if (name.startsWith("blocks-")) {
                    try (DiskFile file = disk.open(parentDirectory + "/" + store + "/" + name)) {
                        hasChanged |= editFile(file, Long.parseLong(name.substring("blocks-".length())), edit);
                    }
                }
            }
        }
        return hasChanged;
    }

    private static boolean editFile(DiskFile file, long fileNumber, UnaryOperator<byte[]> edit) throws IOException {
        ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.size()));
        file.read(0, content);
        boolean hasChanged = false;
        int startOffset = 0;
        for (int endOffset : listRecordEnds(content, fileNumber)) {
            int checksumOffset = endOffset - Integer.BYTES;
            byte[] block = Arrays.copyOfRange(content.array(), startOffset, checksumOffset);
            byte[] edited = edit.apply(block.clone());
            hasChanged |= !Arrays.equals(block, edited);
            content.put(startOffset, edited);
            content.putInt(checksumOffset, content.getInt(checksumOffset) ^ computeCrc(block) ^ computeCrc(edited));
            startOffset = endOffset;
        }
        file.write(0, content.rewind());
        file.sync();
        return hasChanged;
    }

    /** Returns none for a file that was still being written. */
    private static List<Integer> listRecordEnds(ByteBuffer content, long fileNumber) {
        int checksumOffset = content.capacity() - 2 * Integer.BYTES;
        int indexOffset = checksumOffset < 0 ? 0 : content.getInt(checksumOffset + Integer.BYTES);
        if (indexOffset <= 0 || indexOffset > checksumOffset) {
            return List.of();
        }
        byte[] encodedIndex = new byte[checksumOffset - indexOffset];
        content.get(indexOffset, encodedIndex);
        if (content.getInt(checksumOffset) != (computeCrc(encodedIndex) ^ Long.hashCode(fileNumber))) {
            return List.of();
        }
        List<Integer> endOffsets = new ArrayList<>();
        ByteReader index = new ByteReader(encodedIndex);
        index.readLong();
        while (index.hasRemaining()) {
            index.readVarInt();
            endOffsets.add(index.readVarInt());
        }
        return endOffsets;
    }

    private static int computeCrc(byte[] bytes) {
        return Checksums.computeCrc32c(bytes, 0, bytes.length);
    }
}
