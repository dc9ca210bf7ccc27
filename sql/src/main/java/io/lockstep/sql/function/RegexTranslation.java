package io.lockstep.sql.function;

import com.google.common.base.Ascii;
import io.lockstep.sql.SqlException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites a regular expression from PostgreSQL's syntax and collation C to RE2's, and refuses what RE2 cannot express. */
final class RegexTranslation {
    private static final String ESCAPE = "\\\\(?:x\\p{XDigit}+|u\\p{XDigit}{4}|U\\p{XDigit}{8}|.)";
    private static final Pattern BRACKET_TOKEN = Pattern.compile(ESCAPE + "|.", Pattern.DOTALL);
    private static final Pattern TOKEN = Pattern.compile(
            "(?<bracket>\\[\\^?+]?+(?:\\[:[^]]*:]|\\\\.|[^]\\\\])*+])|(?<quantifier>(?:[*+?]|\\{\\d+,\\d*})\\??)"
                    + "|\\{\\d+}\\??|\\(\\?(?:<?[=!]|:|[a-z]+\\))|" + BRACKET_TOKEN.pattern(),
            Pattern.DOTALL);

    private final StringBuilder output = new StringBuilder();
    private boolean ignoresCase;
    private boolean hasGreedyPart;
    private boolean hasReluctantPart;

    RegexTranslation(String regex, boolean ignoresCase) {
        this.ignoresCase = ignoresCase;
        for (Matcher token = TOKEN.matcher(regex); token.find(); ) {
            if (token.group("bracket") != null) {
                BRACKET_TOKEN
                        .matcher(token.group())
                        .results()
                        .forEach(member -> output.append(translateAtom(member.group(), true)));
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
                                : translateAtom(token.group(), false));
            }
        }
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
        if (!prefix.equals("(?:") && !prefix.equals("(?i)")) {
            throw SqlException.unsupported("the lookaround or option " + prefix + " in a regular expression");
        }
        ignoresCase |= prefix.equals("(?i)");
        return prefix;
    }

    private String translateAtom(String atom, boolean isInBracket) {
        if (atom.startsWith("\\") && atom.length() > 1) {
            return translateEscape(atom, isInBracket);
        }
        int codePoint = atom.codePointAt(0);
        if (!ignoresCase
                || codePoint <= Ascii.MAX
                || Character.toLowerCase(codePoint) == Character.toUpperCase(codePoint)) {
            return atom;
        }
        // In collation C only ASCII letters have a case.
        if (isInBracket) {
            throw SqlException.unsupported(
                    "the non-ASCII letter " + atom + " in a case-insensitive bracket expression");
        }
        return "(?-i:" + atom + ")";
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
