package io.lockstep.sql.function;

import static com.google.common.base.Preconditions.checkState;

import io.lockstep.sql.function.RegexSyntax.Atom;
import io.lockstep.sql.function.RegexSyntax.Group;
import io.lockstep.sql.function.RegexSyntax.Node;
import io.lockstep.sql.function.RegexSyntax.Repetition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides a match among its groups as PostgreSQL does: from left to right, each part takes the longest text that lets the rest match.
 * RE2 prefers the earlier alternative instead. See journal/bugs/sql/regex-groups.md.
 */
final class RegexGroups {
    /** Records the groups of a part that is known to match {@code text[start, end)}. */
    private interface Splitter {
        void split(String text, int start, int end, int[] bounds);
    }

    /** The states between which a part lies. Nothing inside it leads to {@code entry}, or leaves {@code exit}. */
    private record Part(int entry, int exit, @Nullable Splitter splitter) {
        void split(String text, int start, int end, int[] bounds) {
            if (splitter != null) {
                splitter.split(text, start, end, bounds);
            }
        }
    }

    private final RegexAutomaton automaton = new RegexAutomaton();
    private final Part root;
    private final int groupCount;

    private RegexGroups(Group syntax, int groupCount) {
        this.groupCount = groupCount;
        root = buildNode(syntax, true);
    }

    /** Returns null if the pattern of {@code tokens} has only one sequence of quantified characters, for which RE2 gives the same. */
    static @Nullable RegexGroups tryCreate(List<String> tokens, int groupCount) {
        Group syntax = groupCount == 0 ? null : RegexSyntax.tryParse(tokens, groupCount);
        return syntax != null && hasChoice(syntax) ? new RegexGroups(syntax, groupCount) : null;
    }

    private static boolean hasChoice(Node node) {
        return switch (node) {
            case Atom _ -> false;
            case Repetition repetition -> !(repetition.operand() instanceof Atom);
            case Group group ->
                group.alternatives().size() > 1
                        || group.alternatives().getFirst().stream().anyMatch(RegexGroups::hasChoice);
        };
    }

    /**
     * Returns the start and the end of the match {@code text[start, end)} and of each group, or -1 for a group without a match. Returns
     * null if the automaton rejects that range, because RE2 has read the pattern differently.
     */
    int @Nullable [] findBounds(String text, int start, int end) {
        if (!matchesPart(root, text, start, end)) {
            return null;
        }
        int[] bounds = new int[2 * (groupCount + 1)];
        Arrays.fill(bounds, -1);
        bounds[0] = start;
        bounds[1] = end;
        root.split(text, start, end, bounds);
        return bounds;
    }

    private Part buildNode(Node node, boolean allowsCaptures) {
        boolean captures = allowsCaptures && RegexSyntax.hasCaptures(node);
        return switch (node) {
            case Atom atom -> buildAtom(atom.text());
            case Group group -> buildGroup(group, captures);
            case Repetition repetition -> buildRepetition(repetition, captures);
        };
    }

    private Part buildAtom(@Nullable String atom) {
        Part part = new Part(automaton.addState(), automaton.addState(), null);
        automaton.addEdge(part.entry(), part.exit(), atom);
        return part;
    }

    private Part buildGroup(Group group, boolean captures) {
        int entry = automaton.addState();
        int exit = automaton.addState();
        List<Part> alternatives = new ArrayList<>();
        for (List<Node> sequence : group.alternatives()) {
            List<Part> parts = new ArrayList<>();
            for (Node node : sequence) {
                parts.add(buildNode(node, captures));
            }
            Part alternative = concatenateParts(parts);
            automaton.addEdge(entry, alternative.entry(), null);
            automaton.addEdge(alternative.exit(), exit, null);
            alternatives.add(alternative);
        }
        Splitter splitter = (text, start, end, bounds) -> {
            if (group.index() > 0) {
                bounds[2 * group.index()] = start;
                bounds[2 * group.index() + 1] = end;
            }
            if (alternatives.stream().anyMatch(alternative -> alternative.splitter() != null)) {
                int index = 0;
                while (index < alternatives.size() - 1 && !matchesPart(alternatives.get(index), text, start, end)) {
                    index++;
                }
                alternatives.get(index).split(text, start, end, bounds);
            }
        };
        return new Part(entry, exit, captures ? splitter : null);
    }

