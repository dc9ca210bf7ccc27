package io.lockstep.view.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.primitives.Ints;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.read.ReadProgram.Field;
import io.lockstep.view.read.ReadProgram.Join;
import io.lockstep.view.read.ReadProgram.Probe;
import io.lockstep.view.table.BlockAccess;
import io.lockstep.view.table.LookupBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The result columns that come from one lookup table, as they appear in a DataRow message. A read encodes them once for each
 * join key, and the table caches that <em>value</em> for later reads. A value is empty only if its key fails an inner join.
 * Immutable.
 */
final class LookupEncoding {

    /** Programs that encode a table alike share its cache. */
    private static final Interner<Format> FORMATS = Interners.newWeakInterner();

    /** Field {@code index} of the row of a member of the table. */
    private record Column(int member, int index) {}

    /** All that determines the values. It names no column of the combined row, because several indexes may share the table. */
    private record Format(
            List<Column> columns, List<ReadProgram.ColumnFormat> columnFormats, List<Integer> innerMembers) {}

    private final Object format;
    private final Column[] columns;
    private final ColumnEncoder[] encoders;
    private final int[] innerMembers;

    /** Creates the encoding of the result columns {@code columnIndexes}, whose {@code fields} belong to {@code probe}. */
    LookupEncoding(
            Probe probe,
            List<Integer> columnIndexes,
            List<Field> fields,
            List<ReadProgram.ColumnFormat> columnFormats,
            ColumnEncoder[] columnEncoders) {
        Map<Integer, Integer> membersBySource =
                Arrays.stream(probe.joins()).collect(Collectors.toMap(Join::source, Join::member));
        columns = fields.stream()
                .map(field -> new Column(requireNonNull(membersBySource.get(field.source())), field.index()))
                .toArray(Column[]::new);
        encoders = columnIndexes.stream().map(index -> columnEncoders[index]).toArray(ColumnEncoder[]::new);
        innerMembers = Arrays.stream(probe.joins())
                .filter(Join::isInner)
                .mapToInt(Join::member)
                .sorted()
                .toArray();
        format = FORMATS.intern(new Format(
                List.of(columns),
                columnIndexes.stream()
                        .map(index -> columnFormats.get(index).withoutColumnIndex())
                        .toList(),
                Ints.asList(innerMembers)));
    }

    /** Returns an object that is identical for equal encodings of one table. */
    Object getFormat() {
        return format;
    }

    /** Returns a row with a null for every field that this encoding reads. */
    byte[] createNullRow() {
        return RowCodec.encode(
                new Object[Arrays.stream(columns).mapToInt(Column::index).max().orElse(0) + 1]);
    }

    int getColumnCount() {
        return encoders.length;
    }

    /** Encodes the values of the unresolved {@code keys}, whose rows have been found, at the end of the buffer. */
    void encodeValues(
            LookupBatch keys, int absentOffset, long cut, BlockAccess access, DataRowBatch messages, ByteWriter value) {
        int count = keys.getUnresolvedCount();
        messages.start(count, encoders.length);
        for (int i = 0; i < encoders.length; i++) {
            Column column = columns[i];
            for (int key = 0; key < count; key++) {
                messages.fieldOffsets[key] = RowCodec.skipFields(
                        access.getBytes(), keys.getUnresolvedRowOffset(key, column.member), column.index);
            }
            encoders[i].write(messages, access.getBytes());
        }
        for (int key = 0; key < count; key++) {
            int start = access.getSize();
            if (satisfiesInnerJoins(keys, key, absentOffset)) {
                value.resetAndTrim();
                messages.writeColumns(key, value);
                if (encoders.length == 0) {
                    value.writeByte(0);
                }
                access.appendBytes(value.array(), 0, value.size());
            }
            keys.setValue(key, start, access.getSize(), cut);
        }
        messages.trimBuffers();
    }

    private boolean satisfiesInnerJoins(LookupBatch keys, int key, int absentOffset) {
        for (int member : innerMembers) {
            if (keys.getUnresolvedRowOffset(key, member) == absentOffset) {
                return false;
            }
        }
        return true;
    }
}
