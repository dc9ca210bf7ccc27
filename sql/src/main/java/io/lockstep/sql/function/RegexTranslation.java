package io.lockstep.sql.function;

import com.google.common.base.Ascii;
import io.lockstep.sql.SqlException;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rewrites a regular expression from PostgreSQL's syntax and collation C to RE2's, and refuses what RE2 cannot express. */
final class RegexTranslation {
    private static final String ESCAPE = "\\\\(?:x\\p{XDigit}+|u\\p{XDigit}{4}|U\\p{XDigit}{8}|.)";
    private static final Pattern ATOM = Pattern.compile(ESCAPE + "|.", Pattern.DOTALL);
    private static final Pattern TOKEN = Pattern.compile(
            "(?<bracket>\\[\\^?+]?+(?:\\[:[^]]*:]|\\\\.|[^]\\\\])*+])|(?<quantifier>(?:[*+?]|\\{\\d+,\\d*})\\??)"
                    + "|\\{\\d+}\\??|\\(\\?(?:<?[=!]|:|[a-z]+\\))|" + ATOM.pattern(),
            Pattern.DOTALL);

    private final StringBuilder output = new StringBuilder();
    private boolean ignoresCase;
    private boolean hasGreedyPart;
    private boolean hasReluctantPart;

    RegexTranslation(String regex, boolean ignoresCase) {
        this.ignoresCase = ignoresCase;
        for (Matcher token = TOKEN.matcher(regex); token.find(); ) {
            if (token.group("bracket") != null) {
                output.append(translateBracket(token.group()));
            } else if (token.group("quantifier") != null || token.group().equals("|")) {
                boolean isReluctant =
                        token.group().length() > 1 && token.group().endsWith("?");
                hasReluctantPart |= isReluctant;
                hasGreedyPart |= !isReluctant;
                output.append(token.group());
            } else {
                output.append(
                        token.group().startsWith("(?")
                                ? translateGroupPrefix(token.group())
                                : translateAtom(token.group()));
            }
        }
    }

    private static String mapAtoms(String text, UnaryOperator<String> mapper) {
        return ATOM.matcher(text).replaceAll(atom -> Matcher.quoteReplacement(mapper.apply(atom.group())));
    }

    String getOutput() {
        return output.toString();
    }

    boolean hasGreedyPart() {
        return hasGreedyPart;
    }

    boolean hasReluctantPart() {
        return hasReluctantPart;
    }

    private String translateGroupPrefix(String prefix) {
        if (!prefix.matches("\\(\\?(:|[is]+\\))")) {
            throw SqlException.unsupported("the lookaround or option " + prefix + " in a regular expression");
        }
        ignoresCase |= prefix.contains("i");
        return prefix;
    }

    /** In collation C only ASCII letters have a case, whereas RE2 folds all letters. */
    private String translateAtom(String atom) {
        if (atom.startsWith("\\") && atom.length() > 1) {
            return translateEscape(atom, false);
        }
        return ignoresCase && atom.charAt(0) > Ascii.MAX ? "(?-i:" + atom + ")" : atom;
    }

    private String translateBracket(String bracket) {
        String opening = bracket.startsWith("[^") ? "[^" : "[";
        String members = mapAtoms(
                        bracket.substring(opening.length(), bracket.length() - 1),
                        atom -> atom.startsWith("\\") ? translateEscape(atom, true) : atom)
                .replaceFirst("^]", "\\\\]");
        if (!ignoresCase) {
            return opening + members + "]";
        }
        var exactMembers = RegularExpression.compilePattern("[" + members + "]", false, false);
        // Each letter is written as a range, so that a hyphen after it stays a literal.
        String otherCases = IntStream.rangeClosed('A', 'z')
                .filter(letter ->
                        Character.isLetter(letter) && exactMembers.matches(Character.toString(letter ^ ('a' - 'A'))))
                .mapToObj("%1$c-%1$c"::formatted)
                .collect(Collectors.joining());
        return "(?-i:" + opening + otherCases + members + "])";
    }

    private static String translateEscape(String escape, boolean isInBracket) {
        return switch (escape.charAt(1)) {
            case 'b' -> "\\x08";
            case 'B' -> "\\x5c";
            case 'e' -> "\\x1b";
            case 'y' -> "\\b";
            case 'Y' -> "\\B";
            case 'Z' -> "\\z";
            case 's' -> isInBracket ? "[:space:]" : "[[:space:]]";
            case 'S' -> isInBracket ? "[:^space:]" : "[^[:space:]]";
            case 'x', 'u', 'U' -> "\\x{" + escape.substring(2) + "}";
            case 'c', 'm', 'M', '1', '2', '3', '4', '5', '6', '7', '8', '9' ->
                throw SqlException.unsupported("the escape " + escape + " in a regular expression");
            case 'C', 'E', 'p', 'P', 'Q', 'z' -> throw RegularExpression.createSyntaxError("invalid escape " + escape);
            default -> escape;
        };
    }
}
