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
 * prepare          0x04, details (length-prefixed) and request record (length-prefixed together), change*
 * commit           0x05, as a prepare
 * resolve          0x06, index of the prepare (varint, length-prefixed), change*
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

    /** What precedes the request record in an entry of another kind than {@link EntryKind#TRANSACTION}. */
    public static final class HeaderPrefix {
        private final EntryKind kind;
        private final ByteWriter bytes = new ByteWriter();

        private HeaderPrefix(EntryKind kind) {
            this.kind = kind;
        }

        /** {@code ownerId} names the provisional schema changes that the entry commits too. */
        public static HeaderPrefix ofSchemaTransaction(UUID ownerId) {
            HeaderPrefix prefix = new HeaderPrefix(EntryKind.SCHEMA_TRANSACTION);
            prefix.bytes.writeLong(ownerId.getMostSignificantBits());
            prefix.bytes.writeLong(ownerId.getLeastSignificantBits());
            return prefix;
        }

        /** {@code details} belong to a prepare or a commit, and only the shard reads them. */
        public static HeaderPrefix ofDetails(EntryKind kind, byte[] details) {
            HeaderPrefix prefix = new HeaderPrefix(kind);
            prefix.bytes.writeLengthPrefixed(details);
            return prefix;
        }
    }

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

    public static void writeTransactionHeader(
            ByteWriter output, ByteWriter requestRecord, @Nullable HeaderPrefix prefix) {
        output.writeByte((prefix == null ? EntryKind.TRANSACTION : prefix.kind).code());
        output.writeVarInt(computeRecordBytes(requestRecord, prefix));
        if (prefix != null) {
            output.writeBytes(prefix.bytes.array(), 0, prefix.bytes.size());
        }
        output.writeBytes(requestRecord.array(), 0, requestRecord.size());
    }

    /** Returns how much {@link #writeTransactionHeader} writes. */
    public static int computeHeaderBytes(ByteWriter requestRecord, @Nullable HeaderPrefix prefix) {
        return 1 + computeFieldBytes(computeRecordBytes(requestRecord, prefix));
    }

    /** Returns {@code target} wrapped around the request record of a payload that answers a request. */
    public static ByteSlice getRequestRecord(byte[] array, int offset, int length, ByteSlice target) {
        ByteReader input = new ByteReader(array, offset + 1, length - 1);
        int headerLength = input.readVarInt();
        int endOffset = input.position() + headerLength;
        input.skip(
                switch (EntryKind.fromPayload(array, offset, length)) {
                    case TRANSACTION -> 0;
                    case SCHEMA_TRANSACTION -> OWNER_ID_BYTES;
                    case PREPARE, COMMIT -> input.readVarInt();
                    case EMPTY, CATALOG_VERSION, RESOLVE ->
                        throw new IllegalArgumentException(
                                "an entry of kind " + array[offset] + " has no request record");
                });
        return target.wrap(array, input.position(), endOffset - input.position());
    }

    /** Returns the details of a prepare or a commit. */
    public static byte[] copyDetails(byte[] array, int offset, int length) {
        return skipToHeader(array, offset, length).readLengthPrefixed();
    }

    /** Returns the resolve entry for the entry {@code prepareIndex}, whose payload is null if it has aborted. */
    public static ByteWriter encodeResolve(long prepareIndex, byte @Nullable [] committedPayload) {
        RowChangeCursor changes = new RowChangeCursor();
        if (committedPayload != null) {
            changes.wrapCutEntry(committedPayload);
        }
        int changeBytes = changes.endOffset() - changes.nextOffset();
        int headerBytes = ByteWriter.countVarLongBytes(prepareIndex);
        ByteWriter output = new ByteWriter(1 + computeFieldBytes(headerBytes) + changeBytes);
        output.writeByte(EntryKind.RESOLVE.code());
        output.writeVarInt(headerBytes);
        output.writeVarLong(prepareIndex);
        output.writeBytes(changes.bytes(), changes.nextOffset(), changeBytes);
        return output;
    }

    /** Returns the index of the prepare entry that an {@link EntryKind#RESOLVE} ends. */
    public static long decodeResolvedIndex(byte[] array, int offset, int length) {
        return skipToHeader(array, offset, length).readVarLong();
    }

    /** Returns the owner of the schema changes that an {@link EntryKind#SCHEMA_TRANSACTION} commits. */
    public static UUID decodeSchemaOwnerId(byte[] array, int offset, int length) {
        ByteReader input = skipToHeader(array, offset, length);
        return new UUID(input.readLong(), input.readLong());
    }

    private static ByteReader skipToHeader(byte[] array, int offset, int length) {
        ByteReader input = new ByteReader(array, offset + 1, length - 1);
        var _ = input.readVarInt();
        return input;
    }

    private static int computeRecordBytes(ByteWriter requestRecord, @Nullable HeaderPrefix prefix) {
        return requestRecord.size() + (prefix == null ? 0 : prefix.bytes.size());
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
