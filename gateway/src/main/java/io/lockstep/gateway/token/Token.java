package io.lockstep.gateway.token;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.runtime.codec.Checksums;
import io.lockstep.runtime.codec.CodecException;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.Arrays;
import java.util.Base64;

/**
 * Everything that a session has written, read or merged: a cut, and the log positions that this cut may not cover.
 *
 * <pre>
 * base64url(version, cluster id, cut (varint), (shard id (varint), log index (varint))*, CRC-32C)
 * </pre>
 *
 * The checksum turns a truncated token into an error, instead of a weaker guarantee.
 */
public final class Token {
    public static final long NO_CUT = -1;

    /** Maps a log position to the number of a cut that covers it, or {@link #NO_CUT}. */
    public interface Coverage {
        long findCoveringCut(int shardId, long logIndex);
    }

    private static final byte FORMAT_VERSION = 1;
    private static final int[] NO_SHARDS = {};
    private static final long[] NO_INDEXES = {};

    private long cut;
    /** Sorted, and parallel to {@link #logIndexes}. */
    private int[] shardIds = NO_SHARDS;

    private long[] logIndexes = NO_INDEXES;
    private int positionCount;
    private boolean isChanged = true;

    public long cut() {
        return cut;
    }

    public int positionCount() {
        return positionCount;
    }

    public int getShardId(int position) {
        return shardIds[position];
    }

    public long getLogIndex(int position) {
        return logIndexes[position];
    }

    public void addCut(long cutNumber) {
        if (cutNumber > cut) {
            cut = cutNumber;
            isChanged = true;
        }
    }

    public void addPosition(int shardId, long logIndex) {
        int slot = Arrays.binarySearch(shardIds, 0, positionCount, shardId);
        if (logIndex <= (slot < 0 ? 0 : logIndexes[slot])) {
            return;
        }
        if (slot < 0) {
            slot = -slot - 1;
            insertSlot(slot);
            shardIds[slot] = shardId;
        }
        logIndexes[slot] = logIndex;
        isChanged = true;
    }

    public void addAll(Token other) {
        addCut(other.cut);
        for (int i = 0; i < other.positionCount; i++) {
            addPosition(other.shardIds[i], other.logIndexes[i]);
        }
    }

    /** Replaces each position that a cut covers by that cut. */
    public void compact(Coverage coverage) {
        int keptCount = 0;
        for (int i = 0; i < positionCount; i++) {
            long cutNumber = coverage.findCoveringCut(shardIds[i], logIndexes[i]);
            if (cutNumber == NO_CUT) {
                shardIds[keptCount] = shardIds[i];
                logIndexes[keptCount++] = logIndexes[i];
            } else {
                addCut(cutNumber);
                isChanged = true;
            }
        }
        positionCount = keptCount;
    }

    public void clear() {
        cut = 0;
        positionCount = 0;
        isChanged = true;
    }

    /** Makes the next {@link #pollChanged} return true. */
    public void markChanged() {
        isChanged = true;
    }

    /** Returns whether the token has changed since the last call. */
    public boolean pollChanged() {
        boolean wasChanged = isChanged;
        isChanged = false;
        return wasChanged;
    }

    public String encode(long clusterId) {
        ByteWriter text = new ByteWriter();
        new TokenEncoder().writeText(this, clusterId, text);
        return new String(text.array(), 0, text.size(), US_ASCII);
    }

    /** Writes the binary form to {@code out}, which is empty. */
    void writeContent(ByteWriter out, long clusterId) {
        out.writeByte(FORMAT_VERSION);
        out.writeLong(clusterId);
        out.writeVarLong(cut);
        for (int i = 0; i < positionCount; i++) {
            out.writeVarInt(shardIds[i]);
            out.writeVarLong(logIndexes[i]);
        }
        out.writeInt(Checksums.computeCrc32c(out.array(), 0, out.size()));
    }

    /** Parses the output of {@link #encode}, and throws 22023 for any other text or another cluster's token. */
    public static Token decode(String text, long clusterId, int shardCount) {
        try {
            ByteReader in = verifyChecksum(Base64.getUrlDecoder().decode(text));
            checkArgument(in.readByte() == FORMAT_VERSION, "unknown format version");
            if (in.readLong() != clusterId) {
                throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "the token belongs to another cluster");
            }
            Token token = new Token();
            token.addCut(in.readVarLong());
            while (in.hasRemaining()) {
                int shardId = in.readVarInt();
                checkArgument(shardId >= 0 && shardId < shardCount, "unknown shard %s", shardId);
                token.addPosition(shardId, in.readVarLong());
            }
            return token;
        } catch (IllegalArgumentException | CodecException e) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "malformed token: " + e.getMessage());
        }
    }

    private static ByteReader verifyChecksum(byte[] bytes) {
        int length = bytes.length - Integer.BYTES;
        checkArgument(
                length > 0
                        && new ByteReader(bytes, length, Integer.BYTES).readInt()
                                == Checksums.computeCrc32c(bytes, 0, length),
                "checksum mismatch");
        return new ByteReader(bytes, 0, length);
    }

    private void insertSlot(int slot) {
        if (positionCount == shardIds.length) {
            shardIds = Arrays.copyOf(shardIds, positionCount * 2 + 2);
            logIndexes = Arrays.copyOf(logIndexes, shardIds.length);
        }
        System.arraycopy(shardIds, slot, shardIds, slot + 1, positionCount - slot);
        System.arraycopy(logIndexes, slot, logIndexes, slot + 1, positionCount - slot);
        positionCount++;
    }
}
