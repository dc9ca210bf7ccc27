package io.lockstep.sql.parser;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.function.TextSearch;
import io.lockstep.sql.parser.Lexeme.Kind;
import io.lockstep.sql.type.ValueCosts;
import java.util.stream.IntStream;

/** Splits text into tokens by the rules of the PostgreSQL manual's section "Lexical Structure". */
final class SqlLexer {
    private static final int MAX_TEXT_LENGTH = 16 << 20;
    private static final int UNITS_PER_TOKEN = 50;
    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    private static final CharMatcher NONSTANDARD_OPERATOR_CHARACTERS = CharMatcher.anyOf("~!@#%^&|`?");

    /** Half of the tokens of a long statement are punctuation, and share these. */
    private static final ImmutableList<String> ASCII_STRINGS =
            IntStream.range(0, 128).mapToObj(Character::toString).collect(ImmutableList.toImmutableList());

    private final String text;
    private int position;
    private int tokenStart;

    SqlLexer(String text) {
        if (text.length() > MAX_TEXT_LENGTH) {
            throw new SqlException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "statement has %d characters; the limit is %d".formatted(text.length(), MAX_TEXT_LENGTH))
                    .withHint("Use COPY or a batch of parameterized statements.");
        }
        ValueCosts.chargeValue(text, 0);
        this.text = text;
    }

    Lexeme readToken() {
        WorkMeter.chargeWork(UNITS_PER_TOKEN);
        skipWhitespaceAndComments();
        tokenStart = position;
        if (position == text.length()) {
            return createToken(Kind.END, "");
        }
        char first = peek(0);
        if (isWordStart(first)) {
            return readWord();
        }
        if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
            return readNumber();
        }
        return switch (first) {
            case '\'' -> createToken(Kind.STRING, readQuoted(false).replace("''", "'"));
            case '"' -> readQuotedName();
            case '$' -> isDigit(peek(1)) ? readParameter() : readDollarQuoted();
            default -> OPERATOR_CHARACTERS.indexOf(first) >= 0 ? readOperator() : readPunctuation();
        };
    }

    private void skipWhitespaceAndComments() {
        while (true) {
            char next = peek(0);
            if (next == ' ' || (next >= '\t' && next <= '\r')) {
                position++;
            } else if (!isAtComment()) {
                return;
            } else if (next == '/') {
                skipBlockComment();
            } else {
                while (position < text.length() && peek(0) != '\n' && peek(0) != '\r') {
                    position++;
                }
            }
        }
    }

    private boolean isAtComment() {
        return (peek(0) == '-' && peek(1) == '-') || (peek(0) == '/' && peek(1) == '*');
    }

    private void skipBlockComment() {
        tokenStart = position;
        int depth = 0;
        do {
            if (position >= text.length()) {
                throw createError("unterminated /* comment");
            }
            int change = text.startsWith("/*", position) ? 1 : text.startsWith("*/", position) ? -1 : 0;
            depth += change;
            position += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private Lexeme readWord() {
        while (isWordStart(peek(0)) || isDigit(peek(0)) || peek(0) == '$') {
            position++;
        }
        String word = com.google.common.base.Ascii.toLowerCase(getTokenText());
        if (peek(0) == '\'' && word.equals("e")) {
            return createToken(Kind.STRING, EscapeStrings.decode(readQuoted(true)));
        }
        if (peek(0) == '\'' && (word.equals("b") || word.equals("x"))) {
            throw SqlException.unsupported("a bit string constant");
        }
        if (peek(0) == '&' && word.equals("u") && (peek(1) == '\'' || peek(1) == '"')) {
            throw SqlException.unsupported("the U& escape syntax");
        }
        return createToken(Kind.WORD, Identifiers.truncate(word, Identifiers.MAX_BYTE_LENGTH));
    }

    private Lexeme readQuotedName() {
        String name = readQuoted(false).replace("\"\"", "\"");
        if (name.isEmpty()) {
            throw createError("zero-length delimited identifier");
        }
        return createToken(Kind.QUOTED_NAME, Identifiers.truncate(name, Identifiers.MAX_BYTE_LENGTH));
    }

    /** Returns the undecoded text between the quote at the current position and its closing quote. */
    private String readQuoted(boolean hasBackslashEscapes) {
        char quote = text.charAt(position++);
        int contentStart = position;
        while (position < text.length()) {
            char next = text.charAt(position++);
            if ((next == quote && peek(0) == quote) || (next == '\\' && hasBackslashEscapes)) {
                position++;
            } else if (next == quote) {
                return text.substring(contentStart, position - 1);
            }
        }
        throw createError(quote == '"' ? "unterminated quoted identifier" : "unterminated quoted string");
    }

    private Lexeme readDollarQuoted() {
        do {
            position++;
        } while (isWordStart(peek(0)) || isDigit(peek(0)));
        if (peek(0) != '$') {
            throw createError("syntax error at or near \"$\"");
        }
        int contentStart = ++position;
        String delimiter = getTokenText();
        int contentEnd = TextSearch.findIndex(text, delimiter, contentStart);
        if (contentEnd < 0) {
            throw createError("unterminated dollar-quoted string");
        }
        position = contentEnd + delimiter.length();
        return createToken(Kind.STRING, text.substring(contentStart, contentEnd));
    }

    private Lexeme readParameter() {
        position++;
        skipDigits();
        return createToken(Kind.PARAMETER, getTokenText());
    }

    private Lexeme readNumber() {
        skipDigits();
        if (peek(0) == '.') {
            position++;
            skipDigits();
        }
        int signLength = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
        if ((peek(0) == 'e' || peek(0) == 'E') && isDigit(peek(1 + signLength))) {
            position += 1 + signLength;
            skipDigits();
        }
        if (isWordStart(peek(0))) {
            throw createError("trailing junk after numeric literal at or near \"" + getTokenText() + peek(0) + "\"");
        }
        return createToken(Kind.NUMBER, getTokenText());
    }

    private Lexeme readOperator() {
        do {
            position++;
        } while (OPERATOR_CHARACTERS.indexOf(peek(0)) >= 0 && !isAtComment());
        if (position - tokenStart > Identifiers.MAX_BYTE_LENGTH) {
            throw createError("operator too long");
        }
        // A standard operator cannot end in a sign, so that a=-1 is three tokens.
        if (position - tokenStart > 1 && NONSTANDARD_OPERATOR_CHARACTERS.matchesNoneOf(getTokenText())) {
            while (position - tokenStart > 1 && (peek(-1) == '+' || peek(-1) == '-')) {
                position--;
            }
        }
        return createToken(Kind.OPERATOR, getTokenText());
    }

    private Lexeme readPunctuation() {
        position += peek(0) == ':' && peek(1) == ':' ? 2 : 1;
        return createToken(Kind.PUNCTUATION, getTokenText());
    }

    private void skipDigits() {
        while (isDigit(peek(0))) {
            position++;
        }
    }

    private char peek(int offset) {
        return position + offset < text.length() ? text.charAt(position + offset) : '\0';
    }

    private String getTokenText() {
        return position == tokenStart + 1 && text.charAt(tokenStart) < ASCII_STRINGS.size()
                ? ASCII_STRINGS.get(text.charAt(tokenStart))
                : text.substring(tokenStart, position);
    }

    private Lexeme createToken(Kind kind, String value) {
        return new Lexeme(kind, value, tokenStart, position);
    }

    private SqlException createError(String message) {
        return new SqlException(SqlState.SYNTAX_ERROR, message).withPosition(tokenStart + 1);
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }

    private static boolean isWordStart(char character) {
        return (character >= 'a' && character <= 'z')
                || (character >= 'A' && character <= 'Z')
                || character == '_'
                || character >= 0x80;
    }
}
