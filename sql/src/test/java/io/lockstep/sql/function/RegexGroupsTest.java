package io.lockstep.sql.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.re2j.Matcher;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RegexGroupsTest {
    private final Random random = new Random(1);

    @Test
    void dividesBoundedRepetitionInsideLoop() {
        assertThat(findBounds("((a..|\\w){0,2}\\W)*", "aa !!")).containsExactly(0, 5, 0, 5, 1, 4);
    }

    /** RE2 ends the first bracket expression of each pattern at {@code :]}, and the translation at the next {@code ]}. */
    @ParameterizedTest
    @ValueSource(
            strings = {"(x|[!-[:alpha:])]", "(x|y)[!-[:alpha:][](a)]", "(x|y)[!-[:alpha:]]", "(x|[!-[:alpha:]()])"})
    void keepsLibraryDivisionIfTokensDiffer(String regex) {
        for (String text : List.of("x]", "xaa", "xa]")) {
            RegularExpression expression =
                    RegularExpression.compileWithGroups(regex, false, ScalarFunction.CORRECTED_REVISION);
            Matcher matcher = expression.createMatcher(text);
            if (matcher.find()) {
                assertThat(expression.findGroupBounds(matcher, text))
                        .hasSize(2 * (matcher.groupCount() + 1))
                        .startsWith(matcher.start(), matcher.end(), matcher.start(1), matcher.end(1));
                return;
            }
        }
        throw new AssertionError("no text matches " + regex);
    }

    @Test
    void refusesGroupsThatAreNestedTooDeeplyToDivide() {
        String regex = "(".repeat(RegexSyntax.MAX_DEPTH) + "a|ab" + ")".repeat(RegexSyntax.MAX_DEPTH) + "(c|bc)";
        int revision = ScalarFunction.UNICODE_CASE_REVISION;

        assertThatCode(() -> RegularExpression.compileWithGroups(regex, false, revision))
                .doesNotThrowAnyException();
        assertThatCode(() -> RegularExpression.compileWithGroups("(" + regex + ")", false, revision))
                .hasMessageContaining("over 100 levels of parentheses");
        assertThat(RegularExpression.compile("(" + regex + ")", false, revision).occursIn("abc"))
                .isTrue();
    }

    @Test
    void dividesEveryMatchOfNestedRepetitions() {
        for (int i = 0; i < 5_000; i++) {
            String regex = "(" + drawTerm(2) + drawTerm(0) + ")*";
            for (int j = 0; j < 10; j++) {
                String text = Stream.generate(() -> drawElement("a", "a", "b", "😀"))
                        .limit(random.nextInt(9))
                        .collect(Collectors.joining());
                assertThatCode(() -> findBounds(regex, text))
                        .as("%s in %s", regex, text)
                        .doesNotThrowAnyException();
            }
        }
    }

    private static int[] findBounds(String regex, String text) {
        RegularExpression expression =
                RegularExpression.compileWithGroups(regex, false, ScalarFunction.CORRECTED_REVISION);
        Matcher matcher = expression.createMatcher(text);
        assertThat(matcher.find()).isTrue();
        return expression.findGroupBounds(matcher, text);
    }

    private String drawTerm(int depth) {
        return depth == 0
                ? drawElement("a", "b", ".", "a.", "a..", "b?", "\\y", "")
                : "(" + drawTerm(depth - 1) + drawElement("|", "|", "") + drawTerm(random.nextInt(depth)) + ")"
                        + drawElement("", "*", "+", "?", "{0}", "{2}", "{0,2}", "{0,3}", "{1,2}");
    }

    private String drawElement(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
