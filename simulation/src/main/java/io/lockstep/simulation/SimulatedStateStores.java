package io.lockstep.simulation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The in-memory state stores of one machine. */
final class SimulatedStateStores implements StateStoreFactory {
    private final SimulatedDisk disk;
    private final Map<String, SimulatedStateStore> stores = new TreeMap<>();

    SimulatedStateStores(SimulatedDisk disk) {
        this.disk = disk;
    }

    @Override
    public StateStore open(String name) {
        SimulatedStateStore previous = getClosedStore(name);
        SimulatedStateStore store =
                new SimulatedStateStore(disk, previous == null ? ImmutableByteMap.EMPTY : previous.durableContent());
        stores.put(name, store);
        return store;
    }

    @Override
    public List<String> listNames() {
        return List.copyOf(stores.keySet());
    }

    @Override
    public void delete(String name) {
        stores.remove(name, getClosedStore(name));
    }

    void corruptOpenStore(RandomGenerator random) {
        List<SimulatedStateStore> openStores =
                stores.values().stream().filter(store -> !store.isClosed()).toList();
        if (!openStores.isEmpty()) {
            openStores.get(random.nextInt(openStores.size())).setCorrupt(true);
        }
    }

    boolean hasCorruptStore() {
        return stores.values().stream().anyMatch(SimulatedStateStore::isCorrupt);
    }

    void clearCorruption() {
        stores.values().forEach(store -> store.setCorrupt(false));
    }

    void dropUnflushedBatches(RandomGenerator random) {
        // The ended process keeps its own instances, so the rest of its current task changes nothing.
        stores.replaceAll((_, store) -> createClosedStore(store.drawContentAfterCrash(random)));
    }

    Map<String, ImmutableByteMap> captureStores() {
        return new TreeMap<>(Maps.transformValues(stores, SimulatedStateStore::durableContent));
    }

    void restoreStores(Map<String, ImmutableByteMap> image) {
        stores.clear();
        image.forEach((name, content) -> stores.put(name, createClosedStore(content)));
    }

    private SimulatedStateStore createClosedStore(ImmutableByteMap content) {
        SimulatedStateStore store = new SimulatedStateStore(disk, content);
        store.close();
        return store;
    }

    private @Nullable SimulatedStateStore getClosedStore(String name) {
        SimulatedStateStore store = stores.get(name);
        checkState(store == null || store.isClosed(), "state store %s is open", name);
        return store;
    }
}
