package io.lockstep.protocol.layout;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.SortKey;
import java.util.List;

/**
 * How an index that is sorted or filtered by columns of lookups stores its rows. Its keys are a <em>prefix</em> from the spine, the
 * <em>joined keys</em>, and a <em>suffix</em> from the spine. The rows with the same prefix and {@code groupColumns} are a
 * <em>group</em>, and have the same joined keys and the same result of the layout's filter. A large group is stored
 * without its joined keys. While it passes the filter, one group entry gives its position in the index. The last spine
 * column is the {@link RowKind}. See journal/design/joined-sort-keys.md.
 *
 * @param prefixLength at least 1
 * @param joinedKeys over the combined row; empty if the index is only filtered
 * @param groupColumns the spine columns besides the prefix on which the joined keys and the filter depend
 */
public record Grouping(int prefixLength, List<Expression> joinedKeys, List<Integer> groupColumns) {
    /** No encoded value starts with this byte, so the stored keys of the other kinds precede all index keys. */
    private static final byte GROUP_MARKER = 0;

    /** What a spine row is. */
    public enum RowKind {
        /** Its key is the prefix, the joined keys and the group columns. It is no row of the view. */
        GROUP_ENTRY(Plan.TagLargeGroups.SUMMARY_TAG),
        /** Its key is the prefix, the group columns and the suffix. */
        GROUP_ROW(1),
        /** Its key is the prefix and the suffix. A prefix has few such rows, which the read sorts. */
        UNSORTED_ROW(2),
        /** Its key is the index key. */
        FLAT_ROW(3);

        private final byte code;

        RowKind(int code) {
            this.code = (byte) code;
        }

        /** Returns the stored value, which is also the index of this constant in {@link #values}. */
        public byte getCode() {
            return code;
        }

        /** Returns the bytes before the stored keys of this kind. For {@link #FLAT_ROW}, it is only their lower bound. */
        public byte[] createKeyPrefix() {
            return new byte[] {GROUP_MARKER, code};
        }
    }

    /** Returns how many leading index keys the rows of a group have in common. */
    public int getCommonKeyCount() {
        return prefixLength + joinedKeys.size();
    }

    /** Returns the columns of the stored key of a row of {@code kind}. */
    public List<SortKey> listStoredKeys(RowKind kind, List<SortKey> indexKeys) {
        List<SortKey> groupKeys = Lists.transform(groupColumns, SortKey::ascending);
        return switch (kind) {
            case GROUP_ENTRY ->
                ImmutableList.copyOf(Iterables.concat(indexKeys.subList(0, getCommonKeyCount()), groupKeys));
            case GROUP_ROW ->
                ImmutableList.copyOf(Iterables.concat(
                        indexKeys.subList(0, prefixLength),
                        groupKeys,
                        indexKeys.subList(getCommonKeyCount(), indexKeys.size())));
            case UNSORTED_ROW ->
                ImmutableList.copyOf(Iterables.concat(
                        indexKeys.subList(0, prefixLength), indexKeys.subList(getCommonKeyCount(), indexKeys.size())));
            case FLAT_ROW -> indexKeys;
        };
    }
}
