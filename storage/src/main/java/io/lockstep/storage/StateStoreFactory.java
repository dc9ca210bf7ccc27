package io.lockstep.storage;

import java.util.List;

/** The named state stores of one node, which share one memory budget. Thread-safe and blocking. */
public interface StateStoreFactory {
    /**
     * Opens {@code name}, creating it if needed. A store has a fixed cost, so a role opens one and prefixes its keys.
     *
     * @throws StorageException if the store is corrupt
     */
    StateStore open(String name);

    /** Opens a store whose large values are soon deleted, such as log segments, so that compaction need not rewrite them. */
    default StateStore openWithShortLivedValues(String name) {
        return open(name);
    }

    /** Opens a store that speeds up wide scans of the keys that share their first {@code prefixBytes}, such as a table. */
    default StateStore openWithScanPrefix(String name, int prefixBytes) {
        return open(name);
    }

    List<String> listNames();

    /** Deletes a store that is not open. */
    void delete(String name);
}
