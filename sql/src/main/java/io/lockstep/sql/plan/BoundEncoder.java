package io.lockstep.sql.plan;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.expression.Expression;
import io.lockstep.storage.KeyCodec;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes one end of the key ranges of an {@link AccessPath}, whose values are evaluated in a context of type {@code C}. */
public final class BoundEncoder<C> {
    /** Evaluates the values of the bound. */
    public interface ValueWriter<C> {
        /** Appends value {@code index} in the order of {@code column}, or returns false if it is null. */
        boolean tryWriteValue(int index, SortKey column, C context, ByteWriter key);
    }

    private final AccessPath path;
    private final AccessPath.@Nullable Bound bound;
    private final boolean isStart;
    private final ValueWriter<C> values;

    public BoundEncoder(AccessPath path, boolean isStart, Function<List<Expression>, ValueWriter<C>> compiler) {
        this.path = path;
        this.bound = isStart ? path.start() : path.end();
        this.isStart = isStart;
        this.values = compiler.apply(bound == null ? List.of() : bound.values());
    }

    /** Turns the encoded prefix in {@code key} into the bound. Returns false if a null value makes the range empty. */
    public boolean tryEncode(C context, ByteWriter key) {
        if (bound == null) {
            encodeOpenBound(key);
            return true;
        }
        int valueCount = 0;
        while (valueCount < bound.values().size()
                && values.tryWriteValue(
                        valueCount, path.keys().get(path.prefix().size() + valueCount), context, key)) {
            valueCount++;
        }
        if (valueCount == 0) {
            return false;
        }
        // After a null, only rows that an earlier column already decides can match.
        boolean isInclusive =
                bound.isInclusive() && valueCount == bound.values().size();
        if (isInclusive != isStart) {
            advanceToPrefixEnd(key);
        }
        return true;
    }

    /** A bound on the other side excludes the nulls of the bounded column. */
    private void encodeOpenBound(ByteWriter key) {
        boolean excludesNulls = (path.start() != null || path.end() != null)
                && path.keys().get(path.prefix().size()).nullsFirst() == isStart;
        if (excludesNulls) {
            KeyCodec.writeValue(key, null, false, isStart);
        }
        if (!isStart && key.size() == 0) {
            key.writeBytes(KeyRange.ALL.end());
        } else if (excludesNulls == isStart) {
            advanceToPrefixEnd(key);
        }
    }

    /** Like {@link KeyCodec#prefixEnd}, in place. No encoded value starts with 0xFF. */
    private static void advanceToPrefixEnd(ByteWriter key) {
        while (++key.array()[key.size() - 1] == 0) {
            key.setSize(key.size() - 1);
        }
    }
}
