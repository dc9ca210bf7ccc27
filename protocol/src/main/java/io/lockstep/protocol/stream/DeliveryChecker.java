package io.lockstep.protocol.stream;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares the frames that a {@link Subscription} has accepted with those that each replica of its producer has computed.
 * Both sides add up {@link Frame#computeChecksum} from wherever they started, so the difference of their sums at one cut
 * never changes. If it does, a frame was lost, repeated or altered, or the replicas have computed different changes. See
 * journal/design/delivery-checksums.md.
 */
final class DeliveryChecker {
    /** The sum of the accepted frames up to the end of {@code cut}. */
    private record Sample(long cut, long sum) {}

    /** The last agreement with a replica. A restart gives the replica another {@code firstCut}. */
    private record Baseline(long firstCut, long comparedCut, long difference) {}

    /** The frames of the cuts after {@code afterCut} up to {@code lastCut} differ from those of a replica. */
    record Mismatch(long afterCut, long lastCut) {}

    private final Int2ObjectMap<Baseline> baselinesByNodeId = new Int2ObjectArrayMap<>();
    private final StreamPosition start;
    private long sum;
    private long completedCutsSum;

    /** A sample is compared one interval after it was taken, when slower replicas have reached its cut too. */
    private @Nullable Sample comparedSample;

    private @Nullable Sample nextSample;

    DeliveryChecker(StreamPosition start) {
        this.start = start;
        nextSample = start.part() == 0 ? new Sample(start.cut() - 1, 0) : null;
    }

    void addFrame(Frame frame) {
        sum += frame.computeChecksum();
        completedCutsSum = frame.isLast() ? sum : completedCutsSum;
    }

    /** Call it periodically, once all cuts before {@code position} have been accepted. */
    void takeSample(StreamPosition position) {
        comparedSample = nextSample;
        // Within the cut in which a subscription started, the earlier frames of that cut are not in any sum.
        nextSample =
                comparedSample == null && position.part() > 0 ? null : new Sample(position.cut() - 1, completedCutsSum);
    }

    @Nullable
    Long getComparedCut() {
        return comparedSample == null ? null : comparedSample.cut();
    }

    /** A mismatch keeps the old baseline, so that it is reported again until the stream is replaced. */
    @Nullable
    Mismatch compareChecksum(int nodeId, StreamMessage.Checksum produced) {
        if (comparedSample == null || comparedSample.cut() != produced.lastCut()) {
            return null;
        }
        long difference = produced.sum() - comparedSample.sum();
        // Sums that start at the same cut need no earlier comparison.
        Baseline baseline = baselinesByNodeId.getOrDefault(
                nodeId, start.part() == 0 ? new Baseline(start.cut(), start.cut() - 1, 0) : null);
        if (baseline != null && baseline.firstCut() == produced.firstCut() && baseline.difference() != difference) {
            return new Mismatch(baseline.comparedCut(), produced.lastCut());
        }
        baselinesByNodeId.put(nodeId, new Baseline(produced.firstCut(), produced.lastCut(), difference));
        return null;
    }

    void forgetReplica(int nodeId) {
        baselinesByNodeId.remove(nodeId);
    }
}
