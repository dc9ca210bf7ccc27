package io.lockstep.view.table;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.view.memory.Arena;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * A B-tree from the lower bound of each chunk to its block id, with one writer and lock-free readers. A changed node is
 * copied, and its parent is updated in place unless a {@link Snapshot} may include the parent.
 */
final class Directory {

    /** The tree at one time. Any thread may read it until the table's checkpoint finishes. */
    record Snapshot(long root) {

        /** Passes the lower bound and the id of each chunk, in key order. */
        void forEachChunk(ObjIntConsumer<ByteWriter> visitor) {
            visitSubtree(root, new ByteWriter(), visitor);
        }

        private static void visitSubtree(long node, ByteWriter lowerBound, ObjIntConsumer<ByteWriter> visitor) {
            for (int i = 0; i < DirectoryNode.getItemCount(node); i++) {
                if (i > 0) {
                    DirectoryNode.copyLowerBound(node, i, lowerBound);
                }
                if (DirectoryNode.isLeaf(node)) {
                    visitor.accept(lowerBound, (int) DirectoryNode.getValue(node, i));
                } else {
                    visitSubtree(DirectoryNode.getValue(node, i), lowerBound, visitor);
                }
            }
        }
    }

    private final BlockTable blocks;
    private final DirectoryItems nodeItems = new DirectoryItems();
    private final LongArrayList replacedNodes = new LongArrayList();
    private final long[] searchedNodes = new long[ChangeQueue.BATCH_SIZE];
    private volatile long root;

    /** The number of snapshots so far. A node of an earlier generation is immutable. */
    private int generation;

    @SuppressWarnings("UnusedVariable") // See Arena.prefetch.
    private int prefetchSink;

    /** Builds a tree over at least one chunk, in key order. */
    Directory(BlockTable blocks, DirectoryItems chunks) {
        this.blocks = blocks;
        publishRoot(createNodes(chunks, true, new DirectoryItems()));
    }

    long getRoot() {
        return root;
    }

    Snapshot takeSnapshot() {
        generation++;
        return new Snapshot(root);
    }

    /** Fetches each node on the way to {@code key} at once, where a binary search would wait for several of its lines in turn. */
    void prefetchPath(SearchKey key) {
        boolean isLeafLevel = false;
        for (long node = root; !isLeafLevel; node = findChild(node, key)) {
            prefetchSink += Arena.prefetch(node, 0, DirectoryNode.SEARCHED_BYTES);
            isLeafLevel = DirectoryNode.isLeaf(node);
        }
    }

    int findBlockId(SearchKey key) {
        long node = root;
        while (!DirectoryNode.isLeaf(node)) {
            node = findChild(node, key);
        }
        return (int) findChild(node, key);
    }

    /** Sets the {@code ids} of the {@code keys} at the first {@code count} {@code indexes}, one level at a time, so that their cache misses overlap. */
    void findBlockIds(SearchKey[] keys, int[] indexes, int count, int[] ids) {
        long[] nodes = searchedNodes;
        Arrays.fill(nodes, 0, count, root);
        boolean isLeafLevel;
        do {
            int sum = 0;
            for (int i = 0; i < count; i++) {
                sum += i > 0 && nodes[i] == nodes[i - 1]
                        ? 0
                        : Arena.prefetch(nodes[i], 0, DirectoryNode.SEARCHED_BYTES);
            }
            prefetchSink += sum;
            isLeafLevel = DirectoryNode.isLeaf(nodes[0]);
            for (int i = 0; i < count; i++) {
                nodes[i] = findChild(nodes[i], keys[indexes[i]]);
            }
        } while (!isLeafLevel);
        for (int i = 0; i < count; i++) {
            ids[indexes[i]] = (int) nodes[i];
        }
    }

    /** Returns the lower bound of the chunk at {@code fraction} of the key order, as if sibling subtrees had equal sizes. */
    byte[] findKeyAtFraction(double fraction) {
        ByteWriter lowerBound = new ByteWriter();
        double position = fraction;
        boolean isLeafLevel = false;
        for (long node = root; !isLeafLevel; ) {
            position *= DirectoryNode.getItemCount(node);
            int index = Math.min((int) position, DirectoryNode.getItemCount(node) - 1);
            position -= index;
            if (index > 0) {
                DirectoryNode.copyLowerBound(node, index, lowerBound);
            }
            isLeafLevel = DirectoryNode.isLeaf(node);
            node = DirectoryNode.getValue(node, index);
        }
        return lowerBound.toByteArray();
    }

