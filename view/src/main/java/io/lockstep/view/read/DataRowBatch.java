package io.lockstep.view.read;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.type.AsciiWriter;
import io.lockstep.sql.type.DateTimes;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.table.BlockAccess;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.stream.LongStream;

/**
 * Builds several DataRow messages for one reader, a column at a time. Each {@code write} method converts the next
 * {@link RowCodec} field of every row to a length and a text or binary value. Such a loop needs no dispatch, keeps its
 * state in registers and has predictable branches; journal/design/view-hot-paths.md compares it with encoding row by row.
 */
final class DataRowBatch {
    private static final byte DATA_ROW_TYPE = 'D';
    private static final int HEADER_BYTES = 1 + Integer.BYTES + Short.BYTES;
    private static final int LENGTH_BYTES = Integer.BYTES;
    private static final int NULL_LENGTH = -1;
    private static final int MAX_FIXED_BYTES = LENGTH_BYTES + AsciiWriter.MAX_LENGTH;
    private static final int SHORT_PAYLOAD_BYTES = 2 * Long.BYTES;
    private static final int MAX_IDLE_STRIDE = 128 << 10;

    /** Callers batch rows by their stored size, but the text of a numeric can be thousands of times as long. */
    private static final int MAX_BATCH_BYTES = 48 << 20;

