package io.lockstep.projector.stage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.projector.output.OutputWatermark;
import io.lockstep.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The watermark of all stages of an event loop that have the same exchange depth and keep up: the lowest cut that they have
 * completed. So a link carries one watermark per depth, however many dataflows and partitions it serves. A member that
 * holds back the others is evicted, and its streams follow a watermark of their own.
 */
final class SharedWatermark {
    /** The longest that a member may take for a cut after another has completed it. */
    private static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(10);

    /** A stage, or a group of idle ones. */
    interface Member {
        long completedCut();
    }

    private final EventLoop loop;
    private final OutputWatermark watermark;
    private final Consumer<Member> evictor;
    private final Set<Member> members = new LinkedHashSet<>();

    /** The members that have completed no cut after the watermark. */
    private int slowestMemberCount;

    private long highestCut;
    private boolean isCheckScheduled;

    /** {@code evictor} must remove its argument. */
    SharedWatermark(EventLoop loop, OutputWatermark watermark, Consumer<Member> evictor) {
        this.loop = loop;
        this.watermark = watermark;
        this.evictor = evictor;
    }

    OutputWatermark watermark() {
        return watermark;
    }

    void addMember(Member member) {
        long cut = member.completedCut();
        checkArgument(cut >= watermark.getCut(), "cut %s precedes the watermark %s", cut, watermark.getCut());
        members.add(member);
        slowestMemberCount += cut == watermark.getCut() ? 1 : 0;
        highestCut = Math.max(highestCut, cut);
    }

    void removeMember(Member member) {
        if (members.remove(member) && member.completedCut() == watermark.getCut()) {
            slowestMemberCount--;
        }
    }

    void onMemberAdvanced(long oldCut, long newCut) {
        slowestMemberCount -= oldCut == watermark.getCut() ? 1 : 0;
        highestCut = Math.max(highestCut, newCut);
    }

    /** Follows a round in which members may have advanced. */
    void advance() {
        if (slowestMemberCount == 0 && !members.isEmpty()) {
            long lowestCut = Long.MAX_VALUE;
            for (Member member : members) {
                long cut = member.completedCut();
                slowestMemberCount = cut < lowestCut ? 1 : slowestMemberCount + (cut == lowestCut ? 1 : 0);
                lowestCut = Math.min(lowestCut, cut);
            }
            watermark.advanceTo(lowestCut);
        }
        if (highestCut > watermark.getCut() && members.size() > 1 && !isCheckScheduled) {
            isCheckScheduled = true;
            long requiredCut = highestCut;
            loop.schedule(MAX_LAG_NANOS, () -> evictMembersBefore(requiredCut));
        }
    }

    private void evictMembersBefore(long requiredCut) {
        isCheckScheduled = false;
        if (watermark.getCut() < requiredCut) {
            members.stream()
                    .filter(member -> member.completedCut() < requiredCut)
                    .toList()
                    .forEach(evictor);
        }
        advance();
    }
}
