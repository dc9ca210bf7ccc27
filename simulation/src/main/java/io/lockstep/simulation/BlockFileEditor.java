package io.lockstep.simulation;

import static com.google.common.base.Preconditions.checkState;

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
import net.jpountz.lz4.LZ4Factory;

/** Plants silent faults in the files of block stores: it changes blocks in place, and keeps their checksums valid. */
public final class BlockFileEditor {
    /** {@code uncompressedLength} is 0 if the block is not compressed. */
    private record IndexEntry(int endOffset, int uncompressedLength) {}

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
        for (IndexEntry entry : readIndex(content, fileNumber)) {
            int endOffset = entry.endOffset();
            int checksumOffset = endOffset - Integer.BYTES;
            byte[] block = Arrays.copyOfRange(content.array(), startOffset, checksumOffset);
            byte[] edited = entry.uncompressedLength() == 0 ? edit.apply(block.clone()) : editCompressed(block, edit);
            hasChanged |= !Arrays.equals(block, edited);
            content.put(startOffset, edited);
            content.putInt(checksumOffset, content.getInt(checksumOffset) ^ computeCrc(block) ^ computeCrc(edited));
            startOffset = endOffset;
        }
        file.write(0, content.rewind());
        file.sync();
        return hasChanged;
    }

    /**
     * Edits the bytes below LZ4. If they are stored by column, each text is still contiguous. A running node knows the size of
     * each record, so this compresses harder than it does, and pads the result.
     */
    private static byte[] editCompressed(byte[] stored, UnaryOperator<byte[]> edit) {
        var input = new ByteReader(stored);
        int expandedLength = input.readVarInt() / 2;
        LZ4Factory lz4 = LZ4Factory.safeInstance();
        byte[] content = expandedLength == 0
                ? Arrays.copyOfRange(stored, input.position(), stored.length)
                : lz4.fastDecompressor().decompress(stored, input.position(), expandedLength);
        byte[] edited = edit.apply(content.clone());
        if (Arrays.equals(content, edited)) {
            return stored;
        }
        byte[] compressed = expandedLength == 0 ? edited : lz4.highCompressor().compress(edited);
        checkState(
                compressed.length <= input.remaining(),
                "the edited block needs %s bytes instead of %s",
                compressed.length,
                input.remaining());
        byte[] record = stored.clone();
        System.arraycopy(compressed, 0, record, input.position(), compressed.length);
        return record;
    }

    /** Returns none for a file that was still being written. */
    private static List<IndexEntry> readIndex(ByteBuffer content, long fileNumber) {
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
        List<IndexEntry> entries = new ArrayList<>();
        ByteReader index = new ByteReader(encodedIndex);
        index.readLong();
        while (index.hasRemaining()) {
            index.readVarInt();
            entries.add(new IndexEntry(index.readVarInt(), index.readVarInt()));
        }
        return entries;
    }

    private static int computeCrc(byte[] bytes) {
        return Checksums.computeCrc32c(bytes, 0, bytes.length);
    }
}