    private static final VarHandle SHORTS = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** The whole text column of each {@link RowCodec#isSmallLong small integer}. */
    private static final long[] SMALL_INTEGER_COLUMNS = LongStream.rangeClosed(0, Byte.MAX_VALUE)
            .map(DataRowBatch::encodeSmallInteger)
            .toArray();

    /** Appends the value of a field that is not null. */
    interface ValueWriter {
        void write(byte[] bytes, int offset, ByteWriter output);
    }

    /** The offset of each row's next field. The caller sets them, and each column advances them. */
    final int[] fieldOffsets = new int[RowBatch.CAPACITY];

    /** For {@link #writeEncodedColumns}, the end of each row's columns. */
    final int[] fieldEnds = new int[RowBatch.CAPACITY];

    private final int[] messageEnds = new int[RowBatch.CAPACITY];
    private final ByteWriter value = new ByteWriter();

    /** Message i starts at {@code i * stride}, and has {@link #MAX_FIXED_BYTES} free for each remaining column. */
    private byte[] messages = {};

    private int stride;
    private int rowCount;
    private int columnCount;

    /** Narrows {@code rowCount} ranges of {@code columnCount} encoded columns to those of {@code fragment}. */
    static void selectColumns(
            byte[] bytes, ReadProgram.Fragment fragment, int columnCount, int rowCount, int[] starts, int[] ends) {
        for (int row = 0; fragment.columnCount() < columnCount && row < rowCount; row++) {
            starts[row] = skipColumns(bytes, starts[row], fragment.firstColumn());
            ends[row] = skipColumns(bytes, starts[row], fragment.columnCount());
        }
    }

    /** Appends messages whose columns are already encoded in {@code bytes}, at ranges that are indexed by fragment and row. */
    static void concatenateFragments(
            byte[] bytes,
            int[][] starts,
            int[][] ends,
            int fragmentCount,
            int rowCount,
            int columnCount,
            ByteWriter output) {
        int byteCount = rowCount * HEADER_BYTES + SHORT_PAYLOAD_BYTES;
        for (int i = 0; i < fragmentCount; i++) {
            byteCount += sumLengths(starts[i], ends[i], rowCount);
        }
        byte[] target = output.reserve(byteCount);
        int end = output.size();
        for (int row = 0; row < rowCount; row++) {
            int start = end;
            end += HEADER_BYTES;
            for (int i = 0; i < fragmentCount; i++) {
                int length = ends[i][row] - starts[i][row];
                copyPadded(bytes, starts[i][row], target, end, length);
                end += length;
            }
            writeHeader(target, start, end, columnCount);
        }
        output.setSize(end);
    }

    void start(int rows, int columns) {
        rowCount = rows;
        columnCount = columns;
        stride = Math.max(stride, HEADER_BYTES + columns * MAX_FIXED_BYTES);
        if (messages.length < rows * stride) {
            messages = new byte[rows * stride];
        }
        for (int row = 0; row < rows; row++) {
            messageEnds[row] = row * stride + HEADER_BYTES;
        }
    }

    void finish(ByteWriter output) {
        byte[] source = messages;
        int[] ends = messageEnds;
        int byteCount = 0;
        for (int row = 0, start = 0; row < rowCount; row++, start += stride) {
            writeHeader(source, start, ends[row], columnCount);
            byteCount += ends[row] - start;
        }
        byte[] target = output.reserve(byteCount);
        int size = output.size();
        for (int row = 0, start = 0; row < rowCount; row++, start += stride) {
            System.arraycopy(source, start, target, size, ends[row] - start);
            size += ends[row] - start;
        }
        output.setSize(size);
        trimBuffers();
    }

    /** Frees the buffers if wide messages have grown them. */
    void trimBuffers() {
        if (stride > MAX_IDLE_STRIDE) {
            stride = 0;
            messages = new byte[0];
            value.resetAndTrim(MAX_IDLE_STRIDE);
        }
    }

    /** Instead of {@link #finish}, appends the columns of one message without its header. */
    void writeColumns(int row, ByteWriter target) {
        int start = row * stride + HEADER_BYTES;
        target.writeBytes(messages, start, messageEnds[row] - start);
    }

    /** Copies results of {@link #writeColumns}. */
    void writeEncodedColumns(byte[] bytes) {
        byte[] target = messages;
        for (int row = 0, count = rowCount; row < count; row++) {
            int length = fieldEnds[row] - fieldOffsets[row];
            if (length > MAX_FIXED_BYTES) {
                target = reserve(row, length);
            }
            copyPadded(bytes, fieldOffsets[row], target, messageEnds[row], length);
            messageEnds[row] += length;
        }
    }

    void writeIntegerText(byte[] bytes) {
        int[] offsets = fieldOffsets;
        int[] ends = messageEnds;
        byte[] target = messages;
        for (int row = 0, count = rowCount; row < count; row++) {
            int offset = offsets[row];
            int start = ends[row];
            offsets[row] = RowCodec.skipLong(bytes, offset);
            if (RowCodec.isSmallLong(bytes, offset)) {
                long column = SMALL_INTEGER_COLUMNS[(int) RowCodec.readLong(bytes, offset)];
                WORDS.set(target, start, column);
                ends[row] = start + LENGTH_BYTES + Integer.reverseBytes((int) column);
            } else if (RowCodec.isNull(bytes, offset)) {
                ends[row] = writeNull(target, start);
            } else {
                ends[row] = writeLength(
                        target,
                        start,
                        AsciiWriter.writeLong(target, start + LENGTH_BYTES, RowCodec.readLong(bytes, offset)));
            }
        }
    }

    void writeIntegerBinary(byte[] bytes, int length) {
        int[] offsets = fieldOffsets;
        int[] ends = messageEnds;
        byte[] target = messages;
        for (int row = 0, count = rowCount; row < count; row++) {
            int offset = offsets[row];
            int start = ends[row];
            offsets[row] = RowCodec.skipLong(bytes, offset);
            if (RowCodec.isNull(bytes, offset)) {
                ends[row] = writeNull(target, start);
            } else {
                WORDS.set(
                        target,
                        start + LENGTH_BYTES,
                        Long.reverseBytes(RowCodec.readLong(bytes, offset) << (Long.SIZE - length * Byte.SIZE)));
                ends[row] = writeLength(target, start, start + LENGTH_BYTES + length);
            }
        }
    }

    /** Writes a date, a timestamp, or a timestamptz in {@code zone}. */
    void writeDateTimeText(byte[] bytes, TypeKind kind, ZoneId zone) {
        int[] offsets = fieldOffsets;
        int[] ends = messageEnds;
        byte[] target = messages;
        for (int row = 0, count = rowCount; row < count; row++) {
            int offset = offsets[row];
            int start = ends[row];
            offsets[row] = RowCodec.skipLong(bytes, offset);
            ends[row] = RowCodec.isNull(bytes, offset)
                    ? writeNull(target, start)
                    : writeLength(
                            target,
                            start,
                            writeDateTime(target, start + LENGTH_BYTES, RowCodec.readLong(bytes, offset), kind, zone));
        }
    }

    /** Copies the stored bytes. {@code bytes} has {@link BlockAccess#PADDING_BYTES} after the last field. */
    void writePayload(byte[] bytes) {
        int[] offsets = fieldOffsets;
        int[] ends = messageEnds;
        byte[] target = messages;
        for (int row = 0, count = rowCount; row < count; row++) {
            int offset = offsets[row];
            int from = RowCodec.payloadOffset(bytes, offset);
            int length = RowCodec.skipField(bytes, offset) - from;
            offsets[row] = from + length;
            if (length > AsciiWriter.MAX_LENGTH) {
                target = reserve(row, length);
            }
            int valueStart = ends[row] + LENGTH_BYTES;
            ends[row] = valueStart + length;
            INTS.set(target, valueStart - LENGTH_BYTES, RowCodec.isNull(bytes, offset) ? NULL_LENGTH : length);
            copyPadded(bytes, from, target, valueStart, length);
        }
    }

    /** Writes a bytea without the four copies that a detour through a string would make. */
    void writeHexText(byte[] bytes) {
        for (int row = 0; row < rowCount; row++) {
            int offset = fieldOffsets[row];
            int end = RowCodec.skipField(bytes, offset);
            fieldOffsets[row] = end;
            if (RowCodec.isNull(bytes, offset)) {
                messageEnds[row] = writeNull(messages, messageEnds[row]);
                continue;
            }
            int from = RowCodec.payloadOffset(bytes, offset);
            byte[] target = reserve(row, 2 + 2 * (end - from));
            int position = messageEnds[row] + LENGTH_BYTES;
            target[position++] = '\\';
            target[position++] = 'x';
            for (int i = from; i < end; i++) {
                target[position++] = (byte) HexFormat.of().toHighHexDigit(bytes[i]);
                target[position++] = (byte) HexFormat.of().toLowHexDigit(bytes[i]);
            }
            messageEnds[row] = writeLength(target, messageEnds[row], position);
        }
    }

    void writeValues(byte[] bytes, ValueWriter writer) {
        for (int row = 0; row < rowCount; row++) {
            int offset = fieldOffsets[row];
            fieldOffsets[row] = RowCodec.skipField(bytes, offset);
            if (RowCodec.isNull(bytes, offset)) {
                messageEnds[row] = writeNull(messages, messageEnds[row]);
            } else {
                value.reset();
                writer.write(bytes, offset, value);
                byte[] target = reserve(row, value.size());
                int start = messageEnds[row];
                System.arraycopy(value.array(), 0, target, start + LENGTH_BYTES, value.size());
                messageEnds[row] = writeLength(target, start, start + LENGTH_BYTES + value.size());
            }
        }
    }

    /** Calls {@code encoder}, and replaces each null by a result of {@link #writeColumns}. */
    void writeWithDefault(byte[] bytes, ColumnEncoder encoder, byte[] encodedDefault) {
        long nullRows = 0;
        for (int row = 0; row < rowCount; row++) {
            nullRows |= RowCodec.isNull(bytes, fieldOffsets[row]) ? 1L << row : 0;
        }
        encoder.write(this, bytes);
        for (; nullRows != 0; nullRows &= nullRows - 1) {
            int row = Long.numberOfTrailingZeros(nullRows);
            byte[] target = reserve(row, encodedDefault.length);
            System.arraycopy(encodedDefault, 0, target, messageEnds[row] - LENGTH_BYTES, encodedDefault.length);
            messageEnds[row] += encodedDefault.length - LENGTH_BYTES;
        }
    }

    /** Makes room in one message for a value of {@code length} bytes, which may move all messages. */
    private byte[] reserve(int row, int length) {
        int requiredStride = messageEnds[row] - row * stride + length + columnCount * MAX_FIXED_BYTES;
        if (requiredStride > stride) {
            int grownStride = requiredStride + Math.min(requiredStride / 2, MAX_IDLE_STRIDE);
            if (rowCount > 1 && (long) rowCount * grownStride > MAX_BATCH_BYTES) {
                trimBuffers();
                throw new SqlException(
                        SqlState.OUT_OF_MEMORY,
                        "out of memory: the text of " + rowCount + " rows of the result exceeds " + MAX_BATCH_BYTES
                                + " bytes");
            }
            byte[] grown = new byte[Math.multiplyExact(rowCount, grownStride)];
            for (int moved = 0; moved < rowCount; moved++) {
                System.arraycopy(
                        messages, moved * stride, grown, moved * grownStride, messageEnds[moved] - moved * stride);
                messageEnds[moved] += moved * (grownStride - stride);
            }
            messages = grown;
            stride = grownStride;
        }
        return messages;
    }

    private static int writeDateTime(byte[] target, int offset, long value, TypeKind kind, ZoneId zone) {
        if (kind == TypeKind.TIMESTAMPTZ) {
            return AsciiWriter.writeTimestampTz(target, offset, value, DateTimes.getOffsetSeconds(value, zone));
        }
        return kind == TypeKind.DATE
                ? AsciiWriter.writeDate(target, offset, value)
                : AsciiWriter.writeTimestamp(target, offset, value);
    }

    private static int sumLengths(int[] starts, int[] ends, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += ends[i] - starts[i];
        }
        return sum;
    }

