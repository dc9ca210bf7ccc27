package io.lockstep.view.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable B-tree from the lower bound of each chunk to its block id. The first lower bound is the empty key. */
final class Directory {
    private static final int MAX_FANOUT = 32;
    private static final int PREFIXES_PER_CACHE_LINE = 8;
    private static final Directory[] NO_CHILDREN = {};

    /** One entry of a node: a block id in a leaf, otherwise a child. */
    record Item(byte[] lowerBound, int blockId, @Nullable Directory child) {}

    /** The first eight bytes of each lower bound, with the sign bit flipped so that signed order is key order. */
    private final long[] prefixes;

    /** The next eight bytes, likewise. */
    private final long[] secondWords;

    private final int[] blockIds;
    private final Directory[] children;
    private final int[] boundOffsets;
    private final byte[] bounds;

    private Directory(int size, boolean isLeaf, int boundBytes) {
        prefixes = new long[size];
        secondWords = new long[size];
        blockIds = new int[isLeaf ? size : 0];
        children = isLeaf ? NO_CHILDREN : new Directory[size];
        boundOffsets = new int[size + 1];
        bounds = new byte[boundBytes];
    }

    private static Directory createNode(List<Item> items) {
        var node = new Directory(items.size(), items.getFirst().child() == null, countBoundBytes(items));
        node.initializeItems(0, items);
        return node;
    }

    private void initializeItems(int firstIndex, List<Item> items) {
        int index = firstIndex;
        for (Item item : items) {
            prefixes[index] = getWord(item.lowerBound(), 0);
            secondWords[index] = getWord(item.lowerBound(), Long.BYTES);
            if (item.child() == null) {
                blockIds[index] = item.blockId();
            } else {
                children[index] = item.child();
            }
            System.arraycopy(item.lowerBound(), 0, bounds, boundOffsets[index], item.lowerBound().length);
            boundOffsets[index + 1] = boundOffsets[index] + item.lowerBound().length;
            index++;
        }
    }

    private void initializeCopies(int firstIndex, Directory source, int from, int to) {
        System.arraycopy(source.prefixes, from, prefixes, firstIndex, to - from);
        System.arraycopy(source.secondWords, from, secondWords, firstIndex, to - from);
        if (source.isLeaf()) {
            System.arraycopy(source.blockIds, from, blockIds, firstIndex, to - from);
        } else {
            System.arraycopy(source.children, from, children, firstIndex, to - from);
        }
        System.arraycopy(
                source.bounds,
                source.boundOffsets[from],
                bounds,
                boundOffsets[firstIndex],
                source.boundOffsets[to] - source.boundOffsets[from]);
        for (int i = 1; i <= to - from; i++) {
            boundOffsets[firstIndex + i] =
                    boundOffsets[firstIndex] + source.boundOffsets[from + i] - source.boundOffsets[from];
        }
    }

    private static long getWord(byte[] key, int offset) {
        return Keys.getPrefix(key, Math.min(offset, key.length), key.length) ^ Long.MIN_VALUE;
    }

    private static int countBoundBytes(List<Item> items) {
        int byteCount = 0;
        for (Item item : items) {
            byteCount += item.lowerBound().length;
        }
        return byteCount;
    }

    /** Builds a tree over sorted items of one level. */
    static Directory build(List<Item> items) {
        List<Item> level = items;
        while (level.size() > 1 || level.getFirst().child() == null) {
            level = packNodes(level);
        }
        return requireNonNull(level.getFirst().child());
    }

    int size() {
        return prefixes.length;
    }

    boolean isLeaf() {
        return children.length == 0;
    }

    Directory getChild(int index) {
        return children[index];
    }

    int getBlockId(int index) {
        return blockIds[index];
    }

    /** Returns the index of the last lower bound in this node that is not above the key. */
    int findFloor(byte[] key) {
        long prefix = getWord(key, 0);
        // Unlike the probes of a binary search, these loads are independent, so their cache misses overlap.
        int lineStart = 0;
        for (int i = PREFIXES_PER_CACHE_LINE; i < prefixes.length; i += PREFIXES_PER_CACHE_LINE) {
            lineStart += prefixes[i] <= prefix ? PREFIXES_PER_CACHE_LINE : 0;
        }
        int floor = lineStart;
        for (int i = lineStart + 1; i < Math.min(prefixes.length, lineStart + PREFIXES_PER_CACHE_LINE); i++) {
            floor += prefixes[i] <= prefix ? 1 : 0;
        }
        return prefixes[floor] == prefix ? findFloorAmongTies(key, floor) : floor;
    }

