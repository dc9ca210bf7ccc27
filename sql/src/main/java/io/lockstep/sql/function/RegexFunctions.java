package io.lockstep.sql.function;

import com.google.common.base.CharMatcher;
import com.google.re2j.Matcher;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.type.TextBuilder;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of regular expressions. */
final class RegexFunctions {
    private static final Pattern GROUP_REFERENCE = Pattern.compile("\\\\[1-9]");

    /** Whether these are the implementations of {@link ScalarFunction#CORRECTED_REVISION}. */
    private final int revision;

    private RegexFunctions(int revision) {
        this.revision = revision;
    }

    static void define(FunctionDefinitions functions) {
        new RegexFunctions(functions.getRevision()).addOverloads(functions);
    }

    private void addOverloads(FunctionDefinitions functions) {
        PatternFunctions.defineMatchOperator(
                functions,
                "~",
                (text, regex) ->
                        RegularExpression.compile(regex, false, revision).occursIn(text));
        PatternFunctions.defineMatchOperator(
                functions,
                "~*",
                (text, regex) ->
                        RegularExpression.compile(regex, true, revision).occursIn(text));
        functions.addBinary("substring(text, text): text", (String text, String regex) -> {
            List<String> groups = findGroups(text, regex, "");
            return groups == null ? null : groups.getFirst();
        });
        functions.addImmutable("substring(text, text, text): text", _ -> {
            throw SqlException.unsupported("substring with a SIMILAR pattern");
        });
        functions.addBinary(
                "regexp_match(text, text): text[]", (String text, String regex) -> findGroups(text, regex, ""));
        functions.addImmutable(
                "regexp_match(text, text, text): text[]",
                values -> findGroups((String) values[0], (String) values[1], (String) values[2]));
        functions.addImmutable(
                "regexp_replace(text, text, text): text",
                values -> replaceMatches((String) values[0], (String) values[1], (String) values[2], ""));
        functions.addImmutable(
                "regexp_replace(text, text, text, text): text",
                values ->
                        replaceMatches((String) values[0], (String) values[1], (String) values[2], (String) values[3]));
        functions.addBinary("regexp_split_to_array regexp_split_to_table(text, text): text[]", this::splitAtMatches);
    }

    private RegularExpression compile(String regex, String flags, boolean needsGroups) {
        if (!CharMatcher.anyOf("ic").matchesAllOf(flags)) {
            throw SqlException.unsupported("regular expression option \"" + flags + "\"");
        }
        return needsGroups
                ? RegularExpression.compileWithGroups(regex, flags.endsWith("i"), revision)
                : RegularExpression.compile(regex, flags.endsWith("i"), revision);
    }

    private @Nullable List<String> findGroups(String text, String regex, String flags) {
        RegularExpression expression = compile(regex, flags, /* needsGroups= */ true);
        Matcher matcher = expression.createMatcher(text);
        if (!matcher.find()) {
            return null;
        }
        int[] bounds = expression.findGroupBounds(matcher, text);
        return IntStream.rangeClosed(Math.min(1, matcher.groupCount()), matcher.groupCount())
                .mapToObj(group -> bounds[2 * group] < 0
                        ? null
                        : TextFunctions.copyElement(text, bounds[2 * group], bounds[2 * group + 1]))
                .toList();
    }

    private String replaceMatches(String text, String regex, String replacement, String flags) {
        boolean needsGroups = GROUP_REFERENCE.matcher(replacement).find();
        RegularExpression expression = compile(regex, flags.replace("g", ""), needsGroups);
        Matcher matcher = expression.createMatcher(text);
        TextBuilder output = new TextBuilder();
        int copiedIndex = 0;
        for (boolean hasMatch = matcher.find();
                hasMatch;
                hasMatch = flags.contains("g") && findNextMatch(matcher, text)) {
            int[] bounds = needsGroups
                    ? expression.findGroupBounds(matcher, text)
                    : new int[] {matcher.start(), matcher.end()};
            appendReplacement(output.append(text, copiedIndex, matcher.start()), replacement, text, bounds);
            copiedIndex = matcher.end();
        }
        return output.append(text, copiedIndex, text.length()).build();
    }

    /** After an empty match RE2 advances by one UTF-16 unit, which can be half of a character. */
    private boolean findNextMatch(Matcher matcher, String text) {
        int endIndex = matcher.end();
        return (revision >= ScalarFunction.CORRECTED_REVISION
                        && matcher.start() == endIndex
                        && endIndex < text.length())
                ? matcher.find(text.offsetByCodePoints(endIndex, 1))
                : matcher.find();
    }

    private static void appendReplacement(TextBuilder output, String replacement, String text, int[] bounds) {
        ValueCosts.chargeValue(replacement, 0);
        for (int i = 0; i < replacement.length(); i++) {
            char escaped =
                    replacement.charAt(i) == '\\' && i + 1 < replacement.length() ? replacement.charAt(i + 1) : ' ';
            int group = "&123456789".indexOf(escaped);
            if (group < 0) {
                output.append(replacement.charAt(i));
            } else if (2 * group < bounds.length && bounds[2 * group] >= 0) {
                output.append(text, bounds[2 * group], bounds[2 * group + 1]);
            }
            i += group >= 0 || escaped == '\\' ? 1 : 0;
            Values.checkLength(output.length());
        }
    }

    private List<String> splitAtMatches(String text, String regex) {
        List<String> parts = new ArrayList<>();
        int partStart = 0;
        Matcher matcher = compile(regex, "", /* needsGroups= */ false).createMatcher(text);
        for (boolean hasMatch = matcher.find(); hasMatch; hasMatch = findNextMatch(matcher, text)) {
            if (matcher.end() > partStart && matcher.start() < text.length()) {
                parts.add(TextFunctions.copyElement(text, partStart, matcher.start()));
                partStart = matcher.end();
            }
        }
        parts.add(text.substring(partStart));
        return parts;
    }
}
