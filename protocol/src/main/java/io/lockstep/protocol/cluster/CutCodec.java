package io.lockstep.protocol.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Encodes consecutive cuts as differences, which takes about two bytes for each shard that advanced. */
public final class CutCodec {
    private static final int END_OF_CUT = 0;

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
        writer.writeVarLong(END_OF_CUT);
    }

    private static Cut readDifference(ByteReader reader, Cut previous) {
        long catalogVersion = previous.catalogVersion() + reader.readVarLong();
        long timeMicros = previous.timeMicros() + reader.readSignedVarLong();
        // Terms rarely change, so consecutive cuts share the array.
        long[] terms = previous.terms();
        long[] indexes = previous.indexes().clone();
        int shardId = -1;
        for (long header = reader.readVarLong(); header != END_OF_CUT; header = reader.readVarLong()) {
            shardId += (int) (header / 2);
            indexes[shardId] += reader.readVarLong();
            if (header % 2 == 1) {
                terms = terms.clone();
                terms[shardId] = reader.readVarLong();
            }
        }
        return new Cut(previous.number() + 1, catalogVersion, timeMicros, terms, indexes);
    }
}
