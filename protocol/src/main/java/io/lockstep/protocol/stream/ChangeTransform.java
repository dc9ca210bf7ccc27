package io.lockstep.protocol.stream;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.compression.ColumnarReader;
import io.lockstep.storage.compression.ColumnarWriter;
import io.lockstep.storage.compression.Compressor;
import io.lockstep.storage.compression.IntegerColumn;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores changes in {@link ChangeFormat} by column. A <em>group</em> is the changes of one channel that have a value, or
 * those that have none, so its rows have the same columns.
 *
 * <pre>
 * changes   varint count, the group numbers and the weights as {@link IntegerColumn}s, varint group count, the groups
 * group     varint channel, varint count, the batch of a {@link ColumnarWriter}
 * </pre>
 */
final class ChangeTransform implements Compressor.Transform {
    @Override
    public boolean tryEncode(byte[] bytes, int start, int end, ByteWriter output) {
        Int2IntMap groupNumbersByKind = new Int2IntOpenHashMap();
        List<ColumnarWriter> groups = new ArrayList<>();
        IntArrayList channels = new IntArrayList();
        LongArrayList groupNumbers = new LongArrayList();
        LongArrayList weights = new LongArrayList();
        var change = new ChangeReader(bytes, start, end);
        while (change.hasNext()) {
            if (!change.tryNextWrittenChange()) {
                return false;
            }
            int kind = change.valueLength() == 0 ? ~change.channel() : change.channel();
            int groupNumber = groupNumbersByKind.getOrDefault(kind, groups.size());
            if (groupNumber == groups.size()) {
                groupNumbersByKind.put(kind, groupNumber);
                groups.add(new ColumnarWriter(bytes));
                channels.add(change.channel());
            }
            groups.get(groupNumber)
                    .addRecord(
                            change.keyOffset(),
                            change.keyOffset() + change.keyLength(),
                            change.valueOffset(),
                            change.valueOffset() + change.valueLength());
            groupNumbers.add(groupNumber);
            weights.add(change.weight());
        }
        output.writeVarInt(weights.size());
        IntegerColumn.writeValues(groupNumbers.elements(), weights.size(), output);
        IntegerColumn.writeValues(weights.elements(), weights.size(), output);
        output.writeVarInt(groups.size());
        for (int number = 0; number < groups.size(); number++) {
            output.writeVarInt(channels.getInt(number));
            output.writeVarInt(groups.get(number).getRecordCount());
            groups.get(number).writeColumns(output);
        }
        return true;
    }

    @Override
    public void decode(ByteReader input, ByteWriter output) {
        int count = input.readVarInt();
        long[] groupNumbers = IntegerColumn.readValues(input, count);
        long[] weights = IntegerColumn.readValues(input, count);
        ColumnarReader[] groups = new ColumnarReader[input.readVarInt()];
        int[] channels = new int[groups.length];
        for (int number = 0; number < groups.length; number++) {
            channels[number] = input.readVarInt();
            groups[number] = new ColumnarReader(input, input.readVarInt());
        }
        int[] nextIndexes = new int[groups.length];
        var key = new ByteWriter();
        var value = new ByteWriter();
        for (int i = 0; i < count; i++) {
            int number = (int) groupNumbers[i];
            key.reset();
            value.reset();
            groups[number].appendKey(nextIndexes[number], key);
            groups[number].appendRow(nextIndexes[number]++, value);
            ChangeFormat.writeChange(output, channels[number], key, value.array(), 0, value.size(), weights[i]);
        }
    }
}
