package io.lockstep.protocol.layout;

import com.google.common.primitives.Ints;
import io.lockstep.storage.FieldHashes;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Computes what one row adds to a {@link ChecksumTerm}, from its stored form or from a table row. All sums wrap around. Thread-safe. */
public final class TermHasher {
    private enum ColumnRole {
        IGNORED,
        IDENTIFYING,
        ADDITIVE
    }

    private final ChecksumTerm term;
    private final int[] identifyingColumns;
    private final ColumnRole[] rolesByColumn;

    public TermHasher(ChecksumTerm term) {
        this.term = term;
        identifyingColumns = Ints.toArray(term.identifyingColumns());
        int columnCount = 1
                + Math.max(
                        term.summands().isEmpty()
                                ? -1
                                : term.summands().getLast().column(),
                        Arrays.stream(identifyingColumns).max().orElse(-1));
        rolesByColumn = new ColumnRole[columnCount];
        Arrays.fill(rolesByColumn, ColumnRole.IGNORED);
        term.identifyingColumns().forEach(column -> rolesByColumn[column] = ColumnRole.IDENTIFYING);
        term.summands().forEach(summand -> rolesByColumn[summand.column()] = ColumnRole.ADDITIVE);
    }

    /** Takes the encoded key, which a spine row ignores, and the other columns of a stored row. */
    public long hashStoredRow(byte[] bytes, int keyStart, int keyEnd, int rowStart, int rowEnd) {
        long hashSum = term.keyColumnCount() == 0 ? 0 : KeyCodec.hash(bytes, keyStart, keyEnd - keyStart);
        long factor = term.summands().isEmpty() ? 1 : 0;
        for (int column = term.keyColumnCount(), field = rowStart;
                column < rolesByColumn.length && field < rowEnd;
                column++) {
            if (rolesByColumn[column] == ColumnRole.IDENTIFYING) {
                hashSum += FieldHashes.hashField(column, bytes, field);
            } else if (rolesByColumn[column] == ColumnRole.ADDITIVE) {
                factor += getCoefficient(column) * readWrappedInteger(bytes, field);
            }
            field = RowCodec.skipField(bytes, field);
        }
        return finishHash(hashSum) * factor;
    }

    /** Takes the outputs of {@link ChecksumTerm#source} for a row that passes its filter. */
    public long hashSourceRow(@Nullable Object[] outputs) {
        int keyCount = term.keyColumnCount();
        Object[] key = Arrays.copyOf(outputs, keyCount);
        if (Arrays.asList(key).contains(null)) {
            // A lookup does not store a row that nothing can reference.
            return 0;
        }
        long hashSum = keyCount == 0 ? 0 : KeyCodec.hash(KeyCodec.encode(key));
        for (int index = keyCount; index < identifyingColumns.length; index++) {
            hashSum += FieldHashes.hashValue(identifyingColumns[index], outputs[index]);
        }
        long factor = term.summands().isEmpty() ? 1 : 0;
        int index = identifyingColumns.length;
        for (ChecksumTerm.Summand summand : term.summands()) {
            if (Boolean.TRUE.equals(outputs[index]) && outputs[index + 1] != null) {
                factor += getCoefficient(summand.column()) * (summand.isCount() ? 1 : (Long) outputs[index + 1]);
            }
            index += 2;
        }
        return finishHash(hashSum) * factor;
    }

    /** Both factors are odd, so no change of one value is lost in the product. */
    private long finishHash(long hashSum) {
        return HashCommon.murmurHash3(hashSum + getCoefficient(~term.channel())) | 1;
    }

    private static long getCoefficient(long number) {
        return HashCommon.murmurHash3(number) | 1;
    }

    /** The sum of {@code bigint}s is a {@code numeric}, and that of no values is null. */
    private static long readWrappedInteger(byte[] bytes, int field) {
        if (RowCodec.isLong(bytes, field)) {
            return RowCodec.readLong(bytes, field);
        }
        int start = RowCodec.payloadOffset(bytes, field);
        int end = RowCodec.skipField(bytes, field);
        boolean isNegative = start < end && bytes[start] == '-';
        long magnitude = 0;
        for (int digit = isNegative ? start + 1 : start; digit < end; digit++) {
            magnitude = 10 * magnitude + bytes[digit] - '0';
        }
        return isNegative ? -magnitude : magnitude;
    }
}
