package io.lockstep.sql.function;

import com.google.common.base.Ascii;
import com.google.common.collect.Range;
import com.google.common.primitives.Ints;
import io.lockstep.sql.SqlException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rewrites a regular expression from PostgreSQL's syntax and collation C to RE2's, and refuses what RE2 cannot express. */
final class RegexTranslation {
    private static final String ESCAPE = "\\\\(?:x\\p{XDigit}+|u\\p{XDigit}{4}|U\\p{XDigit}{8}|.)";
    private static final Pattern ATOM = Pattern.compile(ESCAPE + "|.", Pattern.DOTALL);
    private static final Pattern TOKEN = compileTokenPattern("", "");

    /** A collating element or equivalence class within brackets. In collation C each stands for one character. */
    private static final String ELEMENT = "\\[\\..+?\\.]|\\[=.+?=]|";

    private static final String OCTAL_ESCAPE = "\\\\0[0-7]{0,2}|";
    private static final Pattern LEADING_ZEROS = Pattern.compile("(?<=[{,])0+(?=\\d)");
    private static final Pattern CORRECTED_TOKEN = compileTokenPattern(ELEMENT, OCTAL_ESCAPE);
    private static final Pattern CORRECTED_MEMBER = Pattern.compile(ELEMENT + ATOM.pattern(), Pattern.DOTALL);

    /**
     * RE2 turns {@code [Yy]} into a case-insensitive literal, and confuses that with {@code Y} when it factors adjacent
     * alternatives. An alternative between them prevents this. It never matches, because text cannot contain U+0000.
     */
    private static final String ALTERNATIVE_SEPARATOR = "|\\x00|";

    /** A character or a range in a translated bracket expression. */
    private static final Pattern MEMBER_RANGE = Pattern.compile(
            "(\\\\x\\{\\p{XDigit}{1,6}}|\\\\?.)(?:-(\\\\x\\{\\p{XDigit}{1,6}}|\\\\?.))?", Pattern.DOTALL);

    private static final String WORD_MEMBERS = "\\p{L}0-9_";
    private static final Pattern LETTER_CLASS = Pattern.compile("\\[:[a-z]+:]|\\\\.");
    private static final String NEUTRAL_OPTION = "(?s)";

    /** RE2's case folding of these Cyrillic letters never terminates. */
    private static final Range<Integer> UNFOLDABLE_CODE_POINTS = Range.closed(0x1c80, 0x1c88);

    private final StringBuilder output = new StringBuilder();
    private final List<String> tokens = new ArrayList<>();
    private final boolean isCorrected;
    private final boolean foldsUnicodeCase;
    private boolean ignoresCase;
    private boolean hasGreedyPart;
    private boolean hasReluctantPart;

    /** From the corrected {@code revision} on, the output spells out both letter cases, and must be compiled as case-sensitive. */
    RegexTranslation(String regex, boolean ignoresCase, int revision) {
        this.isCorrected = revision >= ScalarFunction.CORRECTED_REVISION;
        this.foldsUnicodeCase = revision >= ScalarFunction.UNICODE_CASE_REVISION;
        this.ignoresCase = ignoresCase;
        int unclosedBracketCount = 0;
        for (Matcher token = (isCorrected ? CORRECTED_TOKEN : TOKEN).matcher(regex); token.find(); ) {
            // Finding that one bracket is not closed can take quadratic time.
            if (token.group().equals("[") && ++unclosedBracketCount > 1) {
                throw RegularExpression.createSyntaxError("missing closing ]");
            }
            String translated = isCorrected ? translateBraces(translateToken(token)) : translateToken(token);
            output.append(isCorrected && translated.equals("|") ? ALTERNATIVE_SEPARATOR : translated);
            if (!translated.equals(NEUTRAL_OPTION)) {
                tokens.add(translated);
            }
        }
    }

    private String translateToken(Matcher token) {
        String text = token.group();
        if (token.group("bracket") != null) {
            return translateBracket(text);
        }
        if (token.group("quantifier") != null || text.equals("|")) {
            boolean isReluctant = text.length() > 1 && text.endsWith("?");
            hasReluctantPart |= isReluctant;
            hasGreedyPart |= !isReluctant;
            return text;
        }
        return text.startsWith("(?") ? translateGroupPrefix(text) : translateAtom(text);
    }

    /** RE2 refuses a quantifier after an unescaped literal brace. */
    private static String translateBraces(String token) {
        if (!token.startsWith("{")) {
            return token;
        }
        return token.length() == 1 ? "\\{" : removeLeadingZeros(token);
    }

    /** RE2 reads a bound with a leading zero as literal text. */
    static String removeLeadingZeros(String bounds) {
        return LEADING_ZEROS.matcher(bounds).replaceAll("");
    }

    private static Pattern compileTokenPattern(String furtherMembers, String furtherAtoms) {
        return Pattern.compile(
                "(?<bracket>\\[\\^?+]?+(?:" + furtherMembers + "\\[:[^]]*:]|\\\\.|[^]\\\\])*+])"
                        + "|(?<quantifier>(?:[*+?]|\\{\\d+,\\d*})\\??)|\\{\\d+}\\??|\\(\\?(?:<?[=!]|:|[a-z]+\\))|"
                        + furtherAtoms + ATOM.pattern(),
                Pattern.DOTALL);
    }

