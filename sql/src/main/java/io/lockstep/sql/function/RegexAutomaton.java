package io.lockstep.sql.function;

import com.google.common.base.Ascii;
import com.google.re2j.Pattern;
import io.lockstep.runtime.work.WorkMeter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A nondeterministic automaton that tells where a part of a regular expression can end or begin, which RE2 does not offer. It is
 * thread-safe once it is built.
 */
final class RegexAutomaton {
    private static final long UNITS_PER_STATE = 30;
    private static final long UNITS_PER_LIBRARY_MATCH = 300;

    /** A transition that consumes a character, passes an anchor, or does neither. */
    private record Edge(
            int target,
            @Nullable IntPredicate characters,
            @Nullable String anchor) {}

    private final List<List<Edge>> forwardEdges = new ArrayList<>();
    private final List<List<Edge>> backwardEdges = new ArrayList<>();
    private final Map<String, IntPredicate> characterClasses = new HashMap<>();

    int addState() {
        forwardEdges.add(new ArrayList<>(1));
        backwardEdges.add(new ArrayList<>(1));
        return forwardEdges.size() - 1;
    }

    /** Adds a transition that matches {@code atom}, which has RE2's syntax, or the empty string if that is null. */
    void addEdge(int source, int target, @Nullable String atom) {
        boolean isAnchor =
                atom != null && List.of("^", "$", "\\A", "\\z", "\\b", "\\B").contains(atom);
        IntPredicate characters =
                atom == null || isAnchor ? null : characterClasses.computeIfAbsent(atom, RegexAutomaton::compileClass);
        String anchor = isAnchor ? atom : null;
        forwardEdges.get(source).add(new Edge(target, characters, anchor));
        backwardEdges.get(target).add(new Edge(source, characters, anchor));
    }

    /** Returns the lengths of the prefixes of {@code text[start, end)} that lead from state {@code entry} to state {@code exit}. */
    BitSet findPrefixLengths(int entry, int exit, String text, int start, int end) {
        return scanText(forwardEdges, entry, exit, exit, text, start, end);
    }

    /**
     * Like {@link #findPrefixLengths}, for suffixes that lead from state {@code source}, which lies between {@code entry} and {@code exit},
     * to {@code exit}. The scan stops at {@code entry}, since a path that bypasses {@code source} could return through an enclosing loop.
     */
    BitSet findSuffixLengths(int entry, int source, int exit, String text, int start, int end) {
        return scanText(backwardEdges, exit, source, entry, text, end, start);
    }

    private static BitSet scanText(
            List<List<Edge>> edges,
            int firstState,
            int lastState,
            int boundaryState,
            String text,
            int origin,
            int limit) {
        BitSet lengths = new BitSet();
        BitSet visitedStates = new BitSet();
        Deque<Integer> pendingStates = new ArrayDeque<>(List.of(firstState));
        List<Edge> consumingEdges = new ArrayList<>();
        int position = origin;
        while (!pendingStates.isEmpty()) {
            visitedStates.clear();
            consumingEdges.clear();
            while (!pendingStates.isEmpty()) {
                WorkMeter.chargeWork(UNITS_PER_STATE);
                int state = pendingStates.pop();
                if (state == lastState) {
                    lengths.set(Math.abs(position - origin));
                } else if (state != boundaryState && !visitedStates.get(state)) {
                    visitedStates.set(state);
                    for (Edge edge : edges.get(state)) {
                        if (edge.characters() != null) {
                            consumingEdges.add(edge);
                        } else if (edge.anchor() == null || matchesAnchor(edge.anchor(), text, position)) {
                            pendingStates.push(edge.target());
                        }
                    }
                }
            }
            if (position != limit) {
                int codePoint = position < limit ? text.codePointAt(position) : text.codePointBefore(position);
                position += Integer.signum(limit - position) * Character.charCount(codePoint);
                for (Edge edge : consumingEdges) {
                    if (edge.characters() != null && edge.characters().test(codePoint)) {
                        pendingStates.push(edge.target());
                    }
                }
            }
        }
        return lengths;
    }

    private static boolean matchesAnchor(String anchor, String text, int position) {
        return switch (anchor) {
            case "^", "\\A" -> position == 0;
            case "$", "\\z" -> position == text.length();
            default -> (isWordCharacter(text, position - 1) != isWordCharacter(text, position)) == anchor.equals("\\b");
        };
    }

    private static boolean isWordCharacter(String text, int index) {
        char character = index >= 0 && index < text.length() ? text.charAt(index) : ' ';
        return character == '_' || (character <= Ascii.MAX && Character.isLetterOrDigit(character));
    }

    private static IntPredicate compileClass(String atom) {
        Pattern pattern = RegularExpression.compilePattern(atom, false, false);
        // Racing threads store equal results.
        @Nullable Boolean[] asciiResults = new Boolean[Ascii.MAX + 1];
        return codePoint -> {
            if (codePoint > Ascii.MAX) {
                WorkMeter.chargeWork(UNITS_PER_LIBRARY_MATCH);
                return pattern.matches(Character.toString(codePoint));
            }
            Boolean result = asciiResults[codePoint];
            if (result == null) {
                result = pattern.matches(Character.toString(codePoint));
                asciiResults[codePoint] = result;
            }
            return result;
        };
    }
}
