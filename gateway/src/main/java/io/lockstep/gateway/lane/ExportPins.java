package io.lockstep.gateway.lane;

import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.shard.ShardScanner;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** Keeps the cuts of backups readable on the shards while they are exported, and for a while after. It belongs to one loop. */
public final class ExportPins {
    /** Beyond this, the oldest cut that no export is reading is released early. */
    private static final int MAX_CUT_COUNT = 8;

    private static final class Entry {
        final Cancellable pin;
        Cancellable timer = Cancellable.NONE;
        int readerCount;
        long deadlineNanos;

        Entry(Cancellable pin, long deadlineNanos) {
            this.pin = pin;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final EventLoop loop;
    private final ShardScanner scanner;
    private final Map<Long, Entry> entriesByCut = new TreeMap<>();

    public ExportPins(EventLoop loop, ShardScanner scanner) {
        this.loop = loop;
        this.scanner = scanner;
    }

    /** Pins {@code cut}. The caller passes to the result, once, for how many more nanoseconds it wants the pin to last. */
    public LongConsumer pinCut(Cut cut) {
        if (entriesByCut.size() >= MAX_CUT_COUNT && !entriesByCut.containsKey(cut.number())) {
            entriesByCut.entrySet().stream()
                    .filter(entry -> entry.getValue().readerCount == 0)
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .ifPresent(this::releaseCut);
        }
        Entry entry = entriesByCut.computeIfAbsent(cut.number(), _ -> new Entry(scanner.pin(cut), loop.nowNanos()));
        entry.timer.cancel();
        entry.readerCount++;
        return extensionNanos -> {
            long remainingNanos = Math.max(extensionNanos, entry.deadlineNanos - loop.nowNanos());
            entry.deadlineNanos = loop.nowNanos() + remainingNanos;
            if (--entry.readerCount == 0) {
                entry.timer = loop.schedule(remainingNanos, () -> releaseCut(cut.number()));
            }
        };
    }

    private void releaseCut(long cutNumber) {
        Entry entry = requireNonNull(entriesByCut.remove(cutNumber));
        entry.timer.cancel();
        entry.pin.cancel();
    }
}
