package io.lockstep.projector.operator;

import com.google.common.collect.ImmutableList;
import io.lockstep.protocol.stream.ChangeFormat;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.type.SqlType;

/** The rows that the encoders of a dataflow produce: one encoded change and the view partition that receives it. */
public final class ViewChanges {
    public static final int ALL_PARTITIONS = -1;
    public static final ImmutableList<SqlType> TYPES =
            ImmutableList.of(SqlType.INTEGER, SqlType.INTEGER, SqlType.BYTEA, SqlType.BYTEA);

    /** The value of a deletion from a lookup. */
    public static final byte[] NO_VALUE = {};

    private ViewChanges() {}

    public static Object[] create(int viewPartition, int channel, byte[] key, byte[] value) {
        return new Object[] {(long) viewPartition, (long) channel, key, value};
    }

    public static int getViewPartition(Object[] change) {
        return ((Long) change[0]).intValue();
    }

    public static byte[] getKey(Object[] change) {
        return (byte[]) change[2];
    }

    public static byte[] getValue(Object[] change) {
        return (byte[]) change[3];
    }

    public static void write(ByteWriter payload, Object[] change, long weight) {
        ChangeFormat.writeChange(payload, ((Long) change[1]).intValue(), getKey(change), getValue(change), weight);
    }
}
