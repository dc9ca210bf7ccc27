package io.lockstep.view.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.lockstep.storage.KeyCodec;
import io.lockstep.view.memory.Arena;
import io.lockstep.view.memory.CacheAllowance;
import io.lockstep.view.memory.EpochReclaimer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Interleaves the steps of readers and the writer in the orders that a stress test reaches only by chance. */
class ValueSlotsTest {

    private static final byte[] KEY = KeyCodec.encodeValue("a key longer than its prefix");
    private static final byte[] SIMILAR_KEY = KeyCodec.encodeValue("a key longer than its suffix");
    private static final byte[] VALUE = {1, 2, 3};
    private static final long CUT = 5;

    private final ValueSlots slots = new ValueSlots(
            "format",
            "encoder",
            new DirectMappedCache(
                    new BlockTable(
                            new EpochReclaimer(new Arena(1 << 20, Long.MAX_VALUE)),
                            BlockKind.ofBuckets(1),
                            /* source= */ null,
                            0),
                    CacheAllowance.Priority.GUARANTEED),
            512);
    private int slotBytes;
    private long address;

    @BeforeEach
    void allocateSlots() {
        slots.cache.useSlots();
        slots.onTick(1, Runnable::run);
        slotBytes = slots.cache.getSlots().slotBytes();
        address = slots.cache.getSlots().getAddress(Keys.hashForCache(KEY, 0, KEY.length));
    }

    @Test
    void servesValueForItsKeyFromItsCutUntilItIsInvalidated() {
        fillSlot(KEY, ValueSlots.getState(address));

        assertThat(hasValue(KEY, CUT)).isTrue();
        assertThat(hasValue(KEY, CUT - 1)).isFalse();
        assertThat(hasValue(SIMILAR_KEY, CUT)).isFalse();
        invalidateKey();
        assertThat(hasValue(KEY, CUT)).isFalse();
    }

    @Test
    void rejectsValueThatWasReadBeforeChangeEvenIfSlotHadAnotherKey() {
        byte[] otherKey = KeyCodec.encodeValue(1L);
        fillSlot(otherKey, ValueSlots.getState(address));
        long stateBeforeChange = ValueSlots.getState(address);

        invalidateKey();
        fillSlot(KEY, stateBeforeChange);

        assertThat(hasValue(KEY, CUT)).isFalse();
        assertThat(hasValue(otherKey, CUT)).isTrue();
    }

    @Test
    void missesAfterDiscardUntilSlotIsFilledAgain() {
        fillSlot(KEY, ValueSlots.getState(address));

        slots.discardValues();

        assertThat(hasValue(KEY, CUT)).isFalse();
        fillSlot(KEY, ValueSlots.getState(address));
        assertThat(hasValue(KEY, CUT)).isTrue();
    }

    private void invalidateKey() {
        slots.invalidate(Keys.hashForCache(KEY, 0, KEY.length), Keys.getPrefix(KEY, 0, KEY.length), null);
    }

    private void fillSlot(byte[] key, long state) {
        slots.tryFill(address, slotBytes, state, key, 0, key.length, CUT, VALUE, 0, VALUE.length);
    }

    private boolean hasValue(byte[] key, long cut) {
        return slots.tryCopyValue(
                        address,
                        slotBytes,
                        ValueSlots.getState(address),
                        key,
                        0,
                        key.length,
                        cut,
                        new byte[slotBytes],
                        0)
                == VALUE.length;
    }
}
