package io.lockstep.pgwire.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.executor.ColumnDecoder;
import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.TextFormat;
import io.lockstep.storage.RowCodec;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Converts the stored rows of a table between COPY's packed format and its default text format in UTC. It runs in the
 * client, because the text of a row can exceed every limit of a node. Not thread-safe.
 */
public final class CopyTranscoder {
    private static final CopyOptions TEXT_OPTIONS =
            new CopyOptions(CopyOptions.Format.TEXT, false, '\t', "\\N", '"', '"');
    private static final byte[] NULL_MARKER = TEXT_OPTIONS.nullString().getBytes(UTF_8);

    private final List<ResultColumn> columns;
    private final int[] visibleColumns;
    private final ColumnDecoder storedRowDecoder;
    private final CopyEncoder encoder;
    private final TextCopyDecoder decoder;

    /** With {@code keepsStoredSpaces}, {@code char(n)} values are neither padded nor trimmed. Enum values keep their sort keys. */
    public CopyTranscoder(Table table, boolean keepsStoredSpaces) {
        columns = table.getVisibleColumns().stream()
                .map(table.columns()::get)
                .map(column -> ResultColumn.of(
                        column.name(),
                        (keepsStoredSpaces ? column.type().withPadding() : column.type()).withEnumAsText()))
                .toList();
        visibleColumns = Ints.toArray(table.getVisibleColumns());
        storedRowDecoder = new ColumnDecoder(
                table.getVisibleColumns(),
                table.columns().stream().map(TableColumn::missingValue).toArray());
        encoder = new CopyEncoder(TEXT_OPTIONS, columns, ZoneOffset.UTC);
        decoder = new TextCopyDecoder(TEXT_OPTIONS, table.name(), columns, ZoneOffset.UTC);
    }

    /** Appends the line of {@code exportedRow}, which is the content of one CopyData message of a packed {@code EXPORT}. */
    public void writeText(byte[] exportedRow, ByteWriter output) {
        byte[] stored = (byte[]) RowCodec.decode(exportedRow, Integer.BYTES, exportedRow.length - Integer.BYTES)[0];
        Object[] row = storedRowDecoder.decodeRow(stored, 0, stored.length);
        encoder.writeLine(
                output,
                visibleColumns.length == row.length
                        ? row
                        : Arrays.stream(visibleColumns)
                                .mapToObj(column -> row[column])
                                .toArray());
    }

    /**
     * Appends the packed form of the line at {@code lineStart} in {@code text}, after {@code editor} has seen its values. Returns
     * the start of the next line.
     */
    public int writePacked(byte[] text, int lineStart, Consumer<@Nullable Object[]> editor, ByteWriter output) {
        int lineEnd = decoder.findLineEnd(text, lineStart, text.length);
        @Nullable Object[] row = parseLine(text, lineStart, lineEnd);
        editor.accept(row);
        PackedCopyDecoder.writeRow(output, row);
        return lineEnd + 1;
    }

    public @Nullable Object[] parseLine(byte[] text, int lineStart, int lineEnd) {
        decoder.lineNumber++;
        @Nullable Object[] row = new Object[columns.size()];
        int start = lineStart;
        int index = 0;
        for (; index < row.length && start <= lineEnd; index++) {
            decoder.field.reset();
            int end = decoder.readField(text, start, lineEnd);
            if (!Arrays.equals(text, start, end, NULL_MARKER, 0, NULL_MARKER.length)) {
                String value = new String(decoder.field.array(), 0, decoder.field.size(), UTF_8);
                row[index] = TextFormat.parseStored(value, columns.get(index).type());
            }
            start = end + 1;
        }
        boolean hasExtraData = row.length == 0 ? start < lineEnd : start <= lineEnd;
        if (index < row.length || hasExtraData) {
            throw decoder.createFormatError("the line does not have " + row.length + " fields");
        }
        return row;
    }
}
