package io.lockstep.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CutCodecTest {
    private static final int SHARD_COUNT = 5;

    @Test
    void cutsKeepTheirCommittedPrepares() {
        RandomGenerator random = new SplittableRandom(1);
        List<Cut> cuts = new ArrayList<>(List.of(Cut.createEmpty(0, 0, 0, SHARD_COUNT)));
        while (cuts.size() < 500) {
            cuts.add(drawNextCut(cuts.getLast(), random));
        }
        List<Cut> following = cuts.subList(1, cuts.size());

        List<Cut> decoded = CutCodec.decode(cuts.getFirst(), CutCodec.encode(cuts.getFirst(), following));

        assertThat(decoded).usingRecursiveComparison().isEqualTo(following);
    }

    @Test
    void cutWithoutPreparesHasTheBytesOfEarlierReleases() {
        Cut cut = new Cut(1, 2, 3, new long[] {0, 4}, new long[] {0, 5});

        assertThat(CutCodec.encode(Cut.createEmpty(0, 0, 0, 2), List.of(cut))).containsExactly(2, 6, 5, 5, 4, 0);
    }

    private static Cut drawNextCut(Cut previous, RandomGenerator random) {
        long[] indexes = Arrays.stream(previous.indexes())
                .map(index -> index + random.nextInt(4))
                .toArray();
        long[][] prepares = new long[SHARD_COUNT][];
        double density = random.nextInt(3) * 0.3;
        Arrays.setAll(
                prepares,
                shardId -> LongStream.rangeClosed(Math.max(1, indexes[shardId] - 9), indexes[shardId])
                        .filter(_ -> random.nextDouble() < density)
                        .toArray());
        boolean hasPrepares = Arrays.stream(prepares).anyMatch(shardPrepares -> shardPrepares.length > 0);
        return new Cut(previous.number() + 1, 0, 0, previous.terms(), indexes, hasPrepares ? prepares : null);
    }
}
