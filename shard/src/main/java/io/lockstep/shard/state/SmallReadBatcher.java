package io.lockstep.shard.state;

import com.google.common.collect.Lists;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs the small page reads of one loop iteration as one blocking task, since waking a thread costs more than a read. */
public final class SmallReadBatcher {
    private static final int MAX_BATCH_SIZE = 32;

    private record Read(Supplier<Message> work, Consumer<Message> callback) {}

    private final EventLoop loop;
    private final ReadQueue queue;
    private List<Read> pendingReads = new ArrayList<>();

    SmallReadBatcher(EventLoop loop, int laneCount, Consumer<Exception> onFailure) {
        this.loop = loop;
        this.queue = ReadQueue.createForLane(loop, laneCount, onFailure);
    }

    public void submit(Supplier<Message> work, Consumer<Message> callback) {
        if (pendingReads.isEmpty()) {
            loop.executeAfterEvents(this::submitBatches);
        }
        pendingReads.add(new Read(work, callback));
    }

    private void submitBatches() {
        for (List<Read> batch : Lists.partition(pendingReads, MAX_BATCH_SIZE)) {
            queue.submit(() -> batch.stream().map(read -> read.work().get()).toList(), pages -> {
                for (int i = 0; i < pages.size(); i++) {
                    batch.get(i).callback().accept(pages.get(i));
                }
            });
        }
        pendingReads = new ArrayList<>();
    }
}
