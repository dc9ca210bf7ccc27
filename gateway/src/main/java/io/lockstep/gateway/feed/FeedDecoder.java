package io.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.ResultColumn;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the frames of a feed's dataflow into rows of cut, change in multiplicity, and the relation's columns. */
final class FeedDecoder {
    static final ImmutableList<ResultColumn> LEADING_COLUMNS = ImmutableList.of(
            ResultColumn.of("lockstep_cut", SqlType.BIGINT), ResultColumn.of("lockstep_diff", SqlType.BIGINT));

    private final int[] spineColumns;
    private final long firstReportedCut;
    private @Nullable SqlError lastError;
    private long errorRowCount;

    FeedDecoder(DataflowDefinition definition, boolean includesSnapshot) {
        IndexLayout layout = definition.planLayout();
        spineColumns = layout.outputs().stream()
                .mapToInt(output -> ((Expression.Column) output).index())
                .toArray();
        firstReportedCut = definition.startCut().number() + (includesSnapshot ? 0 : 1);
    }

    /** Returns the changes of {@code frame}. It is metered, and may run off the loop. */
    List<Object[]> decodeRows(Frame frame) {
        List<Object[]> rows = new ArrayList<>();
        for (ChangeReader change = new ChangeReader(frame.payload()); change.next(); ) {
            if (change.channel() != ChangeFormat.ERROR_CHANNEL && frame.cut() >= firstReportedCut) {
                ValueCosts.chargeEncodedRow(change.valueLength());
                PackedRows.chargeDecimalParsing(change.payload(), change.valueOffset(), change.valueLength());
                Object[] spineRow = RowCodec.decode(change.payload(), change.valueOffset(), change.valueLength());
                Object[] row = createRow(frame.cut(), change.weight());
                for (int i = 0; i < spineColumns.length; i++) {
                    row[LEADING_COLUMNS.size() + i] = spineRow[spineColumns[i]];
                }
                rows.add(row);
            }
        }
        return rows;
    }

    /** Counts the error rows of the next frame, and throws if it completes a cut that has one. */
    void checkErrorRows(Frame frame) {
        for (ChangeReader change = new ChangeReader(frame.payload()); change.next(); ) {
            if (change.channel() == ChangeFormat.ERROR_CHANNEL) {
                errorRowCount += change.weight();
                lastError = change.weight() > 0 ? ChangeFormat.ERROR_CODEC.decode(change.copyValue()) : lastError;
            }
        }
        if (frame.isLast() && errorRowCount > 0) {
            throw new SqlException(requireNonNull(lastError));
        }
    }

    Object[] createProgressRow(long cut) {
        return createRow(cut, 0);
    }

    private Object[] createRow(long cut, long diff) {
        return Arrays.copyOf(new Object[] {cut, diff}, LEADING_COLUMNS.size() + spineColumns.length);
    }
}
