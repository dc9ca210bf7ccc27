package io.lockstep.view.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.storage.KeyCodec;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.EpochReclaimer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Interleaves the steps of readers and the writer in the orders that a stress test reaches only by chance. */
class LookupSlotsTest {

    private static final byte[] KEY = KeyCodec.encodeValue("a key longer than its prefix");
    private static final byte[] SIMILAR_KEY = KeyCodec.encodeValue("a key longer than its suffix");
    private static final byte[] VALUE = {1, 2, 3};
    private static final long CUT = 5;

    private final LookupSlots slots = new LookupSlots(
            "format",
            new BlockTable(new EpochReclaimer(new Arena(1 << 20, Long.MAX_VALUE)), BlockKind.ofBuckets(1), 0));
    private int slotBytes;
    private long address;

    @BeforeEach
    void allocateSlots() {
        slots.cache.useSlots();
        slots.onTick(1);
        slotBytes = slots.cache.getSlots().slotBytes();
        address = slots.cache.getSlots().getAddress(Keys.hashForCache(KEY, 0, KEY.length));
    }

    @Test
    void servesValueForItsKeyFromItsCutUntilItIsInvalidated() {
        fillSlot(KEY, LookupSlots.getState(address));

        assertThat(hasValue(KEY, CUT)).isTrue();
        assertThat(hasValue(KEY, CUT - 1)).isFalse();
        assertThat(hasValue(SIMILAR_KEY, CUT)).isFalse();
        slots.invalidate(KEY, 0, KEY.length);
        assertThat(hasValue(KEY, CUT)).isFalse();
    }

    @Test
    void rejectsValueThatWasReadBeforeChangeEvenIfSlotHadAnotherKey() {
        byte[] otherKey = KeyCodec.encodeValue(1L);
        fillSlot(otherKey, LookupSlots.getState(address));
        long stateBeforeChange = LookupSlots.getState(address);

        slots.invalidate(KEY, 0, KEY.length);
        fillSlot(KEY, stateBeforeChange);

        assertThat(hasValue(KEY, CUT)).isFalse();
        assertThat(hasValue(otherKey, CUT)).isTrue();
    }

    private void fillSlot(byte[] key, long state) {
        slots.tryFill(address, slotBytes, state, key, 0, key.length, CUT, VALUE, 0, VALUE.length);
    }

    private boolean hasValue(byte[] key, long cut) {
        return LookupSlots.tryCopyValue(
                        address,
                        slotBytes,
                        LookupSlots.getState(address),
                        key,
                        0,
                        key.length,
                        cut,
                        new byte[slotBytes],
                        0)
                == VALUE.length;
    }
}
