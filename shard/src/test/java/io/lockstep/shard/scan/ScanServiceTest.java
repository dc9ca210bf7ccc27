package io.lockstep.shard.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.lockstep.protocol.cluster.ShardLane;
import io.lockstep.protocol.shard.ScanPage;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.replication.EntryView;
import io.lockstep.replication.ReplicatedGroup;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.shard.change.StorageKeys;
import io.lockstep.shard.state.AppliedState;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.shard.state.StateWriter;
import io.lockstep.simulation.Simulation;
import io.lockstep.sql.plan.KeyRange;
import io.lockstep.storage.KeyCodec;
import io.lockstep.storage.RowCodec;
import io.lockstep.storage.StateStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScanServiceTest {
    private static final int SHARD_ID = 0;
    private static final int STORAGE_ID = 1;
    private static final long COMMIT_INDEX = 1;
    private static final long MEMORY_BYTES = 1 << 20;

    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.node(0).start();
    private final EventLoop loop = runtime.loop(0);
    private final ShardStore store =
            new ShardStore(runtime, new ShardLane(0, 1), simulation.node(0).stateStores());
    private final StateWriter writer = new StateWriter(loop, store, MEMORY_BYTES, _ -> {});
    private final AppliedState state = new AppliedState(SHARD_ID);

    /** A scan at the applied index reads only the commit index from the group. */
    private final ReplicatedGroup group = Reflection.newProxy(ReplicatedGroup.class, (_, _, _) -> COMMIT_INDEX);

    private final ScanService scans = new ScanService(
            loop, store, writer, new UndoBudget(MEMORY_BYTES), new TableEdgeCache(MEMORY_BYTES), group, () -> state);

    /** After an aborted snapshot, or when a shard returns to a node, its log is applied again from index 1. */
    @Test
    void scanOmitsStoredRowsWhoseDeletionIsQueued() {
        StateStore.Batch batch = store.data().newBatch();
        batch.put(
                StorageKeys.forRow(SHARD_ID, STORAGE_ID, KeyCodec.encodeValue(1L)), RowCodec.encode(new Object[] {1L}));
        batch.write();
        EntryView noOp = new EntryView();
        noOp.setHeader(1, COMMIT_INDEX, null);
        ScanRequest request = new ScanRequest(
                SHARD_ID,
                noOp.term(),
                noOp.index(),
                new long[0],
                STORAGE_ID,
                KeyRange.ALL.start(),
                KeyRange.ALL.end(),
                ScanRequest.SMALL_PAGE_BYTES,
                ScanRequest.Access.FORWARD,
                null,
                Integer.MAX_VALUE);

        List<Message> responses = new ArrayList<>();
        loop.execute(() -> {
            writer.deleteShard(SHARD_ID);
            state.apply(noOp);
            scans.scan(request, responses::add);
        });
        simulation.runUntil(() -> !responses.isEmpty(), Duration.ofSeconds(10));

        assertThat(((ScanPage) responses.getFirst()).packedRows()).isEmpty();
    }
}
