package io.lockstep.projector.stage;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.protocol.stream.ChangeReader;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.Subscription;
import io.lockstep.protocol.stream.Watermark;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Set;

/** Merges the streams that all partitions of an earlier stage send to this partition, in partition order. */
public abstract class ExchangeReceiver extends Operator implements StageInput {
    private final StepContext context;
    private final List<Subscription> subscriptions;
    private final ChangeReader noChanges = new ChangeReader(new byte[0]);
    private ChangeReader changes = noChanges;
    private int sourceIndex;
    private long cut;

    ExchangeReceiver(StepContext context, List<Subscription> subscriptions) {
        this.context = context;
        this.subscriptions = subscriptions;
    }

    /** Handles the current change of {@code reader}, and returns whether it has emitted a row. */
    abstract boolean acceptChange(ChangeReader reader);

    @Override
    public Readiness prepareStep(long firstCut, long lastCut) {
        cut = lastCut;
        boolean isChanged = false;
        for (Subscription subscription : subscriptions) {
            Frame frame;
            while ((frame = subscription.peekQueued()) != null && frame.cut() < cut) {
                checkState(
                        frame.payload().length == 0, "changes of cut %s were skipped before cut %s", frame.cut(), cut);
                subscription.poll();
            }
            if (frame == null && !subscription.hasReceivedCut(cut)) {
                return Readiness.UNAVAILABLE;
            }
            isChanged |= frame != null && frame.cut() == cut && frame.payload().length > 0;
        }
        return isChanged ? Readiness.CHANGED : Readiness.UNCHANGED;
    }

    @Override
    public PollResult poll() {
        while (!context.shouldYield()) {
            if (!changes.next()) {
                changes = noChanges;
                if (sourceIndex == subscriptions.size()) {
                    sourceIndex = 0;
                    return pause(PollResult.END);
                }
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
        for (Subscription subscription : subscriptions) {
            Watermark watermark = subscription.findIdleWatermark();
            if (watermark == null) {
                return false;
            }
            sources.add(new WatermarkSource(watermark));
        }
        return true;
    }

    @Override
    public void suspend() {
        subscriptions.forEach(Subscription::park);
    }

    @Override
    public void resume(long nextCut) {
        subscriptions.forEach(Subscription::unpark);
    }

    @Override
    public void close() {
        subscriptions.forEach(Subscription::close);
    }

    private boolean openNextFrame() {
        Subscription subscription = subscriptions.get(sourceIndex);
        Frame frame = subscription.peekQueued();
        if (frame == null) {
            boolean isComplete = subscription.hasReceivedCut(cut);
            sourceIndex += isComplete ? 1 : 0;
            return isComplete;
        }
        if (frame.cut() == cut) {
            subscription.poll();
            changes = new ChangeReader(frame.payload());
        }
        if (frame.cut() > cut || frame.isLast()) {
            sourceIndex++;
        }
        return true;
    }
}
