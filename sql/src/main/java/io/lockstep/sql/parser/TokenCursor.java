package io.lockstep.sql.parser;

import com.google.common.primitives.Longs;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.syntax.NestingLimit;
import io.lockstep.sql.syntax.RelationName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Reads a range of a statement's tokens from left to right. */
final class TokenCursor {
    private final TokenizedStatement statement;
    private int end;
    private int index;

    TokenCursor(TokenizedStatement statement, int start, int end) {
        this.statement = statement;
        this.index = start;
        this.end = end;
    }

    Lexeme peek() {
        return peek(0);
    }

    Lexeme peek(int offset) {
        return statement.getToken(index + offset < end ? index + offset : -1);
    }

    Lexeme readToken() {
        if (isAtEnd()) {
            throw createSyntaxError();
        }
        return statement.getToken(index++);
    }

    boolean isAtEnd() {
        return index >= end;
    }

    boolean isAt(String... symbols) {
        for (int i = 0; i < symbols.length; i++) {
            if (!peek(i).is(symbols[i])) {
                return false;
            }
        }
        return true;
    }

    boolean isAtSubquery() {
        return !isAtEnd() && statement.isSubquery(index);
    }

    /** Consumes the sequence {@code symbols} if it comes next. */
    boolean accept(String... symbols) {
        boolean matches = isAt(symbols);
        index += matches ? symbols.length : 0;
        return matches;
    }

    /** Consumes one of the alternative {@code symbols} if it comes next. */
    boolean acceptAny(String... symbols) {
        return Arrays.stream(symbols).anyMatch(this::accept);
    }

    /** Removes the sequence {@code symbols} from the end of the range if it is there. */
    boolean acceptSuffix(String... symbols) {
        boolean matches =
                end - symbols.length >= index && new TokenCursor(statement, end - symbols.length, end).isAt(symbols);
        end -= matches ? symbols.length : 0;
        return matches;
    }

    void expect(String... symbols) {
        for (String symbol : symbols) {
            require(accept(symbol));
        }
    }

    /** Throws a syntax error at the current token unless {@code condition} holds. */
    void require(boolean condition) {
        if (!condition) {
            throw createSyntaxError();
        }
    }

    /** Throws 0A000 if the valid PostgreSQL keywords {@code symbols} come next. */
    void rejectUnsupported(String... symbols) {
        if (isAt(symbols)) {
            throw createUnsupportedError(String.join(" ", symbols).toUpperCase(Locale.ROOT));
        }
    }

    String readName() {
        require(peek().isName());
        return readToken().text();
    }

    String readLabel() {
        require(peek().isLabel());
        return readToken().text();
    }

    String readString() {
        require(peek().kind() == Lexeme.Kind.STRING);
        return readToken().text();
    }

    long readInteger() {
        String sign = accept("-") ? "-" : "";
        Long value = peek().kind() == Lexeme.Kind.NUMBER ? Longs.tryParse(sign + peek().text()) : null;
        if (value == null) {
            throw createSyntaxError();
        }
        index++;
        return value;
    }

    RelationName readRelationName() {
        int position = peek().start() + 1;
        String first = readName();
        RelationName name =
                accept(".") ? new RelationName(first, readLabel(), position) : new RelationName(null, first, position);
        if (isAt(".")) {
            throw createUnsupportedError("a database-qualified name");
        }
        return name;
    }

    /** Reads the name of the only database. */
    void readDatabaseName() {
        String name = readName();
        if (!name.equals("lockstep")) {
            throw new SqlException(SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist");
        }
    }

    /** Reads {@code (name, ...)} if it comes next. */
    List<String> readOptionalNames() {
        return isAt("(") ? readParenthesizedList(TokenCursor::readName) : List.of();
    }

    /** Reads one or more comma-separated elements. */
    <T> List<T> readList(Function<TokenCursor, T> elementParser) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementParser.apply(this));
        } while (accept(","));
        return elements;
    }

    <T> List<T> readParenthesizedList(Function<TokenCursor, T> elementParser) {
        return readParenthesized(content -> content.readList(elementParser));
    }

    /** Consumes a pair of parentheses, whose whole content {@code parser} must read. */
    <T> T readParenthesized(Function<TokenCursor, T> parser) {
        expect("(");
        TokenCursor content = new TokenCursor(statement, index, statement.getClosingIndex(index - 1));
        index = content.end + 1;
        return content.readAll(parser);
    }

    /** Applies {@code parser}, and fails if it leaves a token unread. */
    <T> T readAll(Function<TokenCursor, T> parser) {
        T result = parser.apply(this);
        require(isAtEnd());
        return result;
    }

    /** Consumes the remaining tokens as a query or DML statement of the library's grammar. */
    GrammarNode readWithGrammar() {
        int start = index;
        index = end;
        return PostgresGrammar.parse(statement, start, end);
    }

    String getRemainingText() {
        return statement.getText(index, end);
    }

    /** Combines the result of {@code parser} with the text that it has consumed. */
    <T, R> R readWithText(Function<TokenCursor, T> parser, BiFunction<T, String, R> combiner) {
        int startIndex = index;
        T result = parser.apply(this);
        return combiner.apply(result, statement.getText(startIndex, index));
    }

    NestingLimit getNesting() {
        return statement.getNesting();
    }

    SqlException createSyntaxError() {
        return statement.createSyntaxError(index);
    }

    SqlException createUnsupportedError(String construct) {
        return SqlException.unsupported(construct)
                .withPosition(statement.getToken(index).start() + 1);
    }

    /** Returns 0A000 for {@code prefix} followed by the current word, or a syntax error if that is not a word. */
    SqlException createUnsupportedWordError(String prefix) {
        return peek().kind() == Lexeme.Kind.WORD
                ? createUnsupportedError((prefix + " " + peek().text().toUpperCase(Locale.ROOT)).strip())
                : createSyntaxError();
    }
}