    private int findFloorAmongTies(byte[] key, int lastTie) {
        long secondWord = getWord(key, Long.BYTES);
        int floor = 0;
        for (int count = lastTie + 1; count > 1; count -= count / 2) {
            int middle = floor + count / 2;
            if (prefixes[middle] < prefixes[lastTie]
                    || secondWords[middle] < secondWord
                    || (secondWords[middle] == secondWord
                            && Keys.compare(bounds, boundOffsets[middle], boundOffsets[middle + 1], key, 0, key.length)
                                    <= 0)) {
                floor = middle;
            }
        }
        return floor;
    }

    /** Descends for all the keys one level at a time, so that their cache misses overlap. */
    int[] findBlockIds(byte[]... keys) {
        Directory[] nodes = new Directory[keys.length];
        Arrays.fill(nodes, this);
        int[] results = new int[keys.length];
        while (!nodes[0].isLeaf()) {
            for (int i = 0; i < keys.length; i++) {
                nodes[i] = nodes[i].children[nodes[i].findFloor(keys[i])];
            }
            for (int i = 0; i < keys.length; i++) {
                results[i] = nodes[i].prefetch();
            }
        }
        for (int i = 0; i < keys.length; i++) {
            results[i] = nodes[i].blockIds[nodes[i].findFloor(keys[i])];
        }
        return results;
    }

    /** Loads what a search of this node reads. The result only keeps the compiler from removing the loads. */
    private int prefetch() {
        int last = size() - 1;
        long sum = prefixes[last / 2] + prefixes[last] + secondWords[last / 2] + secondWords[last];
        return (int) sum + (isLeaf() ? blockIds[last] : children.length);
    }

    /** Returns a tree in which the chunk that covers {@code key} is replaced by any number of chunks. */
    Directory replace(byte[] key, Function<Item, List<Item>> replacement) {
        return build(replaceInSubtree(key, replacement));
    }

    void forEachChunk(Consumer<Item> visitor) {
        if (isLeaf()) {
            listItems().forEach(visitor);
        }
        for (Directory child : children) {
            child.forEachChunk(visitor);
        }
    }

    private List<Item> replaceInSubtree(byte[] key, Function<Item, List<Item>> replacement) {
        int index = findFloor(key);
        Item replaced = getItem(index);
        List<Item> added = isLeaf() ? replacement.apply(replaced) : children[index].replaceInSubtree(key, replacement);
        var node = new Directory(
                size() - 1 + added.size(),
                isLeaf(),
                bounds.length - replaced.lowerBound().length + countBoundBytes(added));
        node.initializeCopies(0, this, 0, index);
        node.initializeItems(index, added);
        node.initializeCopies(index + added.size(), this, index + 1, size());
        boolean isOneNode = node.size() > 0 && node.size() <= MAX_FANOUT;
        return isOneNode ? List.of(new Item(node.getItem(0).lowerBound(), 0, node)) : packNodes(node.listItems());
    }

    private Item getItem(int index) {
        byte[] lowerBound = Arrays.copyOfRange(bounds, boundOffsets[index], boundOffsets[index + 1]);
        return isLeaf() ? new Item(lowerBound, blockIds[index], null) : new Item(lowerBound, 0, children[index]);
    }

    private List<Item> listItems() {
        return IntStream.range(0, size()).mapToObj(this::getItem).toList();
    }

    /** Distributes {@code items} evenly over the fewest nodes, and returns the items of the level above. */
    private static List<Item> packNodes(List<Item> items) {
        List<Item> parents = new ArrayList<>();
        if (!items.isEmpty()) {
            int nodeSize = Math.ceilDiv(items.size(), Math.ceilDiv(items.size(), MAX_FANOUT));
            for (List<Item> group : Lists.partition(items, nodeSize)) {
                parents.add(new Item(group.getFirst().lowerBound(), 0, createNode(group)));
            }
        }
        return parents;
    }
}
