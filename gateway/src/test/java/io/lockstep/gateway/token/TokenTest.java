package io.lockstep.gateway.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lockstep.sql.SqlException;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenTest {
    private static final long CLUSTER_ID = 0x1234_5678_9ABC_DEF0L;
    private static final int SHARD_COUNT = 64;

    @Test
    void largestTokenRoundTripsAndFitsInACookie() {
        Token token = new Token();
        token.addCut(Long.MAX_VALUE);
        IntStream.range(0, SHARD_COUNT).forEach(shardId -> token.addPosition(shardId, Long.MAX_VALUE - shardId));

        String text = token.encode(CLUSTER_ID);
        Token decoded = Token.decode(text, CLUSTER_ID, SHARD_COUNT);

        assertThat(text).matches("[A-Za-z0-9._~=-]+").hasSizeLessThan(1024);
        assertThat(decoded.cut()).isEqualTo(Long.MAX_VALUE);
        assertThat(getPositions(decoded)).hasSize(SHARD_COUNT).isEqualTo(getPositions(token));
    }

    @Test
    void mergingKeepsTheMaximumOfEachShard() {
        Random random = new Random(1);
        Token token = new Token();
        Map<Integer, Long> expected = new TreeMap<>();
        for (int i = 0; i < 500; i++) {
            Token other = new Token();
            other.addPosition(random.nextInt(SHARD_COUNT), random.nextLong(1, 1000));
            expected.merge(other.getShardId(0), other.getLogIndex(0), Math::max);
            token.addAll(other);
            assertThat(getPositions(token)).isEqualTo(expected);
        }
    }

    @Test
    void compactionReplacesOnlyCoveredPositions() {
        Token token = new Token();
        token.addPosition(3, 10);
        token.addPosition(5, 20);

        token.compact((shardId, _) -> shardId == 3 ? 7 : Token.NO_CUT);

        assertThat(token.cut()).isEqualTo(7);
        assertThat(getPositions(token)).isEqualTo(Map.of(5, 20L));
    }

    @Test
    void olderStateIsNotReportedAsAChange() {
        Token token = new Token();
        token.addCut(9);
        token.addPosition(1, 9);
        assertThat(token.pollChanged()).isTrue();

        token.addCut(8);
        token.addPosition(1, 9);

        assertThat(token.pollChanged()).isFalse();
    }

    @Test
    void tokenOfAnotherClusterIsRefused() {
        assertThatThrownBy(() -> Token.decode(new Token().encode(1), CLUSTER_ID, SHARD_COUNT))
                .hasMessageContaining("another cluster");
    }

    @Test
    void damagedTokenIsRefusedInsteadOfWeakened() {
        Random random = new Random(2);
        for (int i = 0; i < 20_000; i++) {
            Token token = new Token();
            token.addCut(random.nextInt(1 << 30));
            random.ints(random.nextInt(4), 0, SHARD_COUNT)
                    .forEach(shardId -> token.addPosition(shardId, random.nextInt(1 << 20)));
            StringBuilder text = new StringBuilder(token.encode(CLUSTER_ID));
            // The last character has padding bits, which carry no information.
            int index = random.nextInt(text.length() - 1);
            switch (random.nextInt(3)) {
                case 0 -> text.setLength(index);
                case 1 -> text.deleteCharAt(index);
                default -> text.setCharAt(index, (char) (text.charAt(index) ^ random.nextInt(1, 256)));
            }
            assertThatThrownBy(() -> Token.decode(text.toString(), CLUSTER_ID, SHARD_COUNT))
                    .isInstanceOfSatisfying(
                            SqlException.class, e -> assertThat(e.sqlState()).isEqualTo("22023"));
        }
    }

    private static Map<Integer, Long> getPositions(Token token) {
        return IntStream.range(0, token.positionCount())
                .boxed()
                .collect(Collectors.toMap(token::getShardId, token::getLogIndex));
    }

    /** Applications store tokens, and the JDBC driver's SessionTokenTest checks its codec against the same text. */
    @Test
    void matchesFormatVersion1() {
        String expectedText = "Af_________7gICAgIAgAH__B4ABngLDNg";
        Token token = new Token();
        token.addCut(1L << 40);
        token.addPosition(0, 127);
        token.addPosition(1023, 128);

        assertThat(token.encode(-5)).isEqualTo(expectedText);
        assertThat(Token.decode(expectedText, -5, 1024).encode(-5)).isEqualTo(expectedText);
    }
}
