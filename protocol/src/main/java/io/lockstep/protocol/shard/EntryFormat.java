package io.lockstep.protocol.shard;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.ByteSlice;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a shard's log entry. Its first byte names the {@link EntryKind}.
 *
 * <pre>
 * catalog version  0x01, version (varint)
 * transaction      0x02, request record (length-prefixed; read only by the shard), change*
 * with DDL         0x03, lock owner id (16) and request record (length-prefixed together), change*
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

    private static final int OWNER_ID_BYTES = 2 * Long.BYTES;

    private EntryFormat() {}

    public static byte[] encodeCatalogVersion(long version) {
        ByteWriter output = new ByteWriter();
        output.writeByte(EntryKind.CATALOG_VERSION.code());
        output.writeVarLong(version);
        return output.toByteArray();
    }

    public static long decodeCatalogVersion(byte[] payload) {
        return new ByteReader(payload, 1, payload.length - 1).readVarLong();
    }

    /** {@code schemaOwnerId} names the provisional schema changes that the entry commits too, if there are any. */
    public static void writeTransactionHeader(
            ByteWriter output, ByteWriter requestRecord, @Nullable UUID schemaOwnerId) {
        output.writeByte((schemaOwnerId == null ? EntryKind.TRANSACTION : EntryKind.SCHEMA_TRANSACTION).code());
        output.writeVarInt(computeRecordBytes(requestRecord, schemaOwnerId));
        if (schemaOwnerId != null) {
            output.writeLong(schemaOwnerId.getMostSignificantBits());
            output.writeLong(schemaOwnerId.getLeastSignificantBits());
        }
        output.writeBytes(requestRecord.array(), 0, requestRecord.size());
    }

    /** Returns how much {@link #writeTransactionHeader} writes. */
    public static int computeHeaderBytes(ByteWriter requestRecord, @Nullable UUID schemaOwnerId) {
        return 1 + computeFieldBytes(computeRecordBytes(requestRecord, schemaOwnerId));
    }

    /** Returns {@code target} wrapped around the request record of a transaction's payload. */
    public static ByteSlice getRequestRecord(byte[] array, int offset, int length, ByteSlice target) {
        ByteReader input = new ByteReader(array, offset + 1, length - 1);
        int recordLength = input.readVarInt();
        int skippedBytes = array[offset] == EntryKind.SCHEMA_TRANSACTION.code() ? OWNER_ID_BYTES : 0;
        return target.wrap(array, input.skip(recordLength) + skippedBytes, recordLength - skippedBytes);
    }

    /** Returns the owner of the schema changes that an {@link EntryKind#SCHEMA_TRANSACTION} commits. */
    public static UUID decodeSchemaOwnerId(byte[] array, int offset, int length) {
        ByteReader input = new ByteReader(array, offset + 1, length - 1);
        var _ = input.readVarInt();
        return new UUID(input.readLong(), input.readLong());
    }

    private static int computeRecordBytes(ByteWriter requestRecord, @Nullable UUID schemaOwnerId) {
        return requestRecord.size() + (schemaOwnerId == null ? 0 : OWNER_ID_BYTES);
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