    private static void writeHeader(byte[] target, int start, int end, int columnCount) {
        target[start] = DATA_ROW_TYPE;
        INTS.set(target, start + 1, end - start - 1);
        SHORTS.set(target, start + 1 + LENGTH_BYTES, (short) columnCount);
    }

    private static int skipColumns(byte[] bytes, int offset, int count) {
        int end = offset;
        for (int i = 0; i < count; i++) {
            end += LENGTH_BYTES + Math.max((int) INTS.get(bytes, end), 0);
        }
        return end;
    }

    /** Copies a range, and may copy some more bytes after it. */
    private static void copyPadded(byte[] source, int from, byte[] target, int to, int length) {
        if (length <= SHORT_PAYLOAD_BYTES) {
            WORDS.set(target, to, (long) WORDS.get(source, from));
            WORDS.set(target, to + Long.BYTES, (long) WORDS.get(source, from + Long.BYTES));
        } else {
            System.arraycopy(source, from, target, to, length);
        }
    }

    private static int writeNull(byte[] target, int start) {
        INTS.set(target, start, NULL_LENGTH);
        return start + LENGTH_BYTES;
    }

    /** Completes the column in {@code [start, end)} and returns {@code end}. */
    private static int writeLength(byte[] target, int start, int end) {
        INTS.set(target, start, end - start - LENGTH_BYTES);
        return end;
    }

    private static long encodeSmallInteger(long value) {
        byte[] column = new byte[MAX_FIXED_BYTES];
        writeLength(column, 0, AsciiWriter.writeLong(column, LENGTH_BYTES, value));
        return (long) WORDS.get(column, 0);
    }
}
