package io.lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.protocol.cluster.LockId;
import io.lockstep.protocol.shard.Fence;
import io.lockstep.runtime.Cancellable;
import io.lockstep.shard.execution.RemoteReferences;
import io.lockstep.storage.ByteSlice;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One leader's locks on parent keys, wherever their rows are. A transaction that outlasts a task of the loop shares the keys that
 * its children reference, and one that removes a key has a {@link Fence} on every shard. The two exclude each other. Keys are
 * compared by a hash, whose collisions only cause a wait. See docs/constraints.md.
 */
final class ReferenceLocks {
    /** {@code keyHashes} is null if the fence covers its whole table. */
    private record HeldFence(Fence fence, @Nullable LongSet keyHashes) {
        boolean coversAny(LongList hashes) {
            return hashes.longStream()
                    .anyMatch(hash -> hash >>> Integer.SIZE == fence.storageId()
                            && (keyHashes == null || keyHashes.contains(hash)));
        }
    }

    /** The locks of one shard transaction. */
    private static final class Holder {
        final LockId.Rows id;
        final long ownerId;
        final LongList referenceHashes = new LongArrayList();
        final List<HeldFence> fences = new ArrayList<>(0);
        final List<Runnable> releaseListeners = new ArrayList<>(0);

        /** A prepare entry does not list its references. */
        boolean hasUnknownReferences;

        Holder(LockId.Rows id, long ownerId) {
            this.id = id;
            this.ownerId = ownerId;
        }

        boolean belongsTo(LockId.Rows otherId, long otherOwnerId) {
            return id.equals(otherId)
                    || (ownerId != 0 && ownerId == otherOwnerId && id.clientId() == otherId.clientId());
        }
    }

    private final Map<LockId.Rows, Holder> holders = new LinkedHashMap<>();
    private final Set<Holder> fenceHolders = new LinkedHashSet<>();
    private final Consumer<List<Fence>> fenceEndListener;

    ReferenceLocks(Consumer<List<Fence>> fenceEndListener) {
        this.fenceEndListener = fenceEndListener;
    }

    /** Returns the other transactions whose fences forbid {@code references}. */
    List<LockId.Rows> listFenceHolders(LockId.Rows id, long ownerId, RemoteReferences references) {
        if (fenceHolders.isEmpty() || references.size() == 0) {
            return List.of();
        }
        LongList hashes = new LongArrayList();
        addHashes(references, hashes);
        return fenceHolders.stream()
                .filter(holder -> !holder.belongsTo(id, ownerId)
                        && holder.fences.stream()
                                .anyMatch(fence -> fence.coversAny(hashes) && !isAwaitedBy(fence, id, ownerId)))
                .map(holder -> holder.id)
                .toList();
    }

    /** A fence that still waits for a transaction does not block it, since it will see all of its children. */
    private boolean isAwaitedBy(HeldFence fence, LockId.Rows id, long ownerId) {
        return holders.values().stream()
                .anyMatch(holder -> holder.belongsTo(id, ownerId) && fence.coversAny(holder.referenceHashes));
    }

    /** Requires that {@link #listFenceHolders} has found none within this task. */
    void addReferences(LockId.Rows id, long ownerId, RemoteReferences references) {
        addHashes(references, getOrAddHolder(id, ownerId).referenceHashes);
    }

    /**
     * Adds {@code fences}, which block new references at once, and returns the other transactions that still share one of
     * their keys. The caller must repeat the call until there are none.
     */
    List<LockId.Rows> addFences(LockId.Rows id, long ownerId, List<Fence> fences) {
        Holder owner = getOrAddHolder(id, ownerId);
        List<HeldFence> added = fences.stream().map(ReferenceLocks::hashFence).toList();
        for (HeldFence fence : added) {
            owner.fences.removeIf(
                    held -> held.fence.storageId() == fence.fence.storageId() && hasSameKeys(held.fence, fence.fence));
            owner.fences.add(fence);
            fenceHolders.add(owner);
        }
        return holders.values().stream()
                .filter(holder -> !holder.belongsTo(id, ownerId)
                        && (holder.hasUnknownReferences
                                || added.stream().anyMatch(fence -> fence.coversAny(holder.referenceHashes))))
                .map(holder -> holder.id)
                .toList();
    }

    /** Takes the locks of a prepare entry of an earlier leader. */
    void restorePrepare(LockId.Rows id, List<Fence> fences) {
        var _ = addFences(id, 0, fences);
        getOrAddHolder(id, 0).hasUnknownReferences = true;
    }

    List<Fence> listFences(Stream<LockId.Rows> ids) {
        return fenceHolders.isEmpty()
                ? List.of()
                : ids.map(holders::get)
                        .filter(Objects::nonNull)
                        .flatMap(holder -> holder.fences.stream())
                        .map(HeldFence::fence)
                        .toList();
    }

    /** {@code listener} runs within {@link #release}. */
    Cancellable addReleaseListener(LockId.Rows holderId, Runnable listener) {
        List<Runnable> listeners = requireNonNull(holders.get(holderId)).releaseListeners;
        listeners.add(listener);
        return () -> listeners.remove(listener);
    }

    boolean isContended(LockId.Rows id) {
        Holder holder = holders.get(id);
        return holder != null && !holder.releaseListeners.isEmpty();
    }

    void release(LockId.Rows id) {
        Holder holder = holders.isEmpty() ? null : holders.remove(id);
        if (holder != null) {
            if (fenceHolders.remove(holder)) {
                fenceEndListener.accept(Lists.transform(holder.fences, HeldFence::fence));
            }
            List.copyOf(holder.releaseListeners).forEach(Runnable::run);
        }
    }

    private Holder getOrAddHolder(LockId.Rows id, long ownerId) {
        return holders.computeIfAbsent(id, _ -> new Holder(id, ownerId));
    }

    private static boolean hasSameKeys(Fence left, Fence right) {
        return (left.primaryKeys() == null || right.primaryKeys() == null)
                ? left.primaryKeys() == null && right.primaryKeys() == null
                : Arrays.deepEquals(
                        left.primaryKeys().toArray(), right.primaryKeys().toArray());
    }

    private static HeldFence hashFence(Fence fence) {
        return new HeldFence(
                fence,
                fence.primaryKeys() == null
                        ? null
                        : LongOpenHashSet.toSet(fence.primaryKeys().stream()
                                .mapToLong(key -> computeHash(fence.storageId(), key, 0, key.length))));
    }

    private static void addHashes(RemoteReferences references, LongList hashes) {
        for (int index = 0; index < references.size(); index++) {
            ByteSlice key = references.getCacheKey(index);
            hashes.add(computeHash(
                    RemoteReferences.getStorageId(key),
                    key.array(),
                    key.offset() + RemoteReferences.PRIMARY_KEY_OFFSET,
                    key.length() - RemoteReferences.PRIMARY_KEY_OFFSET));
        }
    }

    /** The upper half is the storage id. */
    private static long computeHash(int storageId, byte[] primaryKey, int offset, int length) {
        return (long) storageId << Integer.SIZE
                | Integer.toUnsignedLong((int) KeyCodec.hash(primaryKey, offset, length));
    }
}
