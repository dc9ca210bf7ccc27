package io.lockstep.projector.state;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.codec.ByteRanges;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each key, byte strings with positive weights, in unsigned order. Each is a B+tree of state records, so a small
 * multiset costs one point lookup and a large one never has to fit in memory. No key may be a prefix of another.
 *
 * <p>The methods apply to the multiset of the last {@link #select}. A successful seek sets the current element, which
 * outlives a slice but not a modification. An element parameter is the first {@code length} bytes of its array.
 */
public final class SortedMultiset {
    private static final byte[] MIN_ELEMENT = {};
    private static final long ROOT_ID = 0;

    private final StageState state;
    private final StateTable nodes;
    private final ByteWriter rootKey = new ByteWriter();
    private final ByteWriter nodeKey = new ByteWriter();
    private final ByteWriter lastElement = new ByteWriter();

    /** A cursor for each level, starting with the root. Consecutive elements are often neighbours, and reuse it. */
    private final List<MultisetNode> path = new ArrayList<>();

    private final MultisetNode sibling;
    /** Serves the requests, which leave the selection and the current element alone. */
    private final MultisetNode probe;

    private MultisetNode leaf;
    private long leafId;
    private int leafIndex;

    public SortedMultiset(StageState state) {
        this.state = state;
        nodes = state.createTable(0, MultisetNode.FORMAT);
        sibling = new MultisetNode(state);
        probe = new MultisetNode(state);
        leaf = getCursor(0);
    }

    /** Selects the multiset of {@code key}, which it passes to {@link StateTable#shortenKey}. */
    public SortedMultiset select(ByteWriter key) {
        nodes.shortenKey(key, 0);
        if (!ByteRanges.areEqual(rootKey.array(), 0, rootKey.size(), key.array(), 0, key.size())) {
            rootKey.reset();
            rootKey.appendBytes(key.array(), 0, key.size());
            invalidatePath(0);
        }
        return this;
    }

    public long getTotalWeight() {
        return getRoot().getTotalWeight();
    }

    /** Returns the number of distinct elements, roughly if they span several nodes. */
    public long estimateElementCount() {
        return getRoot().estimateElementCount();
    }

    public long findWeight(byte[] element, int length) {
        MultisetNode node = getRoot();
        for (int depth = 1; !node.isLeaf(); depth++) {
            node = loadNode(node.getValue(node.findChildIndex(element, length)), getCursor(depth));
        }
        int index = node.search(0, element, length);
        return index < 0 ? 0 : node.getValue(index);
    }

    public long add(ByteWriter element, long weight) {
        return add(element.array(), element.size(), weight);
    }

    /** Adds a non-zero {@code weight} to that of {@code element}, and returns the sum, which must not be negative. */
    public long add(byte[] element, int length, long weight) {
        MultisetNode root = getRoot();
        long newWeight = addBelow(0, element, length, weight);
        if (root.size() > 0) {
            root.setTotalWeight(root.getTotalWeight() + weight);
        }
        if (root.needsSplit()) {
            invalidatePath(1);
            long childId = root.allocateNodeId();
            MultisetNode child = createNode(childId, getCursor(1));
            root.moveTail(0, child);
            root.markInner();
            root.insert(0, MIN_ELEMENT, 0, 0, childId);
            splitChild(root, 0, child);
        }
        return newWeight;
    }

    public boolean seekFirst() {
        return seekCeiling(MIN_ELEMENT, 0);
    }

    public boolean seekLast() {
        return seekBefore(getRoot(), ROOT_ID, 0, null, 0);
    }

    public boolean seekCeiling(byte[] bound, int length) {
        return seekAfter(getRoot(), ROOT_ID, 0, bound, length, true);
    }

    public boolean seekHigher(byte[] bound, int length) {
        return seekAfter(getRoot(), ROOT_ID, 0, bound, length, false);
    }

    public boolean seekLower(byte[] bound, int length) {
        return seekBefore(getRoot(), ROOT_ID, 0, bound, length);
    }

    public boolean seekNext() {
        if (leafIndex + 1 < getLeaf().size()) {
            leafIndex++;
            return true;
        }
        if (leafId == ROOT_ID) {
            return false;
        }
        copyElement(lastElement);
        boolean isFound = seekHigher(lastElement.array(), lastElement.size());
        lastElement.resetAndTrim();
        return isFound;
    }

    /** Returns the weight of the current element. */
    public long getWeight() {
        return getLeaf().getValue(leafIndex);
    }

    /** Appends the current element to {@code output}. */
    public void copyElement(ByteWriter output) {
        int offset = getLeaf().getElementOffset(leafIndex);
        int length = leaf.getElementLength(leafIndex);
        if (length == LongElements.REFERENCE_BYTES) {
            state.longElements().copyElement(leaf.bytes(), offset, output);
        } else {
            output.appendBytes(leaf.bytes(), offset, length);
        }
    }

    public StateTable table() {
        return nodes;
    }

    /** Returns whether the current element is the first of one of several leaves. */
    public boolean isAtLeafStart() {
        return leafIndex == 0 && leafId != ROOT_ID;
    }

    /**
     * Adds to {@code loader} the uncached nodes on the way to {@code element} in the multiset of {@code key}. Like the other
     * requests, it finds only those whose parents are cached, so it is repeated after they have been loaded.
     */
    public void requestElement(ByteWriter key, ByteWriter element, StateLoader loader) {
        requestLeaves(key, ROOT_ID, element.array(), element.size(), 1, loader);
    }

    public void requestFirstLeaves(ByteWriter key, int leafCount, StateLoader loader) {
        requestLeaves(key, ROOT_ID, MIN_ELEMENT, 0, leafCount, loader);
    }

    public void requestLastLeaf(ByteWriter key, StateLoader loader) {
        requestLeaves(key, ROOT_ID, null, 0, 1, loader);
    }

    /** Requests {@code leafCount} leaves of the selected multiset, starting with that of the current element. */
    public void requestFollowingLeaves(int leafCount, StateLoader loader) {
        copyElement(lastElement);
        requestLeaves(rootKey, ROOT_ID, lastElement.array(), lastElement.size(), leafCount, loader);
        lastElement.resetAndTrim();
    }

    /** Starts at the leaf of {@code bound}, or with null at the last one. Returns how many of {@code leafCount} remain. */
    private int requestLeaves(
            ByteWriter key, long nodeId, byte @Nullable [] bound, int length, int leafCount, StateLoader loader) {
        if (!nodes.hasUncachedKeys()) {
            return 0;
        }
        if (!nodes.findCached(toNodeKey(key, nodeId), probe.record())) {
            loader.addKey(nodes, toNodeKey(key, nodeId));
            return leafCount - 1;
        }
        if (probe.isLeaf()) {
            return leafCount - 1;
        }
        int firstIndex = bound == null ? probe.size() - 1 : probe.findChildIndex(bound, length);
        long[] childIds = new long[Math.min(leafCount, probe.size() - firstIndex)];
        Arrays.setAll(childIds, offset -> probe.getValue(firstIndex + offset));
        int remainingCount = leafCount;
        for (int i = 0; i < childIds.length && remainingCount > 0; i++) {
            remainingCount = requestLeaves(key, childIds[i], bound, length, remainingCount, loader);
        }
        return remainingCount;
    }

    private ByteWriter toNodeKey(ByteWriter key, long nodeId) {
        if (nodeId == ROOT_ID) {
            return key;
        }
        nodeKey.reset();
        nodeKey.appendBytes(key.array(), 0, key.size());
        nodeKey.writeLong(nodeId);
        nodes.shortenKey(nodeKey, 0);
        return nodeKey;
    }

    private long addBelow(int depth, byte[] element, int length, long weight) {
        MultisetNode node = path.get(depth);
        if (node.isLeaf()) {
            return addToLeaf(node, element, length, weight);
        }
        int index = node.findChildIndex(element, length);
        MultisetNode child = loadNode(node.getValue(index), getCursor(depth + 1));
        long newWeight = addBelow(depth + 1, element, length, weight);
        if (child.size() == 0) {
            // Only empty nodes are removed: merging sparse ones would dirty their neighbours too.
            node.remove(index);
            invalidatePath(depth + 1);
        } else if (child.needsSplit()) {
            splitChild(node, index, child);
        }
        return newWeight;
    }

    private long addToLeaf(MultisetNode node, byte[] element, int length, long weight) {
        int index = node.search(0, element, length);
        long oldWeight = index >= 0 ? node.getValue(index) : 0;
        checkState(
                weight != 0 && oldWeight + weight >= 0, "cannot add weight %s to multiplicity %s", weight, oldWeight);
        if (oldWeight + weight == 0) {
            node.remove(index);
        } else if (index >= 0) {
            node.setValue(index, oldWeight + weight);
        } else if (LongElements.isLong(length)) {
            node.insert(
                    -index - 1, state.longElements().store(element, length), 0, LongElements.REFERENCE_BYTES, weight);
        } else {
            node.insert(-index - 1, element, 0, length, weight);
        }
        return oldWeight + weight;
    }

    private void splitChild(MultisetNode parent, int index, MultisetNode child) {
        long siblingId = getRoot().allocateNodeId();
        child.moveTail(child.size() / 2, createNode(siblingId, sibling));
        int offset = sibling.getElementOffset(0);
        int length = sibling.getElementLength(0);
        state.longElements().retain(sibling.bytes(), offset, length);
        parent.insert(index + 1, sibling.bytes(), offset, length, siblingId);
        sibling.record().invalidate();
    }

    private boolean seekAfter(
            MultisetNode node, long nodeId, int depth, byte[] bound, int length, boolean isInclusive) {
        if (node.isLeaf()) {
            int found = node.search(0, bound, length);
            return setCurrent(node, nodeId, found < 0 ? -found - 1 : isInclusive ? found : found + 1);
        }
        for (int index = node.findChildIndex(bound, length); index < node.size(); index++) {
            long childId = node.getValue(index);
            if (seekAfter(loadNode(childId, getCursor(depth + 1)), childId, depth + 1, bound, length, isInclusive)) {
                return true;
            }
        }
        return false;
    }

    private boolean seekBefore(MultisetNode node, long nodeId, int depth, byte @Nullable [] bound, int length) {
        if (node.isLeaf()) {
            int found = bound == null ? node.size() : node.search(0, bound, length);
            return setCurrent(node, nodeId, found < 0 ? -found - 2 : found - 1);
        }
        for (int index = bound == null ? node.size() - 1 : node.findChildIndex(bound, length); index >= 0; index--) {
            long childId = node.getValue(index);
            if (seekBefore(loadNode(childId, getCursor(depth + 1)), childId, depth + 1, bound, length)) {
                return true;
            }
        }
        return false;
    }

    private boolean setCurrent(MultisetNode node, long nodeId, int index) {
        leaf = node;
        leafId = nodeId;
        leafIndex = index;
        return index >= 0 && index < node.size();
    }

    private MultisetNode getRoot() {
        return loadNode(ROOT_ID, path.getFirst());
    }

    private MultisetNode getLeaf() {
        return leaf.record().isValid() ? leaf : loadNode(leafId, leaf);
    }

    private void invalidatePath(int fromDepth) {
        for (int depth = fromDepth; depth < path.size(); depth++) {
            path.get(depth).record().invalidate();
        }
    }

    private MultisetNode getCursor(int depth) {
        if (depth == path.size()) {
            path.add(new MultisetNode(state));
        }
        return path.get(depth);
    }

    private MultisetNode createNode(long nodeId, MultisetNode cursor) {
        cursor.nodeId = nodeId;
        nodes.findAbsent(toNodeKey(rootKey, nodeId), cursor.record());
        return cursor;
    }

    private MultisetNode loadNode(long nodeId, MultisetNode cursor) {
        if (cursor.nodeId == nodeId && cursor.record().isValid()) {
            return cursor;
        }
        cursor.nodeId = nodeId;
        nodes.find(toNodeKey(rootKey, nodeId), cursor.record());
        return cursor;
    }
}
