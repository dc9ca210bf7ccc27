package io.lockstep.projector;

import io.lockstep.projector.stage.StageId;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateReader;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import io.lockstep.storage.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the projector's state store, and discards it when it is corrupt: all of its content can be recomputed. */
final class ProjectorStore {
    private static final Logger LOG = LoggerFactory.getLogger(ProjectorStore.class);
    private static final String NAME = "projector";

    /** An empty store whose existence tells the next start to discard {@link #NAME}, which cannot be deleted in use. */
    private static final String CORRUPTION_MARKER = "projector-corrupt";

    private ProjectorStore() {}

    static StateStore open(StateStoreFactory stores) {
        if (stores.listNames().contains(CORRUPTION_MARKER)) {
            stores.delete(NAME);
            stores.delete(CORRUPTION_MARKER);
        }
        try {
            return stores.openWithShortLivedValues(NAME);
        } catch (StorageException e) {
            if (!e.isCorruption()) {
                throw e;
            }
            LOG.warn("Discarding the corrupt state store {}", NAME, e);
            stores.delete(NAME);
            return stores.openWithShortLivedValues(NAME);
        }
    }

    static void haltOnFailure(NodeRuntime runtime, StateStoreFactory stores, Exception failure) {
        if (failure instanceof StorageException storageFailure && storageFailure.isCorruption()) {
            stores.open(CORRUPTION_MARKER).close();
        }
        runtime.halt(failure);
    }

    /** Returns the prefix of every stage that has stored keys. */
    static List<ByteKey> listStagePrefixes(StateReader store) {
        List<ByteKey> prefixes = new ArrayList<>();
        for (int foundCount = 0; prefixes.size() == foundCount; foundCount++) {
            byte[] from = prefixes.isEmpty()
                    ? new byte[0]
                    : KeyCodec.prefixEnd(prefixes.getLast().bytes());
            store.scan(from, KeyCodec.prefixEnd(new byte[0]), false, (key, _) -> {
                prefixes.add(new ByteKey(Arrays.copyOf(key, StageId.PREFIX_BYTES)));
                return false;
            });
        }
        return prefixes;
    }
}
