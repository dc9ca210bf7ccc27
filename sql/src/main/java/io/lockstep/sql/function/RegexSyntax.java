package io.lockstep.sql.function;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The structure of a regular expression that RE2 has accepted, and that has no non-greedy part. */
final class RegexSyntax {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    /** Bounds the recursion, and the copies that nested repetitions with groups need. */
    static final int MAX_DEPTH = 100;

    private static final Pattern BOUND = Pattern.compile("\\{(\\d{1,4})(,(\\d{1,4})?)?}\\??");

    sealed interface Node {}

    /** A character class, a literal character or an anchor, in RE2's syntax. */
    record Atom(String text) implements Node {}

    /** Parentheses. {@code index} is 0 if they do not capture. */
    record Group(int index, List<List<Node>> alternatives, boolean hasCaptures) implements Node {}

    record Repetition(Node operand, int minCount, int maxCount) implements Node {}

    private final Deque<String> tokens;
    private int groupCount;

    private RegexSyntax(List<String> tokens) {
        this.tokens = new ArrayDeque<>(tokens);
    }

    /** Returns null where the tokens are not those that RE2 reads, as in named groups, and beyond {@link #MAX_DEPTH}. */
    static @Nullable Group tryParse(List<String> tokens, int expectedGroupCount) {
        int depth = 0;
        String previous = "(";
        for (String token : tokens) {
            depth += getDepthChange(token);
            boolean lacksOperand = isOpening(previous) || previous.equals("|") || isQuantifier(previous);
            boolean isMalformedBound = token.length() > 1 && token.startsWith("{") && !isQuantifier(token);
            if (depth < 0 || depth > MAX_DEPTH || isMalformedBound || (isQuantifier(token) && lacksOperand)) {
                return null;
            }
            previous = token;
        }
        return depth == 0 && Collections.frequency(tokens, "(") == expectedGroupCount
                ? new RegexSyntax(tokens).parseGroup(0)
                : null;
    }

    static boolean exceedsMaxDepth(List<String> tokens) {
        int depth = 0;
        for (String token : tokens) {
            depth += getDepthChange(token);
            if (depth > MAX_DEPTH) {
                return true;
            }
        }
        return false;
    }

    private static int getDepthChange(String token) {
        return isOpening(token) ? 1 : token.equals(")") ? -1 : 0;
    }

    private static boolean isOpening(String token) {
        return token.equals("(") || token.equals("(?:");
    }

    private static boolean isQuantifier(String token) {
        return List.of("*", "+", "?").contains(token) || BOUND.matcher(token).matches();
    }

    static boolean hasCaptures(Node node) {
        return node instanceof Repetition repetition
                ? hasCaptures(repetition.operand())
                : node instanceof Group group && group.hasCaptures();
    }

    private Group parseGroup(int index) {
        int previousGroupCount = groupCount;
        List<List<Node>> alternatives = new ArrayList<>();
        alternatives.add(new ArrayList<>());
        while (!tokens.isEmpty() && !tokens.getFirst().equals(")")) {
            String token = tokens.removeFirst();
            List<Node> sequence = alternatives.getLast();
            switch (token) {
                case "|" -> alternatives.add(new ArrayList<>());
                case "(", "(?:" -> {
                    sequence.add(parseGroup(token.equals("(") ? ++groupCount : 0));
                    tokens.removeFirst();
                }
                case "*" -> sequence.add(new Repetition(sequence.removeLast(), 0, UNBOUNDED));
                case "+" -> sequence.add(new Repetition(sequence.removeLast(), 1, UNBOUNDED));
                case "?" -> sequence.add(new Repetition(sequence.removeLast(), 0, 1));
                default -> addBoundOrAtom(token, sequence);
            }
        }
        return new Group(index, alternatives, index > 0 || groupCount > previousGroupCount);
    }

    private static void addBoundOrAtom(String token, List<Node> sequence) {
        Matcher bound = BOUND.matcher(token);
        if (!bound.matches()) {
            sequence.add(new Atom(token));
            return;
        }
        int minCount = Integer.parseInt(bound.group(1));
        int maxCount = bound.group(2) == null
                ? minCount
                : bound.group(3) == null ? UNBOUNDED : Integer.parseInt(bound.group(3));
        sequence.add(new Repetition(sequence.removeLast(), minCount, maxCount));
    }
}
