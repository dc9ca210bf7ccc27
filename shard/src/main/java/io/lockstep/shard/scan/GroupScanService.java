package io.lockstep.shard.scan;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.ShardMessage;
import io.lockstep.protocol.shard.ShardMessage.GroupScanPage;
import io.lockstep.protocol.shard.ShardMessage.GroupScanRequest;
import io.lockstep.protocol.shard.ShardMessage.ScanRequest;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.shard.state.ShardStore;
import io.lockstep.sql.plan.ScanFragment;
import io.lockstep.storage.StateSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the first small page of a range on many shards of one lane, with one snapshot, one compiled fragment and one result. It
 * leaves out whatever needs more, which the client then asks each shard for. See journal/design/small-table-scans.md.
 */
public final class GroupScanService {
    private static final int MAX_RUNNING_READS = 256;

    private static final Message TABLE_DROPPED = new ShardMessage.ScanRefusal(/* expired= */ true);

    private final EventLoop loop;
    private final ShardStore store;
    private final IntFunction<@Nullable ScanService> findShard;
    private int runningReadCount;

    public GroupScanService(EventLoop loop, ShardStore store, IntFunction<@Nullable ScanService> findShard) {
        this.loop = loop;
        this.store = store;
        this.findShard = findShard;
    }

    public void scanGroup(GroupScanRequest group, Consumer<Message> responder) {
        List<ScanRequest> requests = new ArrayList<>(group.shardIds().length);
        boolean isApplied = true;
        for (int shardId : group.shardIds()) {
            if (group.cut().index(shardId) > 0) {
                ScanRequest request = group.template().withShard(group.cut(), shardId);
                ScanService shard = findShard.apply(shardId);
                isApplied &= shard == null || shard.tryReachIndex(request);
                requests.add(request);
            }
        }
        if (isApplied) {
            startRead(group, requests, responder);
        } else {
            loop.executeAfterEvents(() -> startRead(group, requests, responder));
        }
    }

    private void startRead(GroupScanRequest group, List<ScanRequest> requests, Consumer<Message> responder) {
        List<RecentPageReader.Input> inputs = new ArrayList<>(requests.size());
        IntList skippedIds = new IntArrayList();
        for (ScanRequest request : requests) {
            ScanService shard = runningReadCount == MAX_RUNNING_READS ? null : findShard.apply(request.shardId());
            RecentPageReader.Input input = shard == null ? null : shard.captureInput(request);
            if (input == null) {
                skippedIds.add(request.shardId());
            } else {
                inputs.add(input);
            }
        }
        if (inputs.isEmpty()) {
            responder.accept(GroupScanPage.ofUnreadShards(skippedIds.toIntArray()));
            return;
        }
        StateSnapshot snapshot = store.data().openSnapshot();
        runningReadCount++;
        store.smallScanReads().submit(() -> readPage(snapshot, group.template(), inputs, skippedIds), page -> {
            runningReadCount--;
            responder.accept(
                    page.equals(PageReader.EXCEEDS_WORK_BUDGET)
                            ? GroupScanPage.ofUnreadShards(group.shardIds())
                            : page);
        });
    }

    private static Message readPage(
            StateSnapshot snapshot, ScanRequest template, List<RecentPageReader.Input> inputs, IntList skippedIds) {
        try (snapshot) {
            return PageReader.readWithinBudget(template, () -> readShards(snapshot, template, inputs, skippedIds));
        }
    }

    /** Stops at the first shard that has more than a small page, because the others are then better read in parallel. */
    private static Message readShards(
            StateSnapshot snapshot, ScanRequest template, List<RecentPageReader.Input> inputs, IntList skippedIds) {
        PageRows rows = PageRows.createForGroup(
                ScanFragment.decode(requireNonNull(template.fragment())),
                template.access() == ScanRequest.Access.BACKWARD);
        int scannedRowCount = 0;
        int finishedCount = 0;
        byte[] nextKey = null;
        while (finishedCount < inputs.size() && nextKey == null) {
            PageReader reader = inputs.get(finishedCount).openReader(snapshot);
            if (reader == null) {
                return TABLE_DROPPED;
            }
            reader.scanRows(rows);
            if (reader.hasReadDroppedTable()) {
                return TABLE_DROPPED;
            }
            scannedRowCount += reader.getScannedRowCount();
            nextKey = reader.getNextKey();
            finishedCount += nextKey == null ? 1 : 0;
        }
        IntList unreadIds = new IntArrayList();
        inputs.subList(finishedCount, inputs.size())
                .forEach(input -> unreadIds.add(input.request().shardId()));
        unreadIds.addAll(skippedIds);
        return new GroupScanPage(rows.finishPage(scannedRowCount, nextKey), unreadIds.toIntArray());
    }
}
