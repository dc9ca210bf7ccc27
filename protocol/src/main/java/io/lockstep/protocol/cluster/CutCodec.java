package io.lockstep.protocol.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes consecutive cuts as differences, which takes about two bytes for each shard that advanced and each committed prepare. */
public final class CutCodec {
    private static final int END_OF_CUT = 0;

    /** Precedes the changes of the committed prepares. The header of a shard is at least 2. */
    private static final int PREPARES = 1;

    private CutCodec() {}

    /** Encodes {@code cuts}, which directly follow {@code base}. */
    public static byte[] encode(Cut base, List<Cut> cuts) {
        ByteWriter writer = new ByteWriter();
        Cut previous = base;
        for (Cut cut : cuts) {
            checkArgument(cut.number() == previous.number() + 1, "cut %s follows %s", cut.number(), previous.number());
            writeDifference(writer, previous, cut);
            previous = cut;
        }
        return writer.toByteArray();
    }

    /** Returns the cuts that follow {@code base}. */
    public static List<Cut> decode(Cut base, byte[] bytes) {
        List<Cut> cuts = new ArrayList<>(1);
        ByteReader reader = new ByteReader(bytes);
        while (reader.hasRemaining()) {
            cuts.add(readDifference(reader, cuts.isEmpty() ? base : cuts.getLast()));
        }
        return cuts;
    }

    private static void writeDifference(ByteWriter writer, Cut previous, Cut cut) {
        writer.writeVarLong(cut.catalogVersion() - previous.catalogVersion());
        writer.writeSignedVarLong(cut.timeMicros() - previous.timeMicros());
        int lastShardId = -1;
        for (int shardId = 0; shardId < cut.shardCount(); shardId++) {
            if (cut.index(shardId) == previous.index(shardId)) {
                continue;
            }
            boolean termChanged = cut.term(shardId) != previous.term(shardId);
            writer.writeVarLong((shardId - lastShardId) * 2L + (termChanged ? 1 : 0));
            writer.writeVarLong(cut.index(shardId) - previous.index(shardId));
            if (termChanged) {
                writer.writeVarLong(cut.term(shardId));
            }
            lastShardId = shardId;
        }
        if (previous.committedPrepares() != null || cut.committedPrepares() != null) {
            writer.writeVarLong(PREPARES);
            writePrepares(writer, previous, cut);
        }
        writer.writeVarLong(END_OF_CUT);
    }

    /** Writes the indexes that only one of the two cuts has, downward from the shard's index. */
    private static void writePrepares(ByteWriter writer, Cut previous, Cut cut) {
        int lastShardId = -1;
        for (int shardId = 0; shardId < cut.shardCount(); shardId++) {
            long[] changed = computeSymmetricDifference(
                    previous.getCommittedPrepares(shardId), cut.getCommittedPrepares(shardId));
            if (changed.length == 0) {
                continue;
            }
            writer.writeVarInt(shardId - lastShardId);
            writer.writeVarInt(changed.length);
            for (int index = changed.length - 1; index >= 0; index--) {
                writer.writeVarLong(
                        (index + 1 < changed.length ? changed[index + 1] : cut.index(shardId)) - changed[index]);
            }
            lastShardId = shardId;
        }
    }

    private static long @Nullable [][] readPrepares(ByteReader reader, Cut previous, long[] indexes) {
        long[][] prepares = new long[indexes.length][];
        Arrays.setAll(prepares, previous::getCommittedPrepares);
        int shardId = -1;
        for (int distance = reader.readVarInt(); distance != END_OF_CUT; distance = reader.readVarInt()) {
            shardId += distance;
            long[] changed = new long[reader.readVarInt()];
            for (int index = changed.length - 1; index >= 0; index--) {
                changed[index] =
                        (index + 1 < changed.length ? changed[index + 1] : indexes[shardId]) - reader.readVarLong();
            }
            prepares[shardId] = computeSymmetricDifference(prepares[shardId], changed);
        }
        return Arrays.stream(prepares).allMatch(shardPrepares -> shardPrepares.length == 0) ? null : prepares;
    }

    /** The arguments and the result are ascending. */
    private static long[] computeSymmetricDifference(long[] left, long[] right) {
        if (left.length == 0 || right.length == 0) {
            return left.length == 0 ? right : left;
        }
        LongArrayList result = new LongArrayList();
        int leftIndex = 0;
        for (long value : right) {
            while (leftIndex < left.length && left[leftIndex] < value) {
                result.add(left[leftIndex++]);
            }
            if (leftIndex < left.length && left[leftIndex] == value) {
                leftIndex++;
            } else {
                result.add(value);
            }
        }
        result.addElements(result.size(), left, leftIndex, left.length - leftIndex);
        return result.toLongArray();
    }

    private static Cut readDifference(ByteReader reader, Cut previous) {
        long catalogVersion = previous.catalogVersion() + reader.readVarLong();
        long timeMicros = previous.timeMicros() + reader.readSignedVarLong();
        // Terms rarely change, so consecutive cuts share the array.
        long[] terms = previous.terms();
        long[] indexes = previous.indexes().clone();
        int shardId = -1;
        long header = reader.readVarLong();
        for (; header > PREPARES; header = reader.readVarLong()) {
            shardId += (int) (header / 2);
            indexes[shardId] += reader.readVarLong();
            if (header % 2 == 1) {
                terms = terms.clone();
                terms[shardId] = reader.readVarLong();
            }
        }
        return new Cut(
                previous.number() + 1,
                catalogVersion,
                timeMicros,
                terms,
                indexes,
                header == PREPARES ? readPrepares(reader, previous, indexes) : null);
    }
}
