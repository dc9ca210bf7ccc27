package io.lockstep.view.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable B-tree from the lower bound of each chunk to its block id. The first lower bound is the empty key. */
final class Directory {
    private static final int MAX_FANOUT = 64;
private static final int PREFIXES_PER_CACHE_LINE = 8;

    /** One entry of a node: a block id in a leaf, otherwise a child. */
    record Item(byte[] lowerBound, int blockId, @Nullable Directory child) {}

    /** The first eight bytes of each lower bound, with the sign bit flipped so that signed order is key order. */
    private final long[] prefixes;

    private final int[] blockIds;
    private final Directory[] children;
    private final int[] boundOffsets;
    private final byte[] bounds;

    private Directory(List<Item> items) {
        prefixes = new long[items.size()];
        blockIds = new int[items.size()];
        children = new Directory[items.getFirst().child() == null ? 0 : items.size()];
        boundOffsets = new int[items.size() + 1];
        ByteWriter packed = new ByteWriter(items.size() * 16);
        for (int i = 0; i < items.size(); i++) {
            Item item = items.get(i);
            prefixes[i] = Keys.getPrefix(item.lowerBound(), 0, item.lowerBound().length) ^ Long.MIN_VALUE;
            blockIds[i] = item.blockId();
            if (item.child() != null) {
                children[i] = item.child();
            }
            packed.writeBytes(item.lowerBound());
            boundOffsets[i + 1] = packed.size();
        }
        bounds = packed.toByteArray();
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
    int findFloor(byte[] key, int length) {
        long prefix = Keys.getPrefix(key, 0, length) ^ Long.MIN_VALUE;
        // Unlike the probes of a binary search, these loads are independent, so their cache misses overlap.
int lineStart = 0;
for (int i = PREFIXES_PER_CACHE_LINE; i < prefixes.length; i += PREFIXES_PER_CACHE_LINE) {
    lineStart += prefixes[i] <= prefix ? PREFIXES_PER_CACHE_LINE : 0;
}
int floor = lineStart;
for (int i = lineStart + 1; i < Math.min(prefixes.length, lineStart + PREFIXES_PER_CACHE_LINE); i++) {
    floor += prefixes[i] <= prefix ? 1 : 0;
}
return prefixes[floor] == prefix ? findFloorAmongTies(key, length, floor) : floor;
}

private int findFloorAmongTies(byte[] key, int length, int lastTie) {
    int floor = 0;
    for (int count = lastTie + 1; count > 1; count -= count / 2) {
        int middle = floor + count / 2;
        if (prefixes[middle] < prefixes[lastTie] || Keys.compare(bounds, boundOffsets[middle], boundOffsets[middle + 1], key, 0, length) <= 0) {
            floor = middle;
        }
    }
    return floor;
    }

    int findBlockId(byte[] key, int length) {
        Directory node = this;
        while (!node.isLeaf()) {
            node = node.children[node.findFloor(key, length)];
        }
        return node.blockIds[node.findFloor(key, length)];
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
        int index = findFloor(key, key.length);
        List<Item> items = listItems();
        Item replaced = items.remove(index);
        items.addAll(
                index, isLeaf() ? replacement.apply(replaced) : children[index].replaceInSubtree(key, replacement));
        return packNodes(items);
    }

    private List<Item> listItems() {
        List<Item> items = new ArrayList<>(size() + 1);
        for (int i = 0; i < size(); i++) {
            items.add(new Item(
                    Arrays.copyOfRange(bounds, boundOffsets[i], boundOffsets[i + 1]),
                    blockIds[i],
                    isLeaf() ? null : children[i]));
        }
        return items;
    }

    /** Distributes {@code items} evenly over the fewest nodes, and returns the items of the level above. */
    private static List<Item> packNodes(List<Item> items) {
        List<Item> parents = new ArrayList<>();
        if (!items.isEmpty()) {
            int nodeSize = Math.ceilDiv(items.size(), Math.ceilDiv(items.size(), MAX_FANOUT));
            for (List<Item> group : Lists.partition(items, nodeSize)) {
                parents.add(new Item(group.getFirst().lowerBound(), 0, new Directory(group)));
            }
        }
        return parents;
    }
}
