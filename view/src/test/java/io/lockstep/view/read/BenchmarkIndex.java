package io.lockstep.view.read;

import com.google.common.collect.Lists;
import io.lockstep.protocol.layout.IndexLayout;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.view.memory.EpochReclaimer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** One index of {@link MarketplaceViews}: its tables, and the changes of the next cut. */
final class BenchmarkIndex {
    final String name;
    final TestTables replica;

    private final ByteWriter payload = new ByteWriter();

    BenchmarkIndex(
            String name,
            EpochReclaimer reclaimer,
            int keyCount,
            List<SqlType> spineTypes,
            IndexLayout.Lookup... lookups) {
        this.name = name;
        List<SqlType> types = new ArrayList<>(spineTypes);
        Arrays.stream(lookups)
                .forEach(lookup -> lookup.plan().types().stream().skip(1).forEach(types::add));
        replica = new TestTables(
                new IndexLayout(
                        createPlan(spineTypes),
                        IntStream.range(0, keyCount)
                                .mapToObj(SortKey::ascending)
                                .toList(),
                        List.of(lookups),
                        createPlan(types).expressions()),
                reclaimer);
        replica.renewsQuota = true;
    }

    /** Returns a lookup by the integer in spine column {@code referenceColumn}. */
    static IndexLayout.Lookup createLookup(int referenceColumn, SqlType... valueTypes) {
        return new IndexLayout.Lookup(
                createPlan(Lists.asList(SqlType.BIGINT, valueTypes)),
                List.of(referenceColumn),
                false,
                IndexLayout.Distribution.REPLICATED);
    }

    /** Changes a row that is sorted by its first column, then by its second one descending. */
    void addOrder(int weight, Object... row) {
        ByteWriter key = new ByteWriter();
        KeyCodec.writeValue(key, row[0]);
        KeyCodec.writeValue(key, row[1], true, true);
        ChangeFormat.writeChange(payload, ChangeFormat.SPINE_CHANNEL, key.toByteArray(), RowCodec.encode(row), weight);
    }

    /** Changes a row that is sorted by its first column. */
    void addRow(int weight, Object... row) {
        ChangeFormat.writeChange(
                payload, ChangeFormat.SPINE_CHANNEL, KeyCodec.encodeValue(row[0]), RowCodec.encode(row), weight);
    }

    void putLookup(int lookupIndex, long key, Object... values) {
        ChangeFormat.writeChange(
                payload,
                ChangeFormat.FIRST_LOOKUP_CHANNEL + lookupIndex,
                KeyCodec.encodeValue(key),
                RowCodec.encode(values),
                1);
    }

    /** Returns the program that sends all columns to a client. */
    ReadProgram compilePageRead(boolean isBinary) {
        IndexLayout layout = replica.tables.getLayout();
        int width = layout.outputs().size();
        var encoding = new RowEncoding.DataRows(Collections.nCopies(width, isBinary), "UTC");
        return new ReadProgram(
                layout, new ReadShape(0, IntStream.range(0, width).boxed().toList(), encoding));
    }

    Frame takeFrame(long cut) {
        var frame = new Frame(cut, cut, 0, true, payload.toByteArray());
        payload.reset();
        return frame;
    }

    static Plan.Project createPlan(List<SqlType> types) {
        return new Plan.Project(
                new Plan.Values(List.of(), types),
                IntStream.range(0, types.size())
                        .<Expression>mapToObj(i -> new Expression.Column(i, types.get(i)))
                        .toList());
    }
}
