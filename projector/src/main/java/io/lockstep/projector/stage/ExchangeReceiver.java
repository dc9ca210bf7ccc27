package io.lockstep.projector.stage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.lockstep.projector.operator.Operator;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.Subscription;
import io.lockstep.protocol.stream.Watermark;
import io.lockstep.runtime.memory.LargeArrays;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the streams that all partitions of an earlier stage send to this partition, in partition order. The initial step
 * changes to the next producer after each frame that is not full, because otherwise all consumers would read from one machine
 * at a time. Streams without
 * frames are parked, so a step visits only their few watermarks.
 */
public abstract class ExchangeReceiver extends Operator implements StageInput {
    /** Subscribes to the stream of one producer partition. */
    public interface Subscriber {
        Subscription subscribe(int producerPartition, Runnable onFramesAvailable);
    }

    private final Stage stage;
    private final Runnable watermarkListener;
    private final List<Subscription> subscriptions = new ArrayList<>();
    private final BitSet unparkedSources = new BitSet();

    /** The sources whose last frame of the current step has not been opened. */
    private final BitSet unreadSources = new BitSet();

    /** For each source, the watermark at which it is parked. */
    private final @Nullable Watermark[] watermarksBySource;

    private final Multiset<Watermark> parkedCounts = LinkedHashMultiset.create();
    private final ChangeReader noChanges = new ChangeReader(new byte[0]);
    private ChangeReader changes = noChanges;
    private int sourceIndex;
    private long cut;

    ExchangeReceiver(Stage stage, int sourceCount, Subscriber subscriber) {
        this.stage = stage;
        watermarkListener = stage::wake;
        watermarksBySource = new Watermark[sourceCount];
        unparkedSources.set(0, sourceCount);
        IntStream.range(0, sourceCount)
                .forEach(source -> subscriptions.add(subscriber.subscribe(source, () -> onSourceChanged(source))));
    }

    /** Handles the current change of {@code reader}, and returns whether it has emitted a row. */
    abstract boolean acceptChange(ChangeReader reader);

    @Override
    public Readiness prepareStep(long firstCut, long lastCut) {
        cut = lastCut;
        if (stage.interleavesProducers()) {
            // The stage's own scans start at once, and so share their pages with those of the producers.
            unreadSources.set(0, subscriptions.size());
            return Readiness.CHANGED;
        }
        boolean isChanged = false;
        for (int source = unparkedSources.nextSetBit(0); source >= 0; source = unparkedSources.nextSetBit(source + 1)) {
            Subscription subscription = subscriptions.get(source);
            Frame frame;
            while ((frame = subscription.peekQueued()) != null && frame.cut() < cut) {
                checkState(
                        frame.payload().length == 0, "changes of cut %s were skipped before cut %s", frame.cut(), cut);
                subscription.poll();
            }
            boolean hasRefusedChanges = subscription.hasRefusedChanges(cut);
            if (frame == null && !hasRefusedChanges && !tryPark(source) && !subscription.hasReceivedCut(cut)) {
                return Readiness.AWAITING_STREAM;
            }
            isChanged |= hasRefusedChanges;
            isChanged |= frame != null && frame.cut() == cut && frame.payload().length > 0;
        }
        for (Watermark watermark : parkedCounts.elementSet()) {
            if (watermark.getCut() < cut) {
                return Readiness.AWAITING_STREAM;
            }
        }
        unreadSources.clear();
        unreadSources.or(unparkedSources);
        return isChanged ? Readiness.CHANGED : Readiness.UNCHANGED;
    }

    @Override
    public PollResult poll() {
        while (!stage.shouldYield()) {
            if (!changes.next()) {
                changes = noChanges;
                if (unreadSources.isEmpty()) {
                    sourceIndex = 0;
                    return pause(PollResult.END);
                }
                sourceIndex = unreadSources.nextSetBit(sourceIndex < unreadSources.length() ? sourceIndex : 0);
                if (!openNextFrame()) {
                    break;
                }
            } else if (acceptChange(changes)) {
                return PollResult.CHANGE;
            }
        }
        return pause(PollResult.PENDING);
    }

    @Override
    public boolean collectSources(Set<ProgressSource> sources, LongSet storageIds) {
        parkedCounts.elementSet().forEach(watermark -> sources.add(new WatermarkSource(watermark)));
        return unparkedSources.isEmpty();
    }

    @Override
    public long getHeldBytes() {
        return changes.payload().length >= LargeArrays.MIN_BYTES ? changes.payload().length : 0;
    }

    @Override
    public void suspend() {
        parkedCounts.elementSet().forEach(watermark -> watermark.removeListener(watermarkListener));
    }

    @Override
    public void resume(long nextCut) {
        parkedCounts.elementSet().forEach(watermark -> watermark.addListener(watermarkListener));
    }

    @Override
    public void close() {
        suspend();
        subscriptions.forEach(Subscription::close);
    }

    private boolean tryPark(int source) {
        Watermark watermark = subscriptions.get(source).park();
        if (watermark != null) {
            unparkedSources.clear(source);
            watermarksBySource[source] = watermark;
            if (parkedCounts.add(watermark, 1) == 0) {
                watermark.addListener(watermarkListener);
            }
        }
        return watermark != null;
    }

    private void onSourceChanged(int source) {
        stage.wake();
        Watermark watermark = watermarksBySource[source];
        if (watermark != null) {
            unparkedSources.set(source);
            watermarksBySource[source] = null;
            if (parkedCounts.remove(watermark, 1) == 1) {
                watermark.removeListener(watermarkListener);
            }
        }
    }

    private boolean openNextFrame() {
        Subscription subscription = subscriptions.get(sourceIndex);
        Frame frame = subscription.peekQueued();
        if (frame == null) {
            boolean isComplete = subscription.hasReceivedCut(cut);
            if (isComplete) {
                unreadSources.clear(sourceIndex);
            } else {
                subscription.demandFrame(cut);
            }
            return isComplete;
        }
        if (frame.cut() == cut) {
            subscription.poll();
            changes = new ChangeReader(frame.payload());
        }
        if (frame.cut() > cut || frame.isLast()) {
            unreadSources.clear(sourceIndex);
        } else if (stage.interleavesProducers() && frame.payload().length < Frame.TARGET_PAYLOAD_BYTES) {
            sourceIndex++;
        }
        return true;
    }
}
