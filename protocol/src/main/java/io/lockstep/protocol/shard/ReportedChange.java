package io.lockstep.protocol.shard;

import static java.util.Objects.requireNonNull;

import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.plan.GlobalConstraints;
import io.lockstep.storage.PackedRow;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of a row that affects {@link GlobalConstraints}. In a {@link StatementResult}, such changes follow the rows of
 * RETURNING, as rows of the table id and the {@linkplain GlobalConstraints.ReportedTable#listColumns reported columns} of both images.
 *
 * @param before indexed by table ordinal, like {@code after}. It ends with the last reported column, and the others are null.
 */
public record ReportedChange(int tableId, Object @Nullable [] before, Object @Nullable [] after) {
    public static void write(
            ByteWriter output, int tableId, int[] columns, @Nullable PackedRow before, @Nullable PackedRow after) {
        int rowOffset = PackedRows.startRow(output);
        RowCodec.writeLong(output, tableId);
        writeImage(output, columns, before);
        writeImage(output, columns, after);
        PackedRows.finishRow(output, rowOffset);
    }

    public static ReportedChange fromRow(Object[] row, GlobalConstraints constraints) {
        Iterator<Object> fields = Arrays.asList(row).iterator();
        int tableId = Math.toIntExact((Long) fields.next());
        List<Integer> columns =
                requireNonNull(constraints.tablesById().get(tableId)).listColumns();
        return new ReportedChange(tableId, readImage(fields, columns), readImage(fields, columns));
    }

    private static void writeImage(ByteWriter output, int[] columns, @Nullable PackedRow image) {
        RowCodec.writeValue(output, image != null);
        if (image != null) {
            for (int column : columns) {
                image.copyField(column, output);
            }
        }
    }

    private static Object @Nullable [] readImage(Iterator<Object> fields, List<Integer> columns) {
        if (!(Boolean) fields.next()) {
            return null;
        }
        Object[] image = new Object[Collections.max(columns) + 1];
        columns.forEach(column -> image[column] = fields.next());
        return image;
    }
}
