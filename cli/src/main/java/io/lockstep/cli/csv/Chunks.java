package io.lockstep.cli.csv;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Ints;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides a file into chunks. The same file always gives the same chunks. For a table that references itself, each
 * chunk is one transaction, and extends to the parents of its rows.
 */
final class Chunks {
    private static final int TARGET_CHARACTERS = 2 << 20;

    /** Bounds the command's memory. A longer chunk would approach the size limit of a transaction. */
    private static final int MAX_CHARACTERS = 32 << 20;

    private static final int TARGET_TRANSACTION_ROWS = 16_384;

    /** Consecutive rows. */
    record Chunk(int index, List<CsvFile.Row> rows) {}

    private final List<ForeignKey> selfReferences;

    /** The lines after a child, up to and including that of its parent. No chunk begins in them. */
    private final RangeSet<Long> forwardReferenceLines = TreeRangeSet.create();

    Chunks(CsvFile file, Table table, RowConverter converter) throws IOException {
        selfReferences = table.foreignKeys().stream()
                .filter(key -> key.parentTableId() == table.id())
                .toList();
        if (hasSelfReferences()) {
            findForwardReferences(file, table, converter);
        }
    }

    boolean hasSelfReferences() {
        return !selfReferences.isEmpty();
    }

    Iterator<Chunk> splitRows(Stream<CsvFile.Row> source) {
        PeekingIterator<CsvFile.Row> rows = Iterators.peekingIterator(source.iterator());
        return IntStream.iterate(0, _ -> rows.hasNext(), index -> index + 1)
                .mapToObj(index -> new Chunk(index, readRows(rows)))
                .iterator();
    }

    private List<CsvFile.Row> readRows(PeekingIterator<CsvFile.Row> source) {
        List<CsvFile.Row> rows = new ArrayList<>();
        for (long characterCount = 0; characterCount < MAX_CHARACTERS && source.hasNext(); ) {
            boolean isFull = characterCount >= TARGET_CHARACTERS
                    || (hasSelfReferences() && rows.size() >= TARGET_TRANSACTION_ROWS);
            if (isFull
                    && !forwardReferenceLines.contains(
                            requireNonNull(source.peek()).lineNumber())) {
                break;
            }
            rows.add(source.next());
            for (String field : rows.getLast().fields()) {
                characterCount += field == null ? 1 : field.length() + 1;
            }
        }
        return rows;
    }

    /** A hash collision only lengthens a chunk. */
    private void findForwardReferences(CsvFile file, Table table, RowConverter converter) throws IOException {
        Long2LongOpenHashMap firstChildLinesByHash = new Long2LongOpenHashMap();
        try (Stream<CsvFile.Row> rows = file.readDataRows()) {
            rows.forEachOrdered(row -> {
                Object[] values = converter.convert(row);
                long line = row.lineNumber();
                for (ForeignKey key : selfReferences) {
                    hashKey(values, key.listParentColumns(table))
                            .ifPresent(hash -> forwardReferenceLines.add(
                                    Range.openClosed(firstChildLinesByHash.getOrDefault(hash, line), line)));
                }
                for (ForeignKey key : selfReferences) {
                    hashKey(values, key.columns()).ifPresent(hash -> firstChildLinesByHash.putIfAbsent(hash, line));
                }
            });
        }
    }

    private static OptionalLong hashKey(Object[] values, List<Integer> columns) {
        return columns.stream().anyMatch(column -> values[column] == null)
                ? OptionalLong.empty()
                : OptionalLong.of(KeyCodec.hash(KeyCodec.encodeColumns(values, Ints.toArray(columns))));
    }
}
