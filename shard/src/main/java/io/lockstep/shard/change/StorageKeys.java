package io.lockstep.shard.change;

import com.google.common.primitives.Ints;
import io.lockstep.protocol.shard.RowChangeCursor;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.StateReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the state store that the shard replicas of one lane share.
 *
 * <pre>
 * shard id (2 bytes), 0                                  applied position and catalog version
 * shard id,           0, index (8 bytes)                 payload of an open prepare entry
 * shard id,           1, client id (8 bytes)             recent outcomes of one client
 * shard id,           2, storage id (4 bytes)            marks a table whose rows were deleted
 * shard id,           3, storage id, primary key         table row
 * shard id,           4, storage id, index entry key     entry of a local index
 * </pre>
 *
 * Within a shard, a <em>key space</em> stands for the kind and the storage id: it is the storage id, with the sign bit set
 * for index entries. The unsigned order of key spaces is the order of their keys.
 */
public final class StorageKeys {
    /** The length of what precedes a primary key or an index entry key. */
    public static final int TABLE_PREFIX_BYTES = 7;

    public static final int SHARD_PREFIX_BYTES = 2;

    private static final byte HEADER = 0;
    private static final byte CLIENT = 1;
    private static final byte DROPPED_TABLE = 2;
    private static final byte ROW = 3;
    private static final byte INDEX_ENTRY = 4;
    private static final byte[] EMPTY = {};

    private StorageKeys() {}

    public static byte[] forShard(int shardId) {
        return new byte[] {(byte) (shardId >> Byte.SIZE), (byte) shardId};
    }

    public static byte[] forHeader(int shardId) {
        return forKind(shardId, HEADER);
    }

    public static byte[] forPrepare(int shardId, long index) {
        return ByteBuffer.allocate(SHARD_PREFIX_BYTES + 1 + Long.BYTES)
                .put(forHeader(shardId))
                .putLong(index)
                .array();
    }

    public static long getPrepareIndex(byte[] key) {
        return ByteBuffer.wrap(key).getLong(SHARD_PREFIX_BYTES + 1);
    }

    public static byte[] forClients(int shardId) {
        return forKind(shardId, CLIENT);
    }

    public static byte[] forClient(int shardId, long clientId) {
        return ByteBuffer.allocate(SHARD_PREFIX_BYTES + 1 + Long.BYTES)
                .put(forClients(shardId))
                .putLong(clientId)
                .array();
    }

    public static byte[] forDroppedTable(int shardId, long storageId) {
        return forTable(shardId, DROPPED_TABLE, storageId, EMPTY);
    }

    public static byte[] forRows(int shardId) {
        return forKind(shardId, ROW);
    }

    public static byte[] forRow(int shardId, long storageId, byte[] primaryKey) {
        return forTable(shardId, ROW, storageId, primaryKey);
    }

    public static byte[] forIndexEntry(int shardId, long storageId, byte[] entryKey) {
        return forTable(shardId, INDEX_ENTRY, storageId, entryKey);
    }

    public static int getIndexKeySpace(int storageId) {
        return storageId | Integer.MIN_VALUE;
    }

    public static int getKeySpace(RowChangeCursor change) {
        return change.isIndexEntry() ? getIndexKeySpace((int) change.storageId()) : (int) change.storageId();
    }

    static int getKeySpace(byte[] key) {
        int storageId = Ints.fromBytes(key[3], key[4], key[5], key[6]);
        return key[SHARD_PREFIX_BYTES] == INDEX_ENTRY ? getIndexKeySpace(storageId) : storageId;
    }

    static void writeTablePrefix(ByteWriter output, int shardId, int keySpace) {
        output.writeShort(shardId);
        output.writeByte(keySpace < 0 ? INDEX_ENTRY : ROW);
        output.writeInt(keySpace & Integer.MAX_VALUE);
    }

    public static int getShardId(byte[] key) {
        return (key[0] & 0xFF) << Byte.SIZE | (key[1] & 0xFF);
    }

    /** Returns the first key in {@code [from, to)}, or null. */
    public static byte @Nullable [] findFirst(StateReader store, byte[] from, byte[] to) {
        List<byte[]> found = new ArrayList<>(1);
        store.scan(from, to, false, (key, _) -> !found.add(key));
        return found.isEmpty() ? null : found.getFirst();
    }

    private static byte[] forKind(int shardId, byte kind) {
        return new byte[] {(byte) (shardId >> Byte.SIZE), (byte) shardId, kind};
    }

    private static byte[] forTable(int shardId, byte kind, long storageId, byte[] suffix) {
        return ByteBuffer.wrap(new byte[TABLE_PREFIX_BYTES + suffix.length])
                .putShort((short) shardId)
                .put(kind)
                .putInt(Math.toIntExact(storageId))
                .put(suffix)
                .array();
    }
}
