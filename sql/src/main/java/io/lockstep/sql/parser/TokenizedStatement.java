package io.lockstep.sql.parser;

import com.google.common.collect.ImmutableSet;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.syntax.NestingLimit;
import io.lockstep.sql.type.ValueCosts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** The tokens of one statement, with its brackets matched and its nesting limited. */
final class TokenizedStatement {
    private static final int MAX_TOKEN_COUNT = 1_000_000;

    /** The token itself, and its share of the syntax tree and the plans. */
    private static final int BYTES_PER_TOKEN = 80;

    /** The statement, and its string literals. */
    private static final int TEXT_COPY_COUNT = 2;

    private static final ImmutableSet<String> QUERY_STARTS = Identifiers.splitWords("select with table");
    private static final ImmutableSet<String> QUERY_CONTINUATIONS =
            Identifiers.splitWords(") union intersect except order limit offset fetch for");

    private static final ImmutableSet<String> DATA_MODIFYING_VERBS = Identifiers.splitWords("insert update delete");

    private final String text;
    private final List<Lexeme> tokens = new ArrayList<>();
    private final IntArrayList closingIndexes = new IntArrayList();
    private final NestingLimit nesting = new NestingLimit();

    TokenizedStatement(String text) {
        this.text = text;
        SqlLexer lexer = new SqlLexer(text);
        ValueCosts.chargeValue(text, TEXT_COPY_COUNT);
        do {
            if (tokens.size() > MAX_TOKEN_COUNT) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED, "statement has more than " + MAX_TOKEN_COUNT + " tokens");
            }
            WorkMeter.chargeMemory(BYTES_PER_TOKEN);
            tokens.add(lexer.readToken());
        } while (tokens.getLast().kind() != Lexeme.Kind.END);
        while (tokens.size() > 1 && tokens.get(tokens.size() - 2).is(";")) {
            tokens.remove(tokens.size() - 2);
        }
        matchBrackets();
    }

    private void matchBrackets() {
        IntArrayList openIndexes = new IntArrayList();
        for (int i = 0; i < tokens.size(); i++) {
            closingIndexes.add(i);
            Lexeme token = tokens.get(i);
            if (token.is("(") || token.is("[")) {
                openIndexes.push(i);
                NestingLimit.checkDepth(openIndexes.size());
            } else if (token.is(")") || token.is("]")) {
                if (openIndexes.isEmpty() || !tokens.get(openIndexes.topInt()).is(token.is(")") ? "(" : "[")) {
                    throw createSyntaxError(i);
                }
                closingIndexes.set(openIndexes.popInt(), i);
            }
        }
        if (!openIndexes.isEmpty()) {
            throw createSyntaxError(tokens.size() - 1);
        }
    }

    TokenCursor createCursor() {
        return new TokenCursor(this, 0, tokens.size() - 1);
    }

    /** Returns the token at {@code index}, or the END token if there is none. */
    Lexeme getToken(int index) {
        return index >= 0 && index < tokens.size() ? tokens.get(index) : tokens.getLast();
    }

    /** Returns the index of the bracket that closes the token at {@code index}; for any other token, {@code index}. */
    int getClosingIndex(int index) {
        return closingIndexes.getInt(index);
    }

    /** Returns whether the token at {@code index} opens parentheses around a query. */
    boolean isSubquery(int index) {
        if (!getToken(index).is("(")) {
            return false;
        }
        Lexeme first = getToken(index + 1);
        boolean isCommonTableBody = getToken(index - 1).is("as") && DATA_MODIFYING_VERBS.contains(first.getSymbol());
        return isCommonTableBody
                || QUERY_STARTS.contains(first.getSymbol())
                || (first.is("values") && getToken(index + 2).is("("))
                || (isSubquery(index + 1)
                        && QUERY_CONTINUATIONS.contains(
                                getToken(getClosingIndex(index + 1) + 1).getSymbol()));
    }

    /** Returns the source text of the tokens from {@code start} inclusive to {@code end} exclusive. */
    String getText(int start, int end) {
        return start == end
                ? ""
                : text.substring(getToken(start).start(), getToken(end - 1).end());
    }

    NestingLimit getNesting() {
        return nesting;
    }

    SqlException createSyntaxError(int index) {
        Lexeme token = getToken(index);
        String location =
                token.kind() == Lexeme.Kind.END ? "end of input" : "or near \"" + getText(index, index + 1) + "\"";
        return new SqlException(SqlState.SYNTAX_ERROR, "syntax error at " + location).withPosition(token.start() + 1);
    }
}
