package io.lockstep.sql.parser;

import io.lockstep.sql.Identifiers;

/**
 * A lexical token, at the characters from {@code start} to {@code end} of the statement.
 *
 * @param text a word in lower case, the content of a quoted name or string, or the characters as written
 */
record Lexeme(Kind kind, String text, int start, int end) {
    enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        NUMBER,
        PARAMETER,
        OPERATOR,
        PUNCTUATION,
        END
    }

    /** Returns whether this is the keyword, operator or punctuation {@code expected}. */
    boolean is(String expected) {
        return getSymbol().equals(expected);
    }

    /** Returns the text of a word, operator or punctuation, and the empty string for other kinds. */
    String getSymbol() {
        return kind == Kind.WORD || kind == Kind.OPERATOR || kind == Kind.PUNCTUATION ? text : "";
    }

    /** Returns whether this can be a name where keywords are allowed too, such as after AS or a period. */
    boolean isLabel() {
        return kind == Kind.WORD || kind == Kind.QUOTED_NAME;
    }

    boolean isName() {
        return isLabel() && !Identifiers.RESERVED_WORDS.contains(getSymbol());
    }
}
