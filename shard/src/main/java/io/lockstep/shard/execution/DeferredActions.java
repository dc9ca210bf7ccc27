package io.lockstep.shard.execution;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.function.IntPredicate;

/** The referential actions and checks that wait for the end of their statement, in the order of their writes. */
final class DeferredActions {
    enum Kind {
        /** The after image is a child, whose parent must exist. */
        REQUIRE_PARENT,
        /** The before image is a parent, whose children are deleted too. */
        DELETE_CHILDREN,
        /** The before image is a parent, which must have no children. */
        FORBID_CHILDREN
    }

    private final ObjectArrayList<Kind> kinds = new ObjectArrayList<>();
    private final ObjectArrayList<CompiledTable.Reference> references = new ObjectArrayList<>();
    private final LongArrayList positions = new LongArrayList();

    /** Adds an action for the change at {@code position} of the write set. */
    void add(Kind kind, CompiledTable.Reference reference, long position) {
        kinds.add(kind);
        references.add(reference);
        positions.add(position);
    }

    int size() {
        return positions.size();
    }

    Kind getKind(int index) {
        return kinds.get(index);
    }

    CompiledTable.Reference getReference(int index) {
        return references.get(index);
    }

    long getPosition(int index) {
        return positions.getLong(index);
    }

    /** Returns the number of actions for the changes before {@code position}. */
    int countBefore(long position) {
        int count = size();
        while (count > 0 && getPosition(count - 1) >= position) {
            count--;
        }
        return count;
    }

    /** Removes those actions from {@code startIndex} on whose index satisfies {@code isDone}. */
    void removeIf(int startIndex, IntPredicate isDone) {
        int keptCount = startIndex;
        for (int index = startIndex; index < size(); index++) {
            if (!isDone.test(index)) {
                kinds.set(keptCount, getKind(index));
                references.set(keptCount, getReference(index));
                positions.set(keptCount++, getPosition(index));
            }
        }
        truncate(keptCount);
    }

    void truncate(int count) {
        kinds.size(count);
        references.size(count);
        positions.size(count);
    }
}
