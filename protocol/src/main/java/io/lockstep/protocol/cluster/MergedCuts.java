package io.lockstep.protocol.cluster;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The spans of cuts that a lagging dataflow skips: its index can be read only at the last cut of each. The controller
 * announces a span before its merged cuts exist, so all replicas compute those in one step. A span may begin with cuts that
 * existed already, if a stage is waiting to defer a fan-out at the first of them. No view replica has applied such a cut.
 *
 * @param spans ascending and disjoint
 */
public record MergedCuts(List<Span> spans) {
    public static final MergedCuts NONE = new MergedCuts(List.of());

    /** The last cut of a span whose end the controller has not chosen yet. */
    public static final long OPEN = Long.MAX_VALUE - 1;

    /**
     * The error row that a stream holds while a fan-out is deferred. It keeps a node whose metadata lacks the span from
     * answering at one of its skipped cuts. Its text is part of the stored format.
     */
    public static final SqlError SKIPPED_CUT_ERROR =
            new SqlError(SqlState.LOCK_NOT_AVAILABLE, "the view skips this cut in order to catch up");

    /**
     * The cuts from {@code firstCut} to {@code lastCut}, inclusive.
     *
     * @param unmergedCutCount the leading cuts that existed before the span, which stages compute one at a time
     */
    public record Span(long firstCut, long lastCut, long unmergedCutCount) {
        public Span(long firstCut, long lastCut) {
            this(firstCut, lastCut, 0);
        }

        public long getFirstMergedCut() {
            return firstCut + unmergedCutCount;
        }
    }

    /** Returns the span that contains {@code cut}, if there is one. */
    public @Nullable Span findSpan(long cut) {
        for (int i = spans.size() - 1; i >= 0 && cut <= spans.get(i).lastCut(); i--) {
            if (cut >= spans.get(i).firstCut()) {
                return spans.get(i);
            }
        }
        return null;
    }

    /** Returns whether a span contains a cut after {@code cut}. */
    public boolean hasSpanAfter(long cut) {
        return !spans.isEmpty() && spans.getLast().lastCut() > cut;
    }

    /** Returns the first cut from {@code cut} on that is not skipped, or {@link #OPEN}. */
    public long roundUp(long cut) {
        Span span = findSpan(cut);
        return span == null ? cut : span.lastCut();
    }

    /** Returns the last cut of the step that computes {@code cut}, or {@link #OPEN}. */
    public long findStepEnd(long cut) {
        Span span = findSpan(cut);
        return span == null || cut < span.getFirstMergedCut() ? cut : span.lastCut();
    }

    /** Returns the last cut up to {@code cut} that is not skipped. */
    public long roundDown(long cut) {
        Span span = findSpan(cut);
        return span == null || cut == span.lastCut() ? cut : span.firstCut() - 1;
    }

    public MergedCuts openAt(long firstCut) {
        return new MergedCuts(Stream.concat(spans.stream(), Stream.of(new Span(firstCut, OPEN)))
                .toList());
    }

    /** Ends the open span, or removes it if it would be empty. */
    public MergedCuts closeAt(long lastCut) {
        return new MergedCuts(spans.stream()
                .map(span -> new Span(span.firstCut(), Math.min(span.lastCut(), lastCut), span.unmergedCutCount()))
                .filter(span -> span.firstCut() <= span.lastCut())
                .toList());
    }

    /**
     * Adds a span from the existing cut {@code firstCut}, which follows all closed spans, to the future cut {@code lastCut}.
     * It includes the open span.
     */
    public MergedCuts addBacklogSpan(long firstCut, long lastCut) {
        Span open = findSpan(OPEN);
        long firstMergedCut = open == null ? lastCut : open.firstCut();
        return new MergedCuts(Stream.concat(
                        spans.stream().filter(span -> span.lastCut() != OPEN),
                        Stream.of(new Span(firstCut, lastCut, firstMergedCut - firstCut)))
                .toList());
    }

    /** Replaces the spans that end before {@code cut} by one that skips everything up to the last of them. */
    public MergedCuts compactBefore(long cut) {
        int oldCount = (int) spans.stream().filter(span -> span.lastCut() < cut).count();
        if (oldCount < 2) {
            return this;
        }
        return new MergedCuts(Stream.concat(
                        Stream.of(new Span(0, spans.get(oldCount - 1).lastCut())),
                        spans.stream().skip(oldCount))
                .toList());
    }
}
