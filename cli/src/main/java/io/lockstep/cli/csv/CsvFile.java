package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.QuoteMode;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file with its dialect and its header row.
 *
 * @param keepsQuotedBlankRows whether a blank row with a quoted field is data
 */
record CsvFile(Path path, Charset charset, CSVFormat format, Row header, boolean keepsQuotedBlankRows) {
    private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");
    private static final int MAX_HEADER_ROW = 50;

    /** A record and the line on which it starts. A field without quotes is null if it is the null marker, by default empty. */
    record Row(long lineNumber, @Nullable String[] fields) {
        boolean isBlank() {
            return Arrays.stream(fields).allMatch(Row::isBlankField);
        }

        boolean hasText() {
            return Arrays.stream(fields).anyMatch(Objects::nonNull);
        }

        static boolean isBlankField(@Nullable String field) {
            return field == null || field.isBlank();
        }
    }

    /** Finds the header: the first row, under any delimiter, that has the most column names. Returns null if none has any. */
    static @Nullable CsvFile findHeader(Path path, Charset charset, Predicate<String> isColumnName) throws IOException {
        ToLongFunction<CsvFile> nameCounter =
                file -> Arrays.stream(file.header().fields())
                        .filter(Objects::nonNull)
                        .filter(isColumnName)
                        .count();
        return listCandidates(path, charset).stream()
                .filter(file -> nameCounter.applyAsLong(file) > 0)
                .max(Comparator.comparingLong(nameCounter))
                .orElse(null);
    }

    /** Finds the delimiter of a file without a header, whose rows have the fields {@code columnNames} in that order. */
    static CsvFile assumeHeader(Path path, Charset charset, List<String> columnNames) throws IOException {
        // A comma also occurs within values, so any other delimiter that fits is preferred.
        CsvFile best = listCandidates(path, charset).reversed().stream()
                .filter(file -> file.header().fields().length >= columnNames.size())
                .filter(file -> Arrays.stream(file.header().fields())
                        .skip(columnNames.size())
                        .allMatch(Row::isBlankField))
                .min(Comparator.comparingLong(file -> file.header().lineNumber()))
                .orElse(null);
        checkArgument(
                best != null,
                "%s has no header that names a column of the table, and none of its first %s rows has exactly the fields %s",
                path,
                MAX_HEADER_ROW,
                columnNames);
        return new CsvFile(path, charset, best.format(), new Row(0, columnNames.toArray(String[]::new)), false);
    }

    /** Returns the file with each of its first rows as the header, under each delimiter. */
    private static List<CsvFile> listCandidates(Path path, Charset charset) throws IOException {
        List<CsvFile> candidates = new ArrayList<>();
        for (String delimiter : DELIMITERS) {
            CSVFormat format = CSVFormat.RFC4180
                    .builder()
                    .setDelimiter(delimiter)
                    .setQuoteMode(QuoteMode.ALL_NON_NULL)
                    .get();
            // Under a wrong delimiter, quotes appear to be misplaced.
            CSVFormat lenientFormat =
                    format.builder().setTrailingData(true).setLenientEof(true).get();
            try (Stream<Row> rows = readAllRows(path, charset, lenientFormat)) {
                for (Row row : rows.limit(MAX_HEADER_ROW).toList()) {
                    CSVFormat rowFormat = format.builder()
                            .setIgnoreSurroundingSpaces(isPadded(row))
                            .get();
                    candidates.add(new CsvFile(path, charset, rowFormat, row, false));
                }
            }
        }
        return candidates;
    }

    /** Returns whether a space follows every delimiter. */
    private static boolean isPadded(Row header) {
        return header.fields().length > 1
                && Arrays.stream(header.fields()).skip(1).allMatch(field -> field != null && field.startsWith(" "));
    }

    /** As in COPY, only a field that has this text and no quotes is then null. */
    CsvFile withNullMarker(String marker) {
        return new CsvFile(path, charset, format.builder().setNullString(marker).get(), header, keepsQuotedBlankRows);
    }

    /** Where blank text is no valid row, {@code "",""} is the empty row of a program that quotes every field. */
    CsvFile withMapping(ColumnMapping mapping) {
        return new CsvFile(path, charset, format, header, mapping.acceptsBlankText());
    }

    /** Streams the non-blank rows below the header. Close the stream. */
    Stream<Row> readDataRows() throws IOException {
        Supplier<Set<Long>> quotedBlankLines = Suppliers.memoize(this::findQuotedBlankLines);
        return readAllRows(path, charset, format)
                .filter(row -> row.lineNumber() > header.lineNumber()
                        && (!row.isBlank()
                                || hasNullMarker(row)
                                || (keepsQuotedBlankRows
                                        && row.hasText()
                                        && quotedBlankLines.get().contains(row.lineNumber()))));
    }

    /** The parser does not report quotes, but without surrounding spaces only a quoted blank field differs from null. */
    private Set<Long> findQuotedBlankLines() {
        CSVFormat trimmingFormat = format.builder()
                .setIgnoreSurroundingSpaces(true)
                .setNullString(null)
                .setTrailingData(true)
                .setLenientEof(true)
                .get();
        try (Stream<Row> rows = readAllRows(path, charset, trimmingFormat)) {
            return rows.filter(row -> row.isBlank() && row.hasText())
                    .map(Row::lineNumber)
                    .collect(Collectors.toSet());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean hasNullMarker(Row row) {
        return !Strings.isNullOrEmpty(format.getNullString())
                && Arrays.asList(row.fields()).contains(null);
    }

    /** Returns the non-blank rows above the header. */
    List<Row> readTitleRows() throws IOException {
        try (Stream<Row> rows = readAllRows(path, charset, format)) {
            return rows.takeWhile(row -> row.lineNumber() < header.lineNumber())
                    .filter(row -> !row.isBlank())
                    .toList();
        }
    }

    private static Stream<Row> readAllRows(Path path, Charset charset, CSVFormat format) throws IOException {
        BOMInputStream input = BOMInputStream.builder()
                .setPath(path)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        Charset actualCharset = input.hasBOM() ? Charset.forName(input.getBOMCharsetName()) : charset;
        CSVParser parser = format.parse(new InputStreamReader(input, actualCharset.newDecoder()));
        AtomicLong previousEndLine = new AtomicLong();
        return parser.stream()
                .map(parsed -> new Row(previousEndLine.getAndSet(parser.getCurrentLineNumber()) + 1, parsed.values()))
                .onClose(() -> IOUtils.closeQuietly(parser));
    }
}