    /** Adjacent parts without groups count as one, which takes the longest text as a whole. */
    private Part concatenateParts(List<Part> operands) {
        if (operands.isEmpty()) {
            return buildAtom(null);
        }
        List<Part> parts = new ArrayList<>(List.of(operands.getFirst()));
        for (Part operand : operands.subList(1, operands.size())) {
            automaton.addEdge(parts.getLast().exit(), operand.entry(), null);
            parts.add(
                    parts.getLast().splitter() == null && operand.splitter() == null
                            ? new Part(parts.removeLast().entry(), operand.exit(), null)
                            : operand);
        }
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        int exit = parts.getLast().exit();
        return new Part(parts.getFirst().entry(), exit, (text, start, end, bounds) -> {
            int position = start;
            for (int i = 0; i < parts.size() - 1; i++) {
                int restEntry = parts.get(i + 1).entry();
                BitSet restLengths = automaton.findSuffixLengths(restEntry, restEntry, exit, text, position, end);
                int partEnd = findLongestEnd(parts.get(i), restLengths, text, position, end);
                parts.get(i).split(text, position, partEnd, bounds);
                position = partEnd;
            }
            parts.getLast().split(text, position, end, bounds);
        });
    }

    /** With a required iteration, only the last one captures, and the earlier ones together take the longest text. */
    private Part buildRepetition(Repetition repetition, boolean captures) {
        if (repetition.minCount() == 0) {
            return buildOptionalIterations(repetition.operand(), repetition.maxCount(), captures);
        }
        boolean isUnbounded = repetition.maxCount() == RegexSyntax.UNBOUNDED;
        List<Part> parts = new ArrayList<>();
        for (int i = 1; i < repetition.minCount(); i++) {
            parts.add(buildNode(repetition.operand(), false));
        }
        if (isUnbounded && !captures) {
            parts.add(buildLoop(buildNode(repetition.operand(), false)));
            return concatenateParts(parts);
        }
        int optionalCount = isUnbounded ? RegexSyntax.UNBOUNDED : repetition.maxCount() - repetition.minCount();
        parts.add(buildOptionalIterations(repetition.operand(), optionalCount, false));
        parts.add(buildNode(repetition.operand(), captures));
        return concatenateParts(parts);
    }

    /** Returns a part that matches {@code body} at least once. Two copies of it would make nested loops exponentially large. */
    private Part buildLoop(Part body) {
        Part loop = new Part(automaton.addState(), automaton.addState(), null);
        automaton.addEdge(loop.entry(), body.entry(), null);
        automaton.addEdge(body.exit(), body.entry(), null);
        automaton.addEdge(body.exit(), loop.exit(), null);
        return loop;
    }

    private Part buildOptionalIterations(Node operand, int maxCount, boolean captures) {
        boolean isUnbounded = maxCount == RegexSyntax.UNBOUNDED;
        int entry = automaton.addState();
        int exit = automaton.addState();
        List<Part> iterations = new ArrayList<>();
        // Element i is the state after iteration i.
        List<Integer> junctions = new ArrayList<>();
        automaton.addEdge(entry, exit, null);
        for (int i = 0; i < (isUnbounded ? 1 : maxCount); i++) {
            Part iteration = buildNode(operand, captures);
            automaton.addEdge(i == 0 ? entry : junctions.getLast(), iteration.entry(), null);
            iterations.add(iteration);
            junctions.add(automaton.addState());
            automaton.addEdge(iteration.exit(), junctions.getLast(), null);
            automaton.addEdge(junctions.getLast(), exit, null);
        }
        if (isUnbounded) {
            automaton.addEdge(junctions.getFirst(), iterations.getFirst().entry(), null);
        }
        Splitter splitter = (text, start, end, bounds) -> {
            if (start == end && !matchesPart(iterations.getFirst(), text, start, end)) {
                return;
            }
            int position = start;
            BitSet restLengths = new BitSet();
            for (int count = 0; ; count++) {
                int index = isUnbounded ? 0 : count;
                if (index == count) {
                    restLengths = automaton.findSuffixLengths(
                            entry, isUnbounded ? entry : junctions.get(index), exit, text, position, end);
                }
                int iterationEnd = findLongestEnd(iterations.get(index), restLengths, text, position, end);
                if (iterationEnd == end) {
                    iterations.get(index).split(text, position, end, bounds);
                    return;
                }
                position = iterationEnd;
            }
        };
        return new Part(entry, exit, captures && maxCount > 0 ? splitter : null);
    }

    private boolean matchesPart(Part part, String text, int start, int end) {
        return automaton
                .findPrefixLengths(part.entry(), part.exit(), text, start, end)
                .get(end - start);
    }

    /** Returns the last end of {@code part} after which the text up to {@code end} has one of {@code restLengths}. */
    private int findLongestEnd(Part part, BitSet restLengths, String text, int start, int end) {
        BitSet lengths = automaton.findPrefixLengths(part.entry(), part.exit(), text, start, end);
        int length = lengths.length() - 1;
        while (length >= 0 && !restLengths.get(end - start - length)) {
            length = lengths.previousSetBit(length - 1);
        }
        checkState(length >= 0, "the automaton has matched the range [%s, %s), but its parts do not", start, end);
        return start + length;
    }
}
