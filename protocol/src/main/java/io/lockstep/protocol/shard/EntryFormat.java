package io.lockstep.protocol.shard;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.ByteSlice;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a shard's log entry. Its first byte names the kind and version of the layout.
 *
 * <pre>
 * catalog version  0x01, version (varint)
 * transaction      0x02, request record (length-prefixed; read only by the shard), change*
 * change           flags, storage id (varint), key, [before image], [after image] (each length-prefixed)
 * </pre>
 *
 * An entry has at most one change per key. Rows precede index entries, and each are sorted by storage id and key.
 * Images are {@link io.lockstep.storage.RowCodec} rows.
 */
public final class EntryFormat {
    static final int HAS_BEFORE = 1;
    static final int HAS_AFTER = 2;
    static final int INDEX_ENTRY = 4;

    private static final byte CATALOG_VERSION = 1;
    private static final byte TRANSACTION = 2;

    private EntryFormat() {}

    public static byte[] encodeCatalogVersion(long version) {
        ByteWriter output = new ByteWriter();
        output.writeByte(CATALOG_VERSION);
        output.writeVarLong(version);
        return output.toByteArray();
    }

    public static long decodeCatalogVersion(byte[] payload) {
        return new ByteReader(payload, 1, payload.length - 1).readVarLong();
    }

    public static boolean isTransaction(byte[] payload) {
        return isTransaction(payload, 0, payload.length);
    }

    public static boolean isTransaction(byte[] array, int offset, int length) {
        if (length == 0 || array[offset] == CATALOG_VERSION) {
            return false;
        }
        checkState(array[offset] == TRANSACTION, "unknown log entry kind %s", array[offset]);
        return true;
    }

    public static void writeTransactionHeader(ByteWriter output, ByteWriter requestRecord) {
        output.writeByte(TRANSACTION);
        output.writeLengthPrefixed(requestRecord.array(), 0, requestRecord.size());
    }

    /** Returns how much {@link #writeTransactionHeader} writes. */
    public static int computeHeaderBytes(ByteWriter requestRecord) {
        return 1 + computeFieldBytes(requestRecord.size());
    }

    /** Returns {@code target} wrapped around the request record of a transaction's payload. */
    public static ByteSlice getRequestRecord(byte[] array, int offset, int length, ByteSlice target) {
        ByteReader input = new ByteReader(array, offset + 1, length - 1);
        int recordLength = input.readVarInt();
        return target.wrap(array, input.skip(recordLength), recordLength);
    }

    /** Appends a change of a table row or, if {@code isIndexEntry}, of an entry in one of the table's local indexes. */
    public static void writeChange(
            ByteWriter output,
            long storageId,
            boolean isIndexEntry,
            ByteSlice key,
            @Nullable ByteSlice before,
            @Nullable ByteSlice after) {
        output.writeByte(
                (before == null ? 0 : HAS_BEFORE) | (after == null ? 0 : HAS_AFTER) | (isIndexEntry ? INDEX_ENTRY : 0));
        output.writeVarLong(storageId);
        writeField(output, key);
        writeField(output, before);
        writeField(output, after);
    }

    /** Returns how much {@link #writeChange} writes. */
    public static int computeChangeBytes(
            long storageId, int keyLength, @Nullable ByteSlice before, @Nullable ByteSlice after) {
        return 1
                + ByteWriter.countVarLongBytes(storageId)
                + computeFieldBytes(keyLength)
                + (before == null ? 0 : computeFieldBytes(before.length()))
                + (after == null ? 0 : computeFieldBytes(after.length()));
    }

    private static void writeField(ByteWriter output, @Nullable ByteSlice field) {
        if (field != null) {
            output.writeLengthPrefixed(field.array(), field.offset(), field.length());
        }
    }

    private static int computeFieldBytes(int length) {
        return ByteWriter.countVarLongBytes(length) + length;
    }
}
