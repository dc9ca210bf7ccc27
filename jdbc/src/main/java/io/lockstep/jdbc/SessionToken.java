package io.lockstep.jdbc;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A decoded token, which the driver needs in order to merge the tokens of concurrent connections. Immutable.
 *
 * <pre>
 * base64url(version, cluster id, cut (varint), (shard id (varint), log index (varint))*, CRC-32C)
 * </pre>
 *
 * @param positions log indexes by shard id, which {@code cut} may not cover
 */
public record SessionToken(long clusterId, long cut, Map<Long, Long> positions) {
    public static final SessionToken EMPTY = new SessionToken(0, 0, Map.of());
    private static final byte FORMAT_VERSION = 1;
    private static final int MAX_VARINT_BYTES = 10;

    public static SessionToken decode(@Nullable String text) throws SQLException {
        ByteBuffer input = ByteBuffer.wrap(Base64.getUrlDecoder().decode(Strings.nullToEmpty(text)));
        if (!input.hasRemaining() || input.get() != FORMAT_VERSION) {
            throw new SQLException("the server reports no lockstep.token of format version " + FORMAT_VERSION, "0A000");
        }
        long clusterId = input.getLong();
        long cut = readVarLong(input);
        Map<Long, Long> positions = new TreeMap<>();
        while (input.remaining() > Integer.BYTES) {
            positions.put(readVarLong(input), readVarLong(input));
        }
        return new SessionToken(clusterId, cut, positions);
    }

    public String encode() {
        ByteBuffer output = ByteBuffer.allocate((2 * positions.size() + 3) * MAX_VARINT_BYTES)
                .put(FORMAT_VERSION)
                .putLong(clusterId);
        writeVarLong(output, cut);
        new TreeMap<>(positions).forEach((shardId, index) -> {
            writeVarLong(output, shardId);
            writeVarLong(output, index);
        });
        output.putInt(
                Hashing.crc32c().hashBytes(output.array(), 0, output.position()).asInt());
        return Base64.getUrlEncoder().withoutPadding().encodeToString(Arrays.copyOf(output.array(), output.position()));
    }

    public boolean covers(SessionToken other) {
        return cut >= other.cut && other.positions.entrySet().stream().allMatch(this::coversPosition);
    }

    /** Returns a token that covers both. The token of a cluster that has replaced this one at its address wins. */
    public SessionToken merge(SessionToken newer) {
        if (clusterId != newer.clusterId) {
            return newer;
        }
        Map<Long, Long> merged = new TreeMap<>(positions);
        newer.positions.forEach((shardId, index) -> merged.merge(shardId, index, Math::max));
        return new SessionToken(clusterId, Math.max(cut, newer.cut), merged);
    }

    /**
     * Merges the token that a server session has {@code reported}. A position that the session has {@code seen} and no
     * longer reports is covered by its cut, so it is dropped.
     */
    public SessionToken mergeReported(SessionToken reported, SessionToken seen) {
        return new SessionToken(
                        clusterId, cut, Maps.filterEntries(positions, position -> !seen.coversPosition(position)))
                .merge(reported);
    }

    /** Returns the parts of this token that exceed {@code other}. */
    SessionToken subtract(SessionToken other) {
        return other.equals(EMPTY)
                ? this
                : new SessionToken(
                        clusterId,
                        cut > other.cut ? cut : 0,
                        Map.copyOf(Maps.filterEntries(positions, position -> !other.coversPosition(position))));
    }

    private boolean coversPosition(Map.Entry<Long, Long> position) {
        return positions.getOrDefault(position.getKey(), 0L) >= position.getValue();
    }

    private static long readVarLong(ByteBuffer input) {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = input.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    private static void writeVarLong(ByteBuffer output, long value) {
        long remaining = value;
        for (; remaining >= 0x80; remaining >>>= 7) {
            output.put((byte) (remaining | 0x80));
        }
        output.put((byte) remaining);
    }
}
