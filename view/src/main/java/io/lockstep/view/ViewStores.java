package io.lockstep.view;

import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import io.lockstep.storage.StorageException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the node's one view store. A corrupt store is replaced by an empty one with a higher generation in its name. */
final class ViewStores {
    private static final Logger LOG = LoggerFactory.getLogger(ViewStores.class);
    private static final String NAME_PREFIX = "views-";

    private final StateStoreFactory factory;
    private int generation;

    ViewStores(StateStoreFactory factory) {
        this.factory = factory;
    }

    /** Opens the newest generation and deletes the others. */
    StateStore openLatest() {
        List<String> names = factory.listNames().stream()
                .filter(name -> name.matches(NAME_PREFIX + "\\d+"))
                .toList();
        generation = names.stream()
                .mapToInt(name -> Integer.parseInt(name.substring(NAME_PREFIX.length())))
                .max()
                .orElse(1);
        names.stream().filter(name -> !name.equals(NAME_PREFIX + generation)).forEach(factory::delete);
        try {
            return factory.open(NAME_PREFIX + generation);
        } catch (StorageException failure) {
            if (!failure.isCorruption()) {
                throw failure;
            }
            LOG.error("The view store is corrupt; its replicas will copy their siblings", failure);
            factory.delete(NAME_PREFIX + generation);
            return openReplacement();
        }
    }

    /** Opens an empty store. The previous one stays open until the node restarts, because readers may be inside it. */
    StateStore openReplacement() {
        return factory.open(NAME_PREFIX + ++generation);
    }
}
