package io.lockstep.view.table;

import io.lockstep.runtime.memory.NativeMemory;
import io.lockstep.view.memory.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
    private static final byte[] NO_SUFFIX = {};

    /** The prefix of a node that a search reads, unless it must compare suffixes. */
    static final int SEARCHED_BYTES = HEADER_BYTES + MAX_ITEMS * ITEM_BYTES;

    /** A lower bound in the form of {@link SearchKey}, and a block id in a leaf or otherwise a child. */
    record Item(long highWord, long lowWord, byte[] suffix, long value) {
        static Item of(byte[] lowerBound, long value) {
            SearchKey key = SearchKey.of(lowerBound);
            byte[] suffix = key.hasSuffix()
                    ? Arrays.copyOfRange(lowerBound, SearchKey.WORD_BYTES, lowerBound.length)
                    : NO_SUFFIX;
            return new Item(key.highWord(), key.lowWord(), suffix, value);
        }

        Item withValue(long newValue) {
            return new Item(highWord, lowWord, suffix, newValue);
        }

        byte[] getLowerBound() {
            return SearchKey.restoreBytes(highWord, lowWord, suffix);
        }
    }

    private DirectoryNode() {}

    static long create(BlockTable blocks, List<Item> items, boolean isLeaf, int generation) {
        int suffixBytes = 0;
        for (Item item : items) {
            suffixBytes += item.suffix().length;
        }
        int itemsEnd = HEADER_BYTES + items.size() * ITEM_BYTES;
        int suffixStart = itemsEnd + (items.size() + 1) * Integer.BYTES;
        long node = blocks.allocateIndexBlock(suffixBytes == 0 ? itemsEnd : suffixStart + suffixBytes);
        NativeMemory.setInt(Arena.getAddress(node), items.size() | (isLeaf ? IS_LEAF : 0));
        NativeMemory.setInt(Arena.getAddress(node) + Integer.BYTES, generation);
        for (int i = 0; i < items.size(); i++) {
            Item item = items.get(i);
            long address = getItemAddress(node, i);
            NativeMemory.setLong(address, item.highWord());
            NativeMemory.setLong(address + LOW_WORD_OFFSET, item.lowWord());
            NativeMemory.setLong(address + VALUE_OFFSET, item.value());
        }
        if (suffixBytes > 0) {
            writeSuffixes(node, items, suffixStart);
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

    static List<Item> readItems(long node) {
        int itemCount = getItemCount(node);
        boolean hasSuffixes = Arena.getLength(node) > HEADER_BYTES + itemCount * ITEM_BYTES;
        List<Item> items = new ArrayList<>(itemCount + 1);
        for (int i = 0; i < itemCount; i++) {
            long address = getItemAddress(node, i);
            items.add(new Item(
                    NativeMemory.getLong(address),
                    NativeMemory.getLong(address + LOW_WORD_OFFSET),
                    hasSuffixes ? readSuffix(node, i) : NO_SUFFIX,
                    NativeMemory.getLong(address + VALUE_OFFSET)));
        }
        return items;
    }

    /** Returns the high half of the two-word difference, which is negative if the key's words are below the item's. */
    private static long subtractWords(SearchKey key, long node, int index) {
        long address = getItemAddress(node, index);
        long borrow = (key.lowWord() - NativeMemory.getLong(address + LOW_WORD_OFFSET)) >> 63;
        return key.highWord() - NativeMemory.getLong(address) + borrow;
    }

    private static boolean hasEqualWords(SearchKey key, long node, int index) {
        long address = getItemAddress(node, index);
        return ((NativeMemory.getLong(address) ^ key.highWord())
                        | (NativeMemory.getLong(address + LOW_WORD_OFFSET) ^ key.lowWord()))
                == 0;
    }

    private static int findFloorBySuffix(long node, SearchKey key, int lastTie) {
        int floor = 0;
        for (int count = lastTie + 1; count > 1; count -= count / 2) {
            int middle = floor + count / 2;
            if (!hasEqualWords(key, node, middle) || compareSuffix(readSuffix(node, middle), key.bytes()) <= 0) {
                floor = middle;
            }
        }
        return floor;
    }

    private static int compareSuffix(byte[] suffix, byte[] key) {
        return Arrays.compareUnsigned(suffix, 0, suffix.length, key, SearchKey.WORD_BYTES, key.length);
    }

    private static byte[] readSuffix(long node, int index) {
        long offsetAddress = getItemAddress(node, getItemCount(node)) + (long) index * Integer.BYTES;
        int offset = NativeMemory.getInt(offsetAddress);
        byte[] suffix = new byte[NativeMemory.getInt(offsetAddress + Integer.BYTES) - offset];
        NativeMemory.copyToArray(Arena.getAddress(node) + offset, suffix, 0, suffix.length);
        return suffix;
    }

    private static void writeSuffixes(long node, List<Item> items, int suffixStart) {
        long offsetAddress = getItemAddress(node, items.size());
        int offset = suffixStart;
        for (Item item : items) {
            NativeMemory.setInt(offsetAddress, offset);
            NativeMemory.copyFromArray(item.suffix(), 0, Arena.getAddress(node) + offset, item.suffix().length);
            offsetAddress += Integer.BYTES;
            offset += item.suffix().length;
        }
        NativeMemory.setInt(offsetAddress, offset);
    }

    private static long getItemAddress(long node, int index) {
        return Arena.getAddress(node) + HEADER_BYTES + (long) index * ITEM_BYTES;
    }
}
