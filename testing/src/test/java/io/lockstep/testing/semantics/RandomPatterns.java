package io.lockstep.testing.semantics;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws uses of regular expressions over a small alphabet. */
final class RandomPatterns {
    private static final ImmutableList<String> CHARACTERS =
            ImmutableList.of("y", "Y", "y", "Y", "k", "K", Character.toString(0x212a), "é", "É", "😀", " ", "1", "\n");
    private static final ImmutableList<String> CLASSES = ImmutableList.of(
            "[Yy]",
            "[Yy]",
            "[Kk]",
            "[Éé]",
            "[^y]",
            "[a-z]",
            "[^😀]",
            "[[:alpha:]]",
            ".",
            "\\w",
            "\\W",
            "\\s",
            "\\S",
            "\\d",
            "\\u0059",
            "\\u00e9",
            "\\U0001f600");
    private static final ImmutableList<String> ANCHORS = ImmutableList.of("^", "$", "\\y", "\\Y", "\\A", "\\Z");
    private static final ImmutableList<String> QUANTIFIERS =
            ImmutableList.of("", "", "", "", "", "*", "+", "?", "{2}", "{0,2}");
    private static final ImmutableList<String> TEMPLATES = ImmutableList.of(
            "'%s' ~ '^(%s)$'",
            "'%s' ~* '^(%s)$'",
            "'%s' ~ '(?i)%s'",
            "regexp_replace('%s', '%s', '<\\&>')",
            "regexp_replace('%s', '%s', '<\\&>', 'g')",
            "regexp_replace('%s', '%s', '<\\&>', 'gi')",
            "regexp_split_to_array('%s', '%s')",
            "substring('%s' FROM '(%s)')");
    private static final ImmutableList<String> GROUP_TEMPLATES = ImmutableList.of(
            "regexp_match('%s', '%s')",
            "regexp_match('%s', '%s', 'i')", "regexp_replace('%s', '%s', '<\\1,\\2>', 'g')");

    private final Random random;

    RandomPatterns(long seed) {
        random = new Random(seed);
    }

    String drawExpression() {
        return drawElement(TEMPLATES)
                .formatted(drawSequence(6, "", () -> drawElement(CHARACTERS)), drawAlternatives(2));
    }

    /** Draws an extraction whose groups can often divide the text in several ways. */
    String drawGroupExtraction() {
        String text = drawSequence(7, "", () -> drawElement(List.of("a", "a", "a", "b", "b", " ", "😀")));
        return drawElement(GROUP_TEMPLATES).formatted(text, drawSequence(3, "", () -> drawAmbiguousTerm(2)));
    }

    private String drawAmbiguousTerm(int maxDepth) {
        String quantifier = drawElement(List.of("", "", "", "", "*", "+", "?", "?", "{2}", "{0,2}", "{1,2}", "{2,}"));
        if (maxDepth == 0 || random.nextInt(3) >= maxDepth) {
            return random.nextInt(15) == 0
                    ? drawElement(ANCHORS)
                    : drawElement(List.of("a", "a", "b", ".", "[ab]")) + quantifier;
        }
        return drawElement(List.of("(", "(", "(?:"))
                + drawSequence(2, "|", () -> drawSequence(2, "", () -> drawAmbiguousTerm(maxDepth - 1)))
                + ")" + quantifier;
    }

    private String drawAlternatives(int maxDepth) {
        return drawSequence(3, "|", () -> drawSequence(3, "", () -> drawTerm(maxDepth)));
    }

    private String drawTerm(int maxDepth) {
        return switch (random.nextInt(maxDepth > 0 ? 12 : 10)) {
            case 0 -> drawElement(ANCHORS);
            case 1, 2, 3, 4 -> drawElement(CLASSES) + drawElement(QUANTIFIERS);
            case 10, 11 ->
                drawElement(List.of("(", "(?:")) + drawAlternatives(maxDepth - 1) + ")" + drawElement(QUANTIFIERS);
            default -> drawElement(CHARACTERS) + drawElement(QUANTIFIERS);
        };
    }

    private String drawSequence(int maxCount, String separator, Supplier<String> elements) {
        return Stream.generate(elements).limit(random.nextInt(1, maxCount + 1)).collect(Collectors.joining(separator));
    }

    private String drawElement(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
