package io.lockstep.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import io.lockstep.jdbc.balancing.HotKeys;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a keyed statement runs best.
 *
 * @param parameterIndex the 1-based parameter that holds the key
 * @param nodeIds the replicas of each view partition, or the leader of each shard
 * @param hotKeys null unless the statement reads a view
 */
record Route(
        int parameterIndex,
        List<List<Integer>> nodeIds,
        @Nullable HotKeys hotKeys) {
    // The tags of the server's key encoding, which is a stored format and does not change.
    private static final int INTEGER_ZERO_TAG = 0x20;
    private static final int UUID_TAG = 0x34;
    private static final int TEXT_TAG = 0x35;

    /** Parses {@code SHOW lockstep.route}, such as {@code view 1 0,1;1,2}. */
    static Optional<Route> parse(String text) {
        if (text.isEmpty()) {
            return Optional.empty();
        }
        List<String> words = Splitter.on(' ').splitToList(text);
        List<List<Integer>> nodeIds = Splitter.on(';')
                .splitToStream(words.get(2))
                .map(nodes -> Splitter.on(',')
                        .omitEmptyStrings()
                        .splitToStream(nodes)
                        .map(Integer::valueOf)
                        .toList())
                .toList();
        return Optional.of(
                new Route(Integer.parseInt(words.get(1)), nodeIds, words.get(0).equals("view") ? new HotKeys() : null));
    }

    boolean readsView() {
        return hotKeys != null;
    }

    /** Returns the owners of {@code key}; all nodes if it is hot; or none if the driver does not route its type. */
    List<Integer> selectNodes(@Nullable Object key) {
        if (hotKeys != null && hotKeys.recordRead(key)) {
            return ImmutableList.copyOf(Iterables.concat(nodeIds));
        }
        ByteArrayDataOutput encoded = ByteStreams.newDataOutput();
        if (key instanceof Long || key instanceof Integer || key instanceof Short) {
            long value = ((Number) key).longValue();
            int byteCount = (Long.SIZE + 7 - Long.numberOfLeadingZeros(value < 0 ? ~value | 1 : value)) / Byte.SIZE;
            encoded.writeByte(INTEGER_ZERO_TAG + Long.signum(value) * byteCount);
            encoded.write(Longs.toByteArray(value), Long.BYTES - byteCount, byteCount);
        } else if (key instanceof String text) {
            encoded.writeByte(TEXT_TAG);
            encoded.write(text.getBytes(UTF_8));
            encoded.writeByte(0);
        } else if (key instanceof UUID uuid) {
            encoded.writeByte(UUID_TAG);
            encoded.writeLong(uuid.getMostSignificantBits());
            encoded.writeLong(uuid.getLeastSignificantBits());
        } else {
            return List.of();
        }
        long hash =
                Hashing.farmHashFingerprint64().hashBytes(encoded.toByteArray()).asLong();
        return nodeIds.get((int) (hash >>> 33) % nodeIds.size());
    }
}
