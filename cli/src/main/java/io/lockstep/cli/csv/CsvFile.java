package io.lockstep.cli.csv;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.QuoteMode;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** A CSV file with its dialect and its header row. */
record CsvFile(Path path, Charset charset, CSVFormat format, Row header) {
    private static final List<String> DELIMITERS = List.of(",", ";", "\t", "|");
    private static final int MAX_HEADER_ROW = 50;

    /** A record and the line on which it starts. An empty field without quotes is null. */
    record Row(long lineNumber, @Nullable String[] fields) {
        boolean isBlank() {
            return Arrays.stream(fields).allMatch(field -> field == null || field.isBlank());
        }
    }

    /** Finds the delimiter and the header: the first row, under any delimiter, that has the most column names. */
    static CsvFile inspect(Path path, Charset charset, Predicate<String> isColumnName) throws IOException {
        CsvFile best = null;
        long bestMatchCount = 0;
        for (String delimiter : DELIMITERS) {
            CSVFormat format = CSVFormat.RFC4180
                    .builder()
                    .setDelimiter(delimiter)
                    .setQuoteMode(QuoteMode.ALL_NON_NULL)
                    .get();
            // Under a wrong delimiter, quotes appear to be misplaced.
            try (Stream<Row> rows = readAllRows(
                    path,
                    charset,
                    format.builder().setTrailingData(true).setLenientEof(true).get())) {
                for (Row row : rows.limit(MAX_HEADER_ROW).toList()) {
                    long matchCount = Arrays.stream(row.fields())
                            .filter(Objects::nonNull)
                            .filter(isColumnName)
                            .count();
                    if (matchCount > bestMatchCount) {
                        bestMatchCount = matchCount;
                        best = new CsvFile(
                                path,
                                charset,
                                format.builder()
                                        .setIgnoreSurroundingSpaces(isPadded(row))
                                        .get(),
                                row);
                    }
                }
            }
        }
        checkArgument(
                best != null,
                "%s has no header: none of its first %s rows names a column of the table",
                path,
                MAX_HEADER_ROW);
        return best;
    }

    /** Returns whether a space follows every delimiter. */
    private static boolean isPadded(Row header) {
        return header.fields().length > 1
                && Arrays.stream(header.fields()).skip(1).allMatch(field -> field != null && field.startsWith(" "));
    }

    /** Streams the non-blank rows below the header. Close the stream. */
    Stream<Row> readDataRows() throws IOException {
        return readAllRows(path, charset, format)
                .filter(row -> row.lineNumber() > header.lineNumber() && !row.isBlank());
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
