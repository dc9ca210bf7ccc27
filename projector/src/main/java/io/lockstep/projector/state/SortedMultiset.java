package io.lockstep.projector.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings with positive weights, in unsigned order. It is a B+tree of state entries, so a small multiset costs one
 * point lookup and a large one never has to fit in memory. An instance is valid until the end of the current slice.
 */
public final class SortedMultiset {
    private static final byte[] MIN_ELEMENT = {};

    private final StateTable<MultisetNode> nodes;
    private final byte[] key;
    private final MultisetNode root;

    SortedMultiset(StateTable<MultisetNode> nodes, byte[] key) {
        this.nodes = nodes;
        this.key = key;
        this.root = nodes.get(key);
    }

    /** Points at one element. It may outlive a slice, but not a modification of the multiset. */
    public final class Cursor {
        private final MultisetNode leaf;
        private int index;

        private Cursor(MultisetNode leaf, int index) {
            this.leaf = leaf;
            this.index = index;
        }

        public byte[] element() {
            return leaf.copyElement(index);
        }

        /** Returns the array that holds the element from {@link #elementOffset} on. It must not be modified. */
        public byte[] elementArray() {
            return leaf.isReference(index) ? element() : leaf.elements();
        }

        public int elementOffset() {
            return leaf.isReference(index) ? 0 : leaf.getStartOffset(index);
        }

        public long weight() {
            return leaf.values[index];
        }

        /** Returns a cursor at the next element, or null at the end. This cursor must not be used afterwards. */
        public @Nullable Cursor advance() {
            if (index + 1 < leaf.size) {
                index++;
                return this;
            }
            return findHigher(element());
        }
    }

    public long totalWeight() {
        return root.totalWeight;
    }

    public long getWeight(byte[] element) {
        Cursor cursor = findCeiling(element);
        return cursor != null && Arrays.equals(cursor.element(), element) ? cursor.weight() : 0;
    }

    /** Adds a non-zero {@code weight} to that of {@code element}. The sum must not be negative. */
    public void add(byte[] element, long weight) {
        addBelow(root, element, weight);
        root.totalWeight += weight;
        if (root.size == 0) {
            root.isLeaf = true;
        } else if (root.needsSplit()) {
            long childId = ++root.lastNodeId;
            MultisetNode child = getNode(childId);
            root.moveTail(0, child);
            root.isLeaf = false;
            root.insert(0, MIN_ELEMENT, childId);
            splitChild(root, 0, child);
        }
        root.markDirty();
    }

    public @Nullable Cursor findFirst() {
        return findCeiling(MIN_ELEMENT);
    }

    public @Nullable Cursor findLast() {
        return findBefore(root, null);
    }

    public @Nullable Cursor findCeiling(byte[] bound) {
        return findAfter(root, bound, true);
    }

    public @Nullable Cursor findHigher(byte[] bound) {
        return findAfter(root, bound, false);
    }

    public @Nullable Cursor findLower(byte[] bound) {
        return findBefore(root, bound);
    }

    private void addBelow(MultisetNode node, byte[] element, long weight) {
        if (node.isLeaf) {
            addToLeaf(node, element, weight);
            return;
        }
        int index = node.findChildIndex(element);
        MultisetNode child = getNode(node.values[index]);
        addBelow(child, element, weight);
        if (child.size == 0) {
            // Only empty nodes are removed: merging sparse ones would dirty their neighbours too.
            node.remove(index);
            node.markDirty();
        } else if (child.needsSplit()) {
            splitChild(node, index, child);
        }
    }

    private static void addToLeaf(MultisetNode leaf, byte[] element, long weight) {
        int index = leaf.search(0, element);
        long oldWeight = index >= 0 ? leaf.values[index] : 0;
        checkState(
                weight != 0 && oldWeight + weight >= 0, "cannot add weight %s to multiplicity %s", weight, oldWeight);
        if (index < 0) {
            leaf.insert(-index - 1, leaf.getLongElements().store(element), weight);
        } else if (oldWeight + weight == 0) {
            leaf.remove(index);
        } else {
            leaf.values[index] += weight;
        }
        leaf.markDirty();
    }

    private void splitChild(MultisetNode parent, int index, MultisetNode child) {
        long siblingId = ++root.lastNodeId;
        MultisetNode sibling = getNode(siblingId);
        child.moveTail(child.size / 2, sibling);
        parent.insert(index + 1, sibling.shareStored(0), siblingId);
        parent.markDirty();
    }

    private @Nullable Cursor findAfter(MultisetNode node, byte[] bound, boolean isInclusive) {
        if (node.isLeaf) {
            int found = node.search(0, bound);
            int index = found < 0 ? -found - 1 : isInclusive ? found : found + 1;
            return index < node.size ? new Cursor(node, index) : null;
        }
        Cursor cursor = null;
        for (int index = node.findChildIndex(bound); cursor == null && index < node.size; index++) {
            cursor = findAfter(getNode(node.values[index]), bound, isInclusive);
        }
        return cursor;
    }

    private @Nullable Cursor findBefore(MultisetNode node, byte @Nullable [] bound) {
        if (node.isLeaf) {
            int found = bound == null ? node.size : node.search(0, bound);
            int index = found < 0 ? -found - 2 : found - 1;
            return index >= 0 ? new Cursor(node, index) : null;
        }
        Cursor cursor = null;
        int index = bound == null ? node.size - 1 : node.findChildIndex(bound);
        for (; cursor == null && index >= 0; index--) {
            cursor = findBefore(getNode(node.values[index]), bound);
        }
        return cursor;
    }

    private MultisetNode getNode(long nodeId) {
        return nodes.get(Bytes.concat(key, Longs.toByteArray(nodeId)));
    }
}
