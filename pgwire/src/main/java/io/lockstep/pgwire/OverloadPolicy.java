package io.lockstep.pgwire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Decides which turns of a {@link DispatchQueue} refuse their new requests. journal/design/overload.md has the measurements. */
final class OverloadPolicy {
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(50);

    /**
     * Late turns are refused for at most this share of the loop's time. Otherwise refusals alone can keep every turn late, so
     * that nothing is served. The rest of the excess waits in its clients.
     */
    private static final double MAX_REFUSAL_SHARE = 0.25;

    /**
     * Short turns start most writes, which cost the loop far more than their turns. While pipelines are refused and get less
     * than this share of its time, short turns are therefore refused too.
     */
    private static final double MIN_PIPELINE_SHARE = 0.55;

    /** Never refused, because refusing so few would free little, and they may be other applications than the cause. */
    static final int MIN_SHORT_TURNS_PER_WINDOW = 100;

    private static final double SHORT_TURN_STEP = 1.15;

    private long windowStartNanos;
    private long refusalNanos;
    private long pipelineNanos;
    private boolean hasLatePipeline;
    private int admittedShortTurnCount;
    private double shortTurnLimit = Double.POSITIVE_INFINITY;

    OverloadPolicy(long nowNanos) {
        windowStartNanos = nowNanos;
    }

    /** {@code isLate} tells whether the turn has waited long behind many messages. */
    boolean shouldRefuse(boolean isShort, boolean isLate, long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            startWindow(nowNanos);
        }
        hasLatePipeline |= isLate && !isShort;
        if (isLate && refusalNanos < MAX_REFUSAL_SHARE * WINDOW_NANOS) {
            return true;
        }
        if (isShort && admittedShortTurnCount >= shortTurnLimit) {
            return true;
        }
        admittedShortTurnCount += isShort ? 1 : 0;
        return false;
    }

    void recordTurn(boolean isShort, boolean isRefused, long durationNanos) {
        refusalNanos += isRefused ? durationNanos : 0;
        pipelineNanos += isShort ? 0 : durationNanos;
    }

    private void startWindow(long nowNanos) {
        long elapsedNanos = nowNanos - windowStartNanos;
        if (hasLatePipeline && pipelineNanos < MIN_PIPELINE_SHARE * elapsedNanos) {
            shortTurnLimit = Math.max(
                    MIN_SHORT_TURNS_PER_WINDOW, Math.min(shortTurnLimit, admittedShortTurnCount) / SHORT_TURN_STEP);
        } else {
            shortTurnLimit = admittedShortTurnCount >= shortTurnLimit
                    ? shortTurnLimit * SHORT_TURN_STEP
                    : Double.POSITIVE_INFINITY;
        }
        windowStartNanos = nowNanos;
        refusalNanos = 0;
        pipelineNanos = 0;
        hasLatePipeline = false;
        admittedShortTurnCount = 0;
    }
}
