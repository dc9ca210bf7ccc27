package io.lockstep.projector;

import io.lockstep.projector.stage.StageId;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateReader;
import io.lockstep.storage.StateSnapshot;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import io.lockstep.storage.StorageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The projector's state store, which is replaced by an empty one after a failure: all of its content can be recomputed. */
final class ProjectorStore implements StateStore {
    private static final Logger LOG = LoggerFactory.getLogger(ProjectorStore.class);
    private static final String NAME = "projector";

    /** An empty store by which release 0.3.0 marked {@link #NAME} as corrupt. */
    private static final String CORRUPTION_MARKER = "projector-corrupt";

    private final StateStoreFactory stores;
    private volatile @Nullable StateStore delegate;

    /** Opens the store, which blocks. If that fails, so does every operation until {@link #replace}. */
    ProjectorStore(StateStoreFactory stores) {
        this.stores = stores;
        try {
            delegate = stores.listNames().contains(CORRUPTION_MARKER) ? null : stores.openWithShortLivedValues(NAME);
        } catch (StorageException e) {
            LOG.warn("Cannot open the state store {}", NAME, e);
        }
    }

    /** Deletes the store and opens an empty one. Blocks. */
    void replace() {
        close();
        stores.delete(NAME);
        stores.delete(CORRUPTION_MARKER);
        delegate = stores.openWithShortLivedValues(NAME);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return getDelegate().get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, boolean reverse, EntryVisitor visitor) {
        getDelegate().scan(from, to, reverse, visitor);
    }

    @Override
    public void put(byte[] key, ByteWriter value) {
        getDelegate().put(key, value);
    }

    @Override
    public Batch newBatch() {
        return getDelegate().newBatch();
    }

    @Override
    public StateSnapshot openSnapshot() {
        return getDelegate().openSnapshot();
    }

    @Override
    public void flush() {
        getDelegate().flush();
    }

    @Override
    public void reclaimSpace(byte[] from, byte[] to) {
        getDelegate().reclaimSpace(from, to);
    }

    @Override
    public boolean recordDeletedValues(long byteCount) {
        StateStore store = delegate;
        return store != null && store.recordDeletedValues(byteCount);
    }

    @Override
    public void reclaimDeletedValues() {
        getDelegate().reclaimDeletedValues();
    }

    @Override
    public void close() {
        StateStore closed = delegate;
        delegate = null;
        if (closed != null) {
            closed.close();
        }
    }

    private StateStore getDelegate() {
        StateStore store = delegate;
        if (store == null) {
            throw new StorageException("state store " + NAME + " is not open", false, null);
        }
        return store;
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
