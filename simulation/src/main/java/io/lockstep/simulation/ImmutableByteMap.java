package io.lockstep.simulation;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateReader;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A persistent sorted map (a treap), so that a snapshot or a crash point of a state store costs one reference. */
final class ImmutableByteMap implements StateReader {
    static final ImmutableByteMap EMPTY = new ImmutableByteMap(null);

    private final @Nullable TreeNode root;

    private record TreeNode(
            byte[] key,
            byte[] value,
            int priority,
            @Nullable TreeNode left,
            @Nullable TreeNode right) {
        TreeNode withChildren(@Nullable TreeNode newLeft, @Nullable TreeNode newRight) {
            return new TreeNode(key, value, priority, newLeft, newRight);
        }

        boolean isBelow(byte[] bound) {
            return Arrays.compareUnsigned(key, bound) < 0;
        }
    }

    private ImmutableByteMap(@Nullable TreeNode root) {
        this.root = root;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        TreeNode node = root;
        while (node != null && !Arrays.equals(node.key, key)) {
            node = node.isBelow(key) ? node.right : node.left;
        }
        return node == null ? null : node.value.clone();
    }

    @Override
    public void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
        visitRange(root, from, to, reverse, visitor);
    }

    ImmutableByteMap withEntry(byte[] key, byte[] value) {
        int priority = HashCommon.murmurHash3(Arrays.hashCode(key));
        TreeNode node = new TreeNode(key, value, priority, null, null);
        return new ImmutableByteMap(
                merge(merge(keepBelow(root, key), node), keepFrom(root, KeyCodec.getSuccessor(key))));
    }

    ImmutableByteMap withoutKey(byte[] key) {
        return withoutRange(key, KeyCodec.getSuccessor(key));
    }

    ImmutableByteMap withoutRange(byte[] from, byte[] to) {
        checkArgument(Arrays.compareUnsigned(from, to) <= 0, "the range ends before it starts");
        return new ImmutableByteMap(merge(keepBelow(root, from), keepFrom(root, to)));
    }

    private static boolean visitRange(
            @Nullable TreeNode node, byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
        if (node == null) {
            return true;
        }
        if (node.isBelow(from)) {
            return visitRange(node.right, from, to, reverse, visitor);
        }
        if (!node.isBelow(to)) {
            return visitRange(node.left, from, to, reverse, visitor);
        }
        return visitRange(reverse ? node.right : node.left, from, to, reverse, visitor)
                && visitor.visit(node.key, node.value)
                && visitRange(reverse ? node.left : node.right, from, to, reverse, visitor);
    }

    private static @Nullable TreeNode keepBelow(@Nullable TreeNode node, byte[] bound) {
        if (node == null) {
            return null;
        }
        return node.isBelow(bound)
                ? node.withChildren(node.left, keepBelow(node.right, bound))
                : keepBelow(node.left, bound);
    }

    private static @Nullable TreeNode keepFrom(@Nullable TreeNode node, byte[] bound) {
        if (node == null) {
            return null;
        }
        return node.isBelow(bound)
                ? keepFrom(node.right, bound)
                : node.withChildren(keepFrom(node.left, bound), node.right);
    }

    private static @Nullable TreeNode merge(@Nullable TreeNode low, @Nullable TreeNode high) {
        if (low == null || high == null) {
            return low == null ? high : low;
        }
        return low.priority > high.priority
                ? low.withChildren(low.left, merge(low.right, high))
                : high.withChildren(merge(low, high.left), high.right);
    }
}
