package io.lockstep.shard.state;

import io.lockstep.protocol.cluster.ShardLane;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.StateStore;
import io.lockstep.storage.StateStoreFactory;
import io.lockstep.storage.StorageException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state store of one lane's shard replicas. A corrupt store is superseded by an empty one with the next generation
 * number, which the log and the peers refill. It is deleted only after that, since it may be the last copy.
 */
public final class ShardStore implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardStore.class);

    private final NodeRuntime runtime;
    private final StateStoreFactory factory;
    private final String namePrefix;
    private final Map<Integer, AppliedState> loadedStates = new TreeMap<>();
    private int generation;
    private final StateStore data;
    private final ReadQueue statementReads;
    private final ReadQueue scanReads;
    private final ReadQueue filterReads;
    private final ReadQueue wideRowReads;
    private final SmallReadBatcher smallScanReads;

    /** Opens the newest generation and loads its replicas. Blocks. */
    public ShardStore(NodeRuntime runtime, ShardLane lane, StateStoreFactory factory) {
        this.namePrefix = lane.index() == 0 ? "shards-" : "lane-" + lane.lane() + "-shards-";
        this.runtime = runtime;
        this.factory = factory;
        this.generation = listGenerations().max().orElse(1);
        this.data = openOrReplace();
        EventLoop loop = runtime.loop(lane.lane());
        this.statementReads = ReadQueue.createForLane(loop, lane.count(), this::haltOnFailure);
        this.scanReads = ReadQueue.createForLane(loop, lane.count(), this::haltOnFailure);
        this.filterReads = new ReadQueue(loop, 1, this::haltOnFailure);
        this.wideRowReads = new ReadQueue(loop, 1, this::haltOnFailure);
        this.smallScanReads = new SmallReadBatcher(loop, lane.count(), this::haltOnFailure);
    }

    private StateStore openOrReplace() {
        try {
            return openAndLoad();
        } catch (StorageException e) {
            if (!e.isCorruption()) {
                throw e;
            }
            LOG.error("Shard store generation {} is corrupt; recovering its replicas from peers", generation, e);
            generation++;
            loadedStates.clear();
            return openAndLoad();
        }
    }

    private StateStore openAndLoad() {
        StateStore store = factory.openWithScanPrefix(namePrefix + generation, StorageKeys.TABLE_PREFIX_BYTES);
        try {
            byte[] end = KeyCodec.prefixEnd(new byte[0]);
            byte[] key = StorageKeys.findFirst(store, new byte[0], end);
            while (key != null) {
                int shardId = StorageKeys.getShardId(key);
                loadShard(store, shardId);
                key = StorageKeys.findFirst(store, StorageKeys.forShard(shardId + 1), end);
            }
            return store;
        } catch (StorageException e) {
            store.close();
            throw e;
        }
    }

    private void loadShard(StateStore store, int shardId) {
        AppliedState state = AppliedState.load(store, shardId);
        if (state != null) {
            loadedStates.put(shardId, state);
            return;
        }
        StateStore.Batch batch = store.newBatch();
        addShardDeletion(batch, shardId);
        batch.write();
    }

    void addShardDeletion(StateStore.Batch batch, int shardId) {
        batch.deleteRange(StorageKeys.forShard(shardId), StorageKeys.forShard(shardId + 1));
    }

    public StateStore data() {
        return data;
    }

    public LargeArrays largeArrays() {
        return runtime.largeArrays();
    }

    public ReadQueue statementReads() {
        return statementReads;
    }

    /** Returns the queue for table scans, which must not delay statements. */
    public ReadQueue scanReads() {
        return scanReads;
    }

    /** Returns the queue for building key filters. It runs one scan, since all shards tend to need theirs at the same time. */
    public ReadQueue filterReads() {
        return filterReads;
    }

    /** Returns the queue for reads that copy rows of several megabytes. It runs one at a time. */
    public ReadQueue wideRowReads() {
        return wideRowReads;
    }

    /** Returns the queue for small pages, which must not wait behind long scans. */
    public SmallReadBatcher smallScanReads() {
        return smallScanReads;
    }

    /** Returns the shards that were found at start-up and have not been taken. */
    public List<Integer> listLoadedShardIds() {
        return List.copyOf(loadedStates.keySet());
    }

    /** Returns the state that was found at start-up on the first call, and otherwise an empty one. */
    public AppliedState takeState(int shardId) {
        AppliedState state = loadedStates.remove(shardId);
        return state != null ? state : new AppliedState(shardId);
    }

    /** Deletes superseded generations off the loop. Call it once every replica has caught up. */
    public void deleteCorruptGenerations(EventLoop loop) {
        loop.runBlocking(
                () -> {
                    listGenerations()
                            .filter(older -> older < generation)
                            .forEach(older -> factory.delete(namePrefix + older));
                    return true;
                },
                _ -> {},
                failure -> LOG.warn("Cannot delete a superseded shard store", failure));
    }

    /** Stops the node after a failed store operation. After corruption it restarts with an empty store. */
    public void haltOnFailure(Exception failure) {
        if (failure instanceof StorageException storageFailure && storageFailure.isCorruption()) {
            LOG.error("Shard store generation {} is corrupt; restart the node to recover it from peers", generation);
            factory.open(namePrefix + (generation + 1)).close();
        }
        runtime.halt(failure);
    }

    private IntStream listGenerations() {
        return factory.listNames().stream()
                .filter(name -> name.startsWith(namePrefix))
                .mapToInt(name -> Integer.parseInt(name.substring(namePrefix.length())));
    }

    @Override
    public void close() {
        data.close();
    }
}
