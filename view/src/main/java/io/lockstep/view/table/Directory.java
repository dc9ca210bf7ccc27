package io.lockstep.view.table;

import com.google.common.collect.Lists;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.table.DirectoryNode.Item;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A B-tree from the lower bound of each chunk to its block id, with one writer and lock-free readers. A changed node is
 * copied, and its parent is updated in place unless a {@link Snapshot} may include the parent.
 */
final class Directory {
    private static final Item FIRST_BOUND = Item.of(new byte[0], 0);

    /** The tree at one time. Any thread may read it until the table's checkpoint finishes. */
    record Snapshot(long root) {
        void forEachChunk(Consumer<Item> visitor) {
            visitSubtree(FIRST_BOUND.withValue(root), visitor);
        }

        private static void visitSubtree(Item parent, Consumer<Item> visitor) {
            List<Item> items = DirectoryNode.readItems(parent.value());
            items.set(0, parent.withValue(items.getFirst().value()));
            items.forEach(DirectoryNode.isLeaf(parent.value()) ? visitor : child -> visitSubtree(child, visitor));
        }
    }

    private final BlockTable blocks;
    private volatile long root;

    /** The number of snapshots so far. A node of an earlier generation is immutable. */
    private int generation;

    @SuppressWarnings("UnusedVariable") // See Arena.prefetch.
    private int prefetchSink;

    /** Builds a tree over at least one chunk, in key order. */
    Directory(BlockTable blocks, List<Item> chunks) {
        this.blocks = blocks;
        publishRoot(createNodes(chunks, true));
    }

    long getRoot() {
        return root;
    }

    Snapshot takeSnapshot() {
        generation++;
        return new Snapshot(root);
    }

    /** Finds the chunks of {@code count} sorted keys one level at a time, so that their cache misses overlap. */
    void findBlockIds(SearchKey[] keys, int count, long[] results) {
        Arrays.fill(results, 0, count, root);
        boolean isLeafLevel;
        do {
            int sum = 0;
            for (int i = 0; i < count; i++) {
                sum += i > 0 && results[i] == results[i - 1]
                        ? 0
                        : Arena.prefetch(results[i], DirectoryNode.SEARCHED_BYTES);
            }
            prefetchSink += sum;
            isLeafLevel = DirectoryNode.isLeaf(results[0]);
            long lastChild = findChild(results[count - 1], keys[count - 1]);
            for (int i = 0; i < count; i++) {
                boolean sharesLastChild = i == count - 1 || (i > 0 && results[i - 1] == lastChild);
                results[i] = sharesLastChild ? lastChild : findChild(results[i], keys[i]);
            }
        } while (!isLeafLevel);
    }

    private static long findChild(long node, SearchKey key) {
        return DirectoryNode.getValue(node, DirectoryNode.findFloor(node, key));
    }

    /**
     * Replaces the chunk that covers {@code key} by {@code chunks}, the first of which inherits its lower bound. If there
     * are none, a neighbour takes over its range, so it must not be the only chunk.
     */
    void replace(SearchKey key, List<Item> chunks) {
        LongArrayList replacedNodes = new LongArrayList();
        publishRoot(replaceInSubtree(root, key, chunks, replacedNodes));
        replacedNodes.forEach(node -> blocks.retireIndexBlock(node, DirectoryNode.getGeneration(node) != generation));
    }

    /** Releases all nodes. No snapshot may be in use. */
    void close() {
        retireSubtree(root);
    }

    /** Returns the nodes that take the place of {@code node}. */
    private List<Item> replaceInSubtree(long node, SearchKey key, List<Item> chunks, LongArrayList replacedNodes) {
        int index = DirectoryNode.findFloor(node, key);
        boolean isLeaf = DirectoryNode.isLeaf(node);
        long child = DirectoryNode.getValue(node, index);
        List<Item> added = isLeaf ? chunks : replaceInSubtree(child, key, chunks, replacedNodes);
        if (!isLeaf && added.size() == 1 && DirectoryNode.getGeneration(node) == generation) {
            // Even a store of the same value would take the cache line from the readers.
            if (added.getFirst().value() != child) {
                DirectoryNode.setValue(node, index, added.getFirst().value());
            }
            return List.of(FIRST_BOUND.withValue(node));
        }
        List<Item> items = DirectoryNode.readItems(node);
        Item replaced = items.remove(index);
        if (items.addAll(index, added)) {
            items.set(index, replaced.withValue(added.getFirst().value()));
        }
        replacedNodes.add(node);
        return items.isEmpty() ? List.of() : createNodes(items, isLeaf);
    }

    private void publishRoot(List<Item> nodes) {
        List<Item> level = nodes;
        while (level.size() > 1) {
            level = createNodes(level, false);
        }
        if (root != level.getFirst().value()) {
            root = level.getFirst().value();
        }
    }

    /** Distributes {@code items} evenly over the fewest nodes, and returns the items of the level above. */
    private List<Item> createNodes(List<Item> items, boolean isLeaf) {
        List<Item> parents = new ArrayList<>(2);
        int nodeSize = Math.ceilDiv(items.size(), Math.ceilDiv(items.size(), DirectoryNode.MAX_ITEMS));
        for (List<Item> group : Lists.partition(items, nodeSize)) {
            parents.add(group.getFirst().withValue(DirectoryNode.create(blocks, group, isLeaf, generation)));
        }
        return parents;
    }

    private void retireSubtree(long node) {
        if (!DirectoryNode.isLeaf(node)) {
            DirectoryNode.readItems(node).forEach(child -> retireSubtree(child.value()));
        }
        blocks.retireIndexBlock(node, false);
    }
}