    private static String translateMember(String member) {
        if (!member.startsWith("[") || member.length() == 1) {
            return member.startsWith("\\") ? translateEscape(member, true) : member;
        }
        String element = member.substring(2, member.length() - 2);
        if (element.codePointCount(0, element.length()) != 1) {
            throw SqlException.unsupported("the collating element " + member + " in a regular expression");
        }
        return "\\x{%x}".formatted(element.codePointAt(0));
    }

    String getOutput() {
        return output.toString();
    }

    /** Returns the atoms, operators and parentheses of the output. */
    List<String> getTokens() {
        return tokens;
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
        return isCorrected && prefix.endsWith(")") ? NEUTRAL_OPTION : prefix;
    }

    /** In collation C only ASCII letters have a case, whereas RE2 folds all letters. */
    private String translateAtom(String atom) {
        boolean isEscape = atom.startsWith("\\") && atom.length() > 1;
        if (foldsUnicodeCase && Ascii.equalsIgnoreCase(atom, "\\w")) {
            return (atom.equals("\\w") ? "[" : "[^") + WORD_MEMBERS + "]";
        }
        String exact = isEscape ? translateEscape(atom, false) : atom;
        if (!ignoresCase) {
            return exact;
        }
        int codePoint = isEscape ? decodeHexEscape(atom) : atom.codePointAt(0);
        if (foldsUnicodeCase && codePoint > Ascii.MAX) {
            String otherCases = formatOtherCases("\\x{%x}".formatted(codePoint));
            return otherCases.isEmpty() ? exact : "[" + otherCases + "\\x{%x}]".formatted(codePoint);
        }
        if (isCorrected) {
            return codePoint <= Ascii.MAX && Character.isLetter(codePoint)
                    ? "[%c%c]".formatted(codePoint, codePoint ^ ('a' - 'A'))
                    : exact;
        }
        return (isEscape
                        ? UNFOLDABLE_CODE_POINTS.contains(codePoint)
                                || UNFOLDABLE_CODE_POINTS.contains(atom.codePointAt(1))
                        : codePoint > Ascii.MAX)
                ? "(?-i:" + exact + ")"
                : exact;
    }

    /** Returns the code point that {@code escape} gives in hexadecimal digits, or 0 for any other escape. */
    private static int decodeHexEscape(String escape) {
        return "xuU".indexOf(escape.charAt(1)) < 0
                ? 0
                : Objects.requireNonNullElse(Ints.tryParse(escape.substring(2), 16), 0);
    }

    private String translateBracket(String bracket) {
        String opening = bracket.startsWith("[^") ? "[^" : "[";
        String members = (isCorrected ? CORRECTED_MEMBER : ATOM)
                .matcher(bracket.substring(opening.length(), bracket.length() - 1))
                .replaceAll(member -> Matcher.quoteReplacement(translateMember(member.group())))
                .replaceFirst("^]", "\\\\]");
        if (foldsUnicodeCase) {
            members = LETTER_CLASS
                    .matcher(members)
                    .replaceAll(match -> Matcher.quoteReplacement(translateLetterClass(match.group())));
        }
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
        return "(?-i:" + opening + otherCases + (foldsUnicodeCase ? formatOtherCases(members) : "") + members + "])";
    }

    /** Extends a class in a bracket expression to the letters beyond ASCII. */
    private String translateLetterClass(String member) {
        return switch (member) {
            case "[:alpha:]" -> "\\p{L}";
            case "[:upper:]" -> ignoresCase ? "\\p{L}" : "\\p{Lu}";
            case "[:lower:]" -> ignoresCase ? "\\p{L}" : "\\p{Ll}";
            case "[:alnum:]" -> "\\p{L}0-9";
            case "[:word:]", "\\w" -> WORD_MEMBERS;
            case "\\W" -> formatRanges(UnicodeCase.getNonWordCodePoints());
            default -> member;
        };
    }

    /** Returns ranges with the other cases of those {@code members} of a bracket expression that are beyond ASCII. */
    private static String formatOtherCases(String members) {
        BitSet others = new BitSet();
        MEMBER_RANGE
                .matcher(members)
                .results()
                .forEach(range -> UnicodeCase.addOtherCases(
                        Math.max(Ascii.MAX + 1, decodeMember(range.group(1))),
                        decodeMember(range.group(range.group(2) == null ? 1 : 2)),
                        others));
        return formatRanges(others);
    }

    private static String formatRanges(BitSet codePoints) {
        StringBuilder ranges = new StringBuilder();
        for (int first = codePoints.nextSetBit(0);
                first >= 0;
                first = codePoints.nextSetBit(codePoints.nextClearBit(first))) {
            ranges.append("\\x{%x}-\\x{%x}".formatted(first, codePoints.nextClearBit(first) - 1));
        }
        return ranges.toString();
    }

    private static int decodeMember(String member) {
        return member.startsWith("\\x{")
                ? Integer.parseInt(member, 3, member.length() - 1, 16)
                : member.codePointBefore(member.length());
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
