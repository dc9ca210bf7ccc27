package io.lockstep.cli.follow;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The net effect of a series of changes on one table: the last version of each row and the deleted keys or, without a primary key, the change in the count of each distinct row. */
final class TableChanges {
    private final SourceTable table;
    private final int[] keyIndexes;
    private final Map<List<String>, Row> rowsByKey = new HashMap<>();
    private final Set<List<String>> deletedKeys = new HashSet<>();
    private final Map<List<@Nullable String>, Integer> countChangesByRow = new HashMap<>();

    TableChanges(SourceTable table) {
        this.table = table;
        keyIndexes = table.listKeyIndexes();
    }

    SourceTable table() {
        return table;
    }

    Map<List<String>, Row> rowsByKey() {
        return rowsByKey;
    }

    Set<List<String>> deletedKeys() {
        return deletedKeys;
    }

    /** The rows have {@linkplain Row#normalizeValues normalized} values, and no change is 0. */
    Map<List<@Nullable String>, Integer> countChangesByRow() {
        return countChangesByRow;
    }

    /** Returns the old key of an update that changes the key and leaves values out that no earlier change here has, or null. */
    @Nullable
    List<String> findKeyOfMovedValues(PgOutput.Change change) {
        if (change.oldRow() == null
                || change.newRow() == null
                || change.newRow().isComplete()) {
            return null;
        }
        List<String> oldKey = change.oldRow().selectKey(keyIndexes);
        return oldKey.equals(change.newRow().selectKey(keyIndexes))
                        || change.newRow().completeFrom(rowsByKey.get(oldKey)).isComplete()
                ? null
                : oldKey;
    }

    void changeCount(@Nullable Row row, int change) {
        if (row != null) {
            countChangesByRow.merge(
                    row.normalizeValues(table), change, (first, second) -> first + second == 0 ? null : first + second);
        }
    }

    void addChange(@Nullable Row oldRow, @Nullable Row newRow) {
        if (!table.hasKey()) {
            changeCount(oldRow, -1);
            changeCount(newRow, 1);
            return;
        }
        Row previous = null;
        if (oldRow != null) {
            List<String> oldKey = oldRow.selectKey(keyIndexes);
            previous = rowsByKey.remove(oldKey);
            deletedKeys.add(oldKey);
        }
        if (newRow != null) {
            List<String> key = newRow.selectKey(keyIndexes);
            deletedKeys.remove(key);
            rowsByKey.put(key, newRow.completeFrom(oldRow == null ? rowsByKey.get(key) : previous));
        }
    }
}
