package io.lockstep.controller.state;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The current {@link ControllerRecord}s by class and key, in insertion order. */
public final class RecordStore {
    /** Inserts, replaces or removes one record. */
    public record Change(ControllerRecord value, boolean removed) {}

    private final Map<Class<?>, Map<Object, ControllerRecord>> tables = new LinkedHashMap<>();

    public RecordStore(List<ControllerRecord> records) {
        records.forEach(value -> apply(new Change(value, false)));
    }

    public void apply(Change change) {
        Map<Object, ControllerRecord> table = getTable(change.value().getClass());
        if (change.removed()) {
            table.remove(change.value().key());
        } else {
            table.put(change.value().key(), change.value());
        }
    }

    public <T extends ControllerRecord> @Nullable T find(Class<T> type, Object key) {
        return type.cast(getTable(type).get(key));
    }

    /** Returns a copy, so the caller may change the store while iterating. */
    public <T extends ControllerRecord> List<T> list(Class<T> type) {
        return getTable(type).values().stream().map(type::cast).toList();
    }

    /** Returns the records that precede the newest {@code retainedCount}. */
    public List<ControllerRecord> listExcess(Class<? extends ControllerRecord> type, int retainedCount) {
        Collection<ControllerRecord> records = getTable(type).values();
        return records.stream()
                .limit(Math.max(0, records.size() - retainedCount))
                .toList();
    }

    public List<ControllerRecord> listAll() {
        return tables.values().stream()
                .flatMap(table -> table.values().stream())
                .toList();
    }

    private Map<Object, ControllerRecord> getTable(Class<?> type) {
        return tables.computeIfAbsent(type, _ -> new LinkedHashMap<>());
    }
}
