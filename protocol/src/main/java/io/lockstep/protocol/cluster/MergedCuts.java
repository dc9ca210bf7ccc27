package io.lockstep.protocol.cluster;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The spans of cuts that a lagging dataflow computes in one step each. The controller chooses them before their cuts
 * exist, so all replicas agree. The streams attribute a span's changes to its last cut, and its other cuts are skipped:
 * the index cannot be read at them. The answers for a cut are final once the cut is known and its span is closed.
 *
 * @param spans ascending and disjoint
 */
public record MergedCuts(List<Span> spans) {
    public static final MergedCuts NONE = new MergedCuts(List.of());

    /** The last cut of a span whose end the controller has not chosen yet. */
    public static final long OPEN = Long.MAX_VALUE - 1;

    /** The cuts from {@code firstCut} to {@code lastCut}, inclusive. */
    public record Span(long firstCut, long lastCut) {}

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
                .map(span -> new Span(span.firstCut(), Math.min(span.lastCut(), lastCut)))
                .filter(span -> span.firstCut() <= span.lastCut())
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
