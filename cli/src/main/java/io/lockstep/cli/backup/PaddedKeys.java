package io.lockstep.cli.backup;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.storage.KeyCodec;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Separates unique keys that differed only in the trailing spaces of a {@code char(n)} value. Casts of feature version 1 stored
 * such values, and a backup's text pads them alike. Not thread-safe.
 */
final class PaddedKeys {
    /** The indexes are those of a row's visible columns. */
    private record UniqueKey(int[] fields, int paddedField, Set<HashCode> seenHashes) {}

    private final List<UniqueKey> keys;
    private long changedRowCount;

    PaddedKeys(Table table) {
        List<Integer> visibleColumns = table.getVisibleColumns();
        keys = Stream.concat(
                        Stream.of(table.primaryKey()),
                        table.localIndexes().stream().filter(Index::isUnique).map(Index::getColumns))
                .flatMap(columns -> columns.stream()
                        .filter(column ->
                                hasPaddedText(table.columns().get(column).type()))
                        .limit(1)
                        .map(padded -> new UniqueKey(
                                columns.stream()
                                        .mapToInt(visibleColumns::indexOf)
                                        .toArray(),
                                visibleColumns.indexOf(padded),
                                new HashSet<>())))
                .toList();
    }

    boolean isEmpty() {
        return keys.isEmpty();
    }

    long getChangedRowCount() {
        return changedRowCount;
    }

    /** Appends spaces to the keys of {@code row} that an earlier row has. */
    void separateKeys(@Nullable Object[] row) {
        boolean isChanged = false;
        for (UniqueKey key : keys) {
            while (Arrays.stream(key.fields).allMatch(field -> row[field] != null)
                    && !key.seenHashes.add(Hashing.sha256().hashBytes(KeyCodec.encodeColumns(row, key.fields)))) {
                row[key.paddedField] += " ";
                isChanged = true;
            }
        }
        changedRowCount += isChanged ? 1 : 0;
    }

    private static boolean hasPaddedText(SqlType type) {
        return type.is(TypeKind.BPCHAR) && type.typmod() >= 0;
    }
}
