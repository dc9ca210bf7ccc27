package io.lockstep.audit;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The multiset difference between the rows that a replica serves and the expected rows. */
final class RowDifference {
    private static final int MAX_VALUE_LENGTH = 64;

    private final Map<ByteKey, Entry> entries = new TreeMap<>();

    /** A row that the replica has {@code surplus} times too often, or lacks if that is negative. */
    record Entry(Object[] row, long surplus) {
        String describe(List<SqlType> types, List<SortKey> keys) {
            return "key " + formatColumns(types, Lists.transform(keys, SortKey::column))
                    + (surplus < 0 ? ": missing row " : ": unexpected row ")
                    + formatColumns(types, Plans.getOrdinals(types.size()));
        }

        private String formatColumns(List<SqlType> types, List<Integer> columns) {
            return columns.stream()
                    .map(column -> row[column] == null
                            ? "NULL"
                            : TextFormat.format(row[column], types.get(column), ZoneOffset.UTC))
                    .map(text -> CharMatcher.javaIsoControl()
                            .replaceFrom(Ascii.truncate(text, MAX_VALUE_LENGTH, "..."), ' '))
                    .collect(Collectors.joining(", ", "(", ")"));
        }
    }

    void addActualRow(Object[] row) {
        addEntry(new Entry(row, 1));
    }

    void addExpectedRow(Object[] row) {
        addEntry(new Entry(row, -1));
    }

    Collection<Entry> listEntries() {
        return entries.values();
    }

    private void addEntry(Entry entry) {
        entries.merge(new ByteKey(KeyCodec.encode(entry.row())), entry, (first, second) -> {
            long surplus = first.surplus() + second.surplus();
            return surplus == 0 ? null : new Entry(first.row(), surplus);
        });
    }
}