    /** Overwrites the arguments with the bounds of the chunk that covers {@code key}. The first and the last chunk each lack one. */
    void copyBounds(SearchKey key, ByteWriter lowerBound, ByteWriter upperBound) {
        boolean isLeafLevel = false;
        for (long node = root; !isLeafLevel; ) {
            int index = DirectoryNode.findFloor(node, key);
            if (index > 0) {
                DirectoryNode.copyLowerBound(node, index, lowerBound);
            }
            if (index + 1 < DirectoryNode.getItemCount(node)) {
                DirectoryNode.copyLowerBound(node, index + 1, upperBound);
            }
            isLeafLevel = DirectoryNode.isLeaf(node);
            node = DirectoryNode.getValue(node, index);
        }
    }

    /**
     * Replaces the chunk that covers {@code key} by {@code chunks}, the first of which inherits its lower bound. If there
     * are none, a neighbour takes over its range, so it must not be the only chunk. It overwrites {@code chunks}.
     */
    void replace(SearchKey key, DirectoryItems chunks) {
        replaceInSubtree(root, key, chunks);
        publishRoot(chunks);
        chunks.clear();
        nodeItems.clear();
        while (!replacedNodes.isEmpty()) {
            long node = replacedNodes.popLong();
            blocks.retireIndexBlock(node, DirectoryNode.getGeneration(node) != generation);
        }
    }

    /** Releases all nodes. No snapshot may be in use. */
    void close() {
        retireSubtree(root);
    }

    /** Takes the new chunks from {@code items}, and leaves there the nodes that replace {@code node}. */
    private void replaceInSubtree(long node, SearchKey key, DirectoryItems items) {
        int index = DirectoryNode.findFloor(node, key);
        boolean isLeaf = DirectoryNode.isLeaf(node);
        long child = DirectoryNode.getValue(node, index);
        if (!isLeaf) {
            replaceInSubtree(child, key, items);
        }
        if (!isLeaf && items.size() == 1 && DirectoryNode.getGeneration(node) == generation) {
            // Even a store of the same value would take the cache line from the readers.
            if (items.getValue(0) != child) {
                DirectoryNode.setValue(node, index, items.getValue(0));
            }
            items.clear();
            items.addFromNode(node, 0, node);
            return;
        }
        nodeItems.clear();
        for (int i = 0; i < DirectoryNode.getItemCount(node); i++) {
            if (i != index) {
                nodeItems.addFromNode(node, i, DirectoryNode.getValue(node, i));
            } else if (items.size() > 0) {
                nodeItems.addFromNode(node, i, items.getValue(0));
                for (int added = 1; added < items.size(); added++) {
                    nodeItems.add(items, added, items.getValue(added));
                }
            }
        }
        replacedNodes.add(node);
        createNodes(nodeItems, isLeaf, items);
    }

    private void publishRoot(DirectoryItems nodes) {
        DirectoryItems level = nodes;
        while (level.size() > 1) {
            level = createNodes(level, false, new DirectoryItems());
        }
        if (root != level.getValue(0)) {
            root = level.getValue(0);
        }
    }

    /** Distributes {@code items} evenly over the fewest nodes, and returns {@code parents} with the items of the level above. */
    private DirectoryItems createNodes(DirectoryItems items, boolean isLeaf, DirectoryItems parents) {
        parents.clear();
        for (int from = 0, count; from < items.size(); from += count) {
            count = Math.ceilDiv(items.size() - from, Math.ceilDiv(items.size() - from, DirectoryNode.MAX_ITEMS));
            parents.add(items, from, DirectoryNode.create(blocks, items, from, count, isLeaf, generation));
        }
        return parents;
    }

    private static long findChild(long node, SearchKey key) {
        return DirectoryNode.getValue(node, DirectoryNode.findFloor(node, key));
    }

    private void retireSubtree(long node) {
        for (int i = 0; !DirectoryNode.isLeaf(node) && i < DirectoryNode.getItemCount(node); i++) {
            retireSubtree(DirectoryNode.getValue(node, i));
        }
        blocks.retireIndexBlock(node, false);
    }
}
