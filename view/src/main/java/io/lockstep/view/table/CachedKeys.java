package io.lockstep.view.table;

import io.lockstep.protocol.layout.IndexLayout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Enumerates the keys of one {@link ValueSlots}, for the audit. Thread-safe inside an epoch guard. */
public final class CachedKeys {
    private final EntryTable table;
    private final ValueSlots slots;
    private final int valueCount;
    private final boolean isDescending;

    private CachedKeys(EntryTable table, ValueSlots slots, int valueCount, boolean isDescending) {
        this.table = table;
        this.slots = slots;
        this.valueCount = valueCount;
        this.isDescending = isDescending;
    }

    /** Lists the encoded heads last, because reading one may replace lookup values. A shared table is verified by itself. */
    public static List<CachedKeys> listCaches(IndexTables tables) {
        IndexLayout layout = tables.getLayout();
        List<CachedKeys> caches = new ArrayList<>();
        for (List<Integer> group : layout.groupLookups()) {
            if (layout.lookups().get(group.getFirst()).source() != null) {
                continue;
            }
            LookupTable table = tables.getLookup(group.getFirst());
            int valueCount =
                    layout.lookups().get(group.getFirst()).referenceColumns().size();
            table.encodings.listSlots().forEach(slots -> caches.add(new CachedKeys(table, slots, valueCount, false)));
        }
        for (ValueSlots slots : tables.getSpine().encodings.listSlots()) {
            caches.add(new CachedKeys(
                    tables.getSpine(), slots, 1, layout.keys().getFirst().descending()));
        }
        return caches;
    }

    public EntryTable getTable() {
        return table;
    }

    public Object getFormat() {
        return slots.format;
    }

    /** See {@link ValueSlots#encoder}. */
    public Object getEncoder() {
        return slots.encoder;
    }

    public int getSlotCount() {
        DirectMappedCache.Slots memory = slots.cache.getSlots();
        return memory == null ? 0 : memory.count();
    }

    /** See {@link ValueSlots#findKey}. */
    public byte @Nullable [] findKey(int slotIndex) {
        DirectMappedCache.Slots memory = slots.cache.getSlots();
        return memory == null || slotIndex >= memory.count()
                ? null
                : slots.findKey(
                        memory.firstAddress() + (long) slotIndex * memory.slotBytes(),
                        memory.slotBytes(),
                        valueCount,
                        isDescending);
    }
}
