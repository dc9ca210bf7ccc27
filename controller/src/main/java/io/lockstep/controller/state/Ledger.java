package io.lockstep.controller.state;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The current {@link LedgerRecord}s by class and key, in insertion order. */
public final class Ledger {
    /** Inserts, replaces or removes one record. */
    public record Change(LedgerRecord value, boolean removed) {}

    private final Map<Class<?>, Map<Object, LedgerRecord>> tables = new LinkedHashMap<>();

    public Ledger(List<LedgerRecord> records) {
        records.forEach(value -> apply(new Change(value, false)));
    }

    public void apply(Change change) {
        Map<Object, LedgerRecord> table = getTable(change.value().getClass());
        if (change.removed()) {
            table.remove(change.value().key());
        } else {
            table.put(change.value().key(), change.value());
        }
    }

    public <T extends LedgerRecord> @Nullable T find(Class<T> type, Object key) {
        return type.cast(getTable(type).get(key));
    }

    /** Returns a copy, so the caller may change the ledger while iterating. */
    public <T extends LedgerRecord> List<T> list(Class<T> type) {
        return getTable(type).values().stream().map(type::cast).toList();
    }

    /** Returns the records that precede the newest {@code retainedCount}. */
    public List<LedgerRecord> listExcess(Class<? extends LedgerRecord> type, int retainedCount) {
        Collection<LedgerRecord> records = getTable(type).values();
        return records.stream()
                .limit(Math.max(0, records.size() - retainedCount))
                .toList();
    }

    public List<LedgerRecord> listAll() {
        return tables.values().stream()
                .flatMap(table -> table.values().stream())
                .toList();
    }

    private Map<Object, LedgerRecord> getTable(Class<?> type) {
        return tables.computeIfAbsent(type, _ -> new LinkedHashMap<>());
    }
}
