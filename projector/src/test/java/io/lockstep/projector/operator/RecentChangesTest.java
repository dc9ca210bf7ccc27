package io.lockstep.projector.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentChangesTest {
    @Test
    void equalsALinkedHashMap() {
        Random random = new Random(1);
        var actual = new RecentChanges();
        LinkedHashMap<String, String> expected = new LinkedHashMap<>();
        for (int round = 0; round < 50; round++) {
            int keyCount = 1 << random.nextInt(12);
            for (int i = 0; i < 5000 || !expected.isEmpty(); i++) {
                if (i < 5000 && (expected.isEmpty() || random.nextInt(4) > 0)) {
                    byte[] key = Integer.toString(random.nextInt(keyCount)).getBytes(UTF_8);
                    String value = "x".repeat(random.nextInt(40)) + i;
                    assertThat(actual.remove(key, 0, key.length) ? readValue(actual) : null)
                            .isEqualTo(expected.putLast(new String(key, UTF_8), value));
                    actual.add(key, 0, key.length).writeBytes(value.getBytes(UTF_8));
                    actual.finishEntry();
                } else {
                    actual.removeOldest();
                    String key = new String(actual.array(), actual.keyOffset(), actual.keyLength(), UTF_8);
                    assertThat(Map.entry(key, readValue(actual))).isEqualTo(expected.pollFirstEntry());
                }
            }
            assertThat(actual.getContentBytes()).isZero();
            actual.trim();
        }
    }

    private static String readValue(RecentChanges changes) {
        return new String(changes.array(), changes.valueOffset(), changes.valueLength(), UTF_8);
    }
}
