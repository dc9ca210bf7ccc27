package io.lockstep.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import io.lockstep.protocol.view.SampledRow;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The multiset difference between the rows that a replica serves and the expected rows. */
final class RowDifference {
    /** Each worker limits only its own part of the sample. */
    private static final int MAX_ROW_BYTES = 2 << 20;

    private final Map<Long, Long> surplusesByHash = new LinkedHashMap<>();
    private final Map<Long, byte[]> rowsByHash = new HashMap<>();

    private long rowBytes;

    /** A row that the replica has {@code surplus} times too often, or lacks if that is negative. */
    record Entry(Object[] row, long surplus) {
        String describe(List<SqlType> types, List<SortKey> keys) {
            return "key " + formatColumns(types, Lists.transform(keys, SortKey::column))
                    + (surplus < 0 ? ": missing row " : ": unexpected row ")
                    + formatColumns(types, Plans.getOrdinals(types.size()))
                    + (row.length > types.size() ? " under a wrong index key" : "");
        }

        private String formatColumns(List<SqlType> types, List<Integer> columns) {
            return columns.stream()
                    .map(column -> row[column] == null
                            ? "NULL"
                            : TextFormat.format(row[column], types.get(column), ZoneOffset.UTC))
                    .map(text -> CharMatcher.javaIsoControl()
                            .replaceFrom(Ascii.truncate(text, SampledRow.MAX_VALUE_LENGTH, "..."), ' '))
                    .collect(Collectors.joining(", ", "(", ")"));
        }
    }

    void addActualRow(SampledRow row) {
        addSurplus(row, 1);
    }

    void addExpectedRow(SampledRow row) {
        addSurplus(row, -1);
    }

    /** Returns the differing rows whose values the sample has, in the order of those values. */
    List<Entry> listEntries() {
        return surplusesByHash.entrySet().stream()
                .filter(entry -> rowsByHash.containsKey(entry.getKey()))
                .map(entry ->
                        new Entry(RowCodec.decode(requireNonNull(rowsByHash.get(entry.getKey()))), entry.getValue()))
                .sorted(Comparator.comparing(entry -> new ByteKey(KeyCodec.encode(entry.row()))))
                .toList();
    }

    /** Returns the number of the other differing rows. */
    long countUnlistedRows() {
        return surplusesByHash.entrySet().stream()
                .filter(entry -> !rowsByHash.containsKey(entry.getKey()))
                .mapToLong(entry -> Math.abs(entry.getValue()))
                .sum();
    }

    private void addSurplus(SampledRow row, long surplus) {
        if (surplusesByHash.merge(row.hash(), surplus, Long::sum) == 0) {
            surplusesByHash.remove(row.hash());
            byte[] removed = rowsByHash.remove(row.hash());
            rowBytes -= removed == null ? 0 : removed.length;
        } else if (row.shortenedRow() != null
                && rowBytes < MAX_ROW_BYTES
                && rowsByHash.putIfAbsent(row.hash(), row.shortenedRow()) == null) {
            rowBytes += row.shortenedRow().length;
        }
    }
}
