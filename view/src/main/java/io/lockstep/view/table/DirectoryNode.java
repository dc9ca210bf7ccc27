package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.view.memory.Arena;

/**
 * The format of a node of a {@link Directory}. Every {@code node} parameter is an {@link Arena} handle. The lower bound
 * of the first item is ignored: the parent has it.
 *
 * <pre>
 * int item count and leaf flag, int generation
 * for each item: the two words of its lower bound, long block id or child handle
 * if any bound has a suffix: for each item the int offset of its suffix, the int end offset, the suffixes
 * </pre>
 */
final class DirectoryNode {
    static final int MAX_ITEMS = 32;

    private static final int IS_LEAF = 1 << 8;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int ITEM_BYTES = 3 * Long.BYTES;
    private static final int LOW_WORD_OFFSET = Long.BYTES;
    private static final int VALUE_OFFSET = 2 * Long.BYTES;

    /** The prefix of a node that a search reads, unless it must compare suffixes. */
    static final int SEARCHED_BYTES = HEADER_BYTES + MAX_ITEMS * ITEM_BYTES;

    private DirectoryNode() {}

    /** Creates a node of {@code count} {@code items} from index {@code from}. */
    static long create(BlockTable blocks, DirectoryItems items, int from, int count, boolean isLeaf, int generation) {
        int firstSuffix = items.getSuffixStart(from);
        int suffixBytes = items.getSuffixStart(from + count) - firstSuffix;
        int itemsEnd = HEADER_BYTES + count * ITEM_BYTES;
        int suffixStart = itemsEnd + (count + 1) * Integer.BYTES;
        long node = blocks.allocateIndexBlock(suffixBytes == 0 ? itemsEnd : suffixStart + suffixBytes);
        NativeMemory.setInt(Arena.getAddress(node), count | (isLeaf ? IS_LEAF : 0));
        NativeMemory.setInt(Arena.getAddress(node) + Integer.BYTES, generation);
        for (int i = 0; i < count; i++) {
            long address = getItemAddress(node, i);
            NativeMemory.setLong(address, items.getHighWord(from + i));
            NativeMemory.setLong(address + LOW_WORD_OFFSET, items.getLowWord(from + i));
            NativeMemory.setLong(address + VALUE_OFFSET, items.getValue(from + i));
        }
        if (suffixBytes > 0) {
            for (int i = 0; i <= count; i++) {
                NativeMemory.setInt(
                        getSuffixOffsetAddress(node, i), suffixStart + items.getSuffixStart(from + i) - firstSuffix);
            }
            NativeMemory.copyFromArray(
                    items.getSuffixBytes(), firstSuffix, Arena.getAddress(node) + suffixStart, suffixBytes);
        }
        return node;
    }

    static int getItemCount(long node) {
        return NativeMemory.getInt(Arena.getAddress(node)) & (IS_LEAF - 1);
    }

    static boolean isLeaf(long node) {
        return (NativeMemory.getInt(Arena.getAddress(node)) & IS_LEAF) != 0;
    }

    static int getGeneration(long node) {
        return NativeMemory.getInt(Arena.getAddress(node) + Integer.BYTES);
    }

    static long getHighWord(long node, int index) {
        return NativeMemory.getLong(getItemAddress(node, index));
    }

    static long getLowWord(long node, int index) {
        return NativeMemory.getLong(getItemAddress(node, index) + LOW_WORD_OFFSET);
    }

    static long getValue(long node, int index) {
        return NativeMemory.getLongAcquire(getItemAddress(node, index) + VALUE_OFFSET);
    }

    static void setValue(long node, int index, long value) {
        NativeMemory.setLongRelease(getItemAddress(node, index) + VALUE_OFFSET, value);
    }

    /** Returns the index of the last item whose lower bound is not above {@code key}. */
    static int findFloor(long node, SearchKey key) {
        int lastIndex = getItemCount(node) - 1;
        int floor = 0;
        for (int step = MAX_ITEMS / 2; step > 0; step >>= 1) {
            int index = Math.min(floor + step, lastIndex);
            // Branch-free, because the outcome is random.
            floor += (index - floor) & (int) (~subtractWords(key, node, index) >> 63);
        }
        return key.hasSuffix() && hasEqualWords(key, node, floor) ? findFloorBySuffix(node, key, floor) : floor;
    }

    /** Returns true only if the lower bound of an item, which is not the first, is at or above {@code key}. */
    static boolean startsAtOrAbove(long node, int index, SearchKey key) {
        return subtractWords(key, node, index) < 0 || (!key.hasSuffix() && hasEqualWords(key, node, index));
    }

    /** Returns true only if the lower bound of an item, which is not the first, is at or below {@code key}. */
    static boolean startsAtOrBelow(long node, int index, SearchKey key) {
        return subtractWords(key, node, index) >= 0 && !(key.hasSuffix() && hasEqualWords(key, node, index));
    }

    /** Replaces the content of {@code output} by the lower bound of an item. */
    static void copyLowerBound(long node, int index, ByteWriter output) {
        output.reset();
        SearchKey.restoreBytes(getHighWord(node, index), getLowWord(node, index), output);
        copySuffix(node, index, output);
    }

    /** Appends what the lower bound of an item has beyond its words. */
    static void copySuffix(long node, int index, ByteWriter output) {
        if (Arena.getLength(node) > HEADER_BYTES + getItemCount(node) * ITEM_BYTES) {
            int offset = getSuffixOffset(node, index);
            Arena.copyRange(node, offset, getSuffixOffset(node, index + 1) - offset, output);
        }
    }

    /** Returns the high half of the two-word difference, which is negative if the key's words are below the item's. */
    private static long subtractWords(SearchKey key, long node, int index) {
        long borrow = (key.lowWord - getLowWord(node, index)) >> 63;
        return key.highWord - getHighWord(node, index) + borrow;
    }

    private static boolean hasEqualWords(SearchKey key, long node, int index) {
        return ((getHighWord(node, index) ^ key.highWord) | (getLowWord(node, index) ^ key.lowWord)) == 0;
    }

    private static int findFloorBySuffix(long node, SearchKey key, int lastTie) {
        int floor = 0;
        for (int count = lastTie + 1; count > 1; count -= count / 2) {
            int middle = floor + count / 2;
            if (!hasEqualWords(key, node, middle) || compareToSuffix(key, node, middle) >= 0) {
                floor = middle;
            }
        }
        return floor;
    }

    private static int compareToSuffix(SearchKey key, long node, int index) {
        int offset = getSuffixOffset(node, index);
        return key.compareToMemory(
                SearchKey.WORD_BYTES, Arena.getAddress(node) + offset, getSuffixOffset(node, index + 1) - offset);
    }

    private static int getSuffixOffset(long node, int index) {
        return NativeMemory.getInt(getSuffixOffsetAddress(node, index));
    }

    private static long getSuffixOffsetAddress(long node, int index) {
        return getItemAddress(node, getItemCount(node)) + (long) index * Integer.BYTES;
    }

    private static long getItemAddress(long node, int index) {
        return Arena.getAddress(node) + HEADER_BYTES + (long) index * ITEM_BYTES;
    }
}
