package io.lockstep.protocol.shard;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.plan.GlobalIndexLookup;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.sql.plan.KeyRangeEvaluator;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.util.function.Consumer;

/** Reads the entries of a {@link GlobalIndexLookup}, and then their rows at the same cut. */
final class IndexLookupSource implements RowSource {
    private final TableRowSource entries;
    private final TableRowSource rows;
    private boolean hasAllEntries;

    IndexLookupSource(
            TableScans scans, Table table, GlobalIndexLookup lookup, PackedRows.RowDecoder<Object[]> decoder) {
        entries = new TableRowSource(scans, -table.storageId(), RowCodec::decode);
        rows = new TableRowSource(scans, table.storageId(), decoder);
        for (KeyRange range : new KeyRangeEvaluator(lookup.path()).evaluate(scans.context())) {
            entries.addKey(
                    ConstraintKeys.forIndexEntry(range.start()).bytes(),
                    Bytes.concat(Ints.toByteArray(lookup.index().id()), range.start()));
        }
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        if (hasAllEntries) {
            rows.fetch(onPage, onError);
            return;
        }
        entries.fetch(
                page -> {
                    page.rows()
                            .forEach(primaryKey ->
                                    rows.addKey(KeyCodec.encodeValue(primaryKey[0]), KeyCodec.encode(primaryKey)));
                    hasAllEntries = page.isLast();
                    fetch(onPage, onError);
                },
                onError);
    }

    @Override
    public void close() {
        entries.close();
        rows.close();
    }
}
