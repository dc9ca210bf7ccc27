package io.lockstep.sql.parser;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.syntax.NestingLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.CommonToken;
import org.apache.shardingsphere.sql.parser.autogen.PostgreSQLStatementParser;

/**
 * Translates one nesting level of a statement into the grammar's tokens. Subqueries and the expressions of each clause
 * are parsed separately and become a placeholder here, because the grammar's lookahead over an expression takes time and
 * memory that grow much faster than its length.
 */
final class GrammarTokens {
    /** The non-reserved keywords that the grammar needs. Other non-reserved words are names. */
    private static final ImmutableSet<String> CONTEXTUAL_KEYWORDS = Identifiers.splitWords(
            "by conflict delete insert materialized nothing ordinality overriding recursive rows set system update value");

    private static final ImmutableSet<String> EXPRESSION_PREDECESSORS =
            Identifiers.splitWords("select where having returning limit offset fetch");
    private static final ImmutableSet<String> CLAUSE_STARTS = Identifiers.splitWords("""
            cross do except fetch for from full group having inner intersect into join left limit natural offset on
            order returning right union where window
            """);

    private static final ImmutableMap<String, Integer> TYPES_BY_SYMBOL = indexVocabulary();

    private final TokenizedStatement statement;
    private final int end;
    private final List<CommonToken> output = new ArrayList<>();
    private int joinCount;

    private GrammarTokens(TokenizedStatement statement, int end) {
        this.statement = statement;
        this.end = end;
    }

    /** The start and stop index of each returned token are the indexes of the statement's tokens that it stands for. */
    static List<CommonToken> translate(TokenizedStatement statement, int start, int end) {
        GrammarTokens translator = new GrammarTokens(statement, end);
        int index = start;
        while (index < end) {
            index = translator.translateToken(index) + 1;
        }
        translator.addToken(PostgreSQLStatementParser.EOF, end, end);
        return translator.output;
    }

    /** Translates the construct that starts at {@code index}, and returns the index of its last token. */
    private int translateToken(int index) {
        Lexeme previous = statement.getToken(index - 1);
        Lexeme token = statement.getToken(index);
        Lexeme next = statement.getToken(index + 1);
        if ((previous.is(".") && token.isLabel()) || (previous.is("into") && token.isName())) {
            return addToken(PostgreSQLStatementParser.IDENTIFIER_, index, index);
        }
        if (token.is("values") && (previous.is("default") || next.is("("))) {
            addToken(PostgreSQLStatementParser.VALUES, index, index);
            return addPlaceholder(
                    index,
                    false,
                    PostgreSQLStatementParser.LP_,
                    PostgreSQLStatementParser.NUMBER_,
                    PostgreSQLStatementParser.RP_);
        }
        addToken(
                TYPES_BY_SYMBOL.getOrDefault(
                        token.getSymbol(),
                        token.isLabel() ? PostgreSQLStatementParser.IDENTIFIER_ : PostgreSQLStatementParser.SEMI_),
                index,
                index);
        if (token.is("join")) {
            NestingLimit.checkDepth(++joinCount);
        }
        return switch (token.getSymbol()) {
            case "(" -> translateParenthesized(index);
            case "for" -> addPlaceholder(index, false, PostgreSQLStatementParser.UPDATE);
            case "set" ->
                next.is("(") || statement.getToken(index + 2).is("=")
                        ? addPlaceholder(
                                index,
                                false,
                                PostgreSQLStatementParser.IDENTIFIER_,
                                PostgreSQLStatementParser.EQ_,
                                PostgreSQLStatementParser.NUMBER_)
                        : index;
            case "on" ->
                next.is("constraint")
                                || (next.is("conflict")
                                        && !statement.getToken(index + 2).is("."))
                        ? index
                        : addPlaceholder(index, true, PostgreSQLStatementParser.NUMBER_);
            default ->
                EXPRESSION_PREDECESSORS.contains(token.getSymbol())
                                || (token.is("by") && (previous.is("order") || previous.is("group")))
                        ? addPlaceholder(index, false, PostgreSQLStatementParser.NUMBER_)
                        : index;
        };
    }

    /** Replaces the content of parentheses, unless it is a join. */
    private int translateParenthesized(int open) {
        int close = statement.getClosingIndex(open);
        if (statement.isSubquery(open)) {
            return addToken(PostgreSQLStatementParser.SELECT, open + 1, close - 1);
        }
        for (int i = open + 1; i < close; i = statement.getClosingIndex(i) + 1) {
            if (statement.getToken(i).is("join") && isBeforeFromItem(statement.getToken(open - 1))) {
                return open;
            }
        }
        return close == open + 1 ? open : addToken(PostgreSQLStatementParser.IDENTIFIER_, open + 1, close - 1);
    }

    private static boolean isBeforeFromItem(Lexeme token) {
        return token.is("from") || token.is("join") || token.is(",") || token.is("(");
    }

    /** Replaces the rest of the clause whose keyword is at {@code keywordIndex} by tokens of the given {@code types}. */
    private int addPlaceholder(int keywordIndex, boolean endsAtComma, int... types) {
        int next = keywordIndex + 1;
        while (next < end
                && !isClauseEnd(next)
                && !(endsAtComma && statement.getToken(next).is(","))) {
            next = statement.getClosingIndex(next) + 1;
        }
        if (next > keywordIndex + 1) {
            for (int type : types) {
                addToken(type, keywordIndex + 1, next - 1);
            }
        }
        return next - 1;
    }

    private boolean isClauseEnd(int index) {
        Lexeme previous = statement.getToken(index - 1);
        String symbol = statement.getToken(index).getSymbol();
        boolean continuesClause = previous.is(".")
                || previous.is("as")
                || switch (symbol) {
                    case "from", "on" -> previous.is("distinct");
                    case "group" ->
                        previous.is("within") && statement.getToken(index + 1).is("(");
                    case "left", "right" -> statement.getToken(index + 1).is("(");
                    default -> false;
                };
        return symbol.equals(")") || (CLAUSE_STARTS.contains(symbol) && !continuesClause);
    }

    private int addToken(int type, int firstIndex, int lastIndex) {
        CommonToken token = new CommonToken(type, "");
        token.setStartIndex(firstIndex);
        token.setStopIndex(lastIndex);
        output.add(token);
        return lastIndex;
    }

    private static ImmutableMap<String, Integer> indexVocabulary() {
        ImmutableMap.Builder<String, Integer> types = ImmutableMap.builder();
        for (int type = 1; type <= PostgreSQLStatementParser.VOCABULARY.getMaxTokenType(); type++) {
            String name =
                    PostgreSQLStatementParser.VOCABULARY.getDisplayName(type).toLowerCase(Locale.ROOT);
            if (Identifiers.RESERVED_WORDS.contains(name)
                    || CONTEXTUAL_KEYWORDS.contains(name)
                    || name.matches("'[(),.]'")) {
                types.put(name.replace("'", ""), type);
            }
        }
        // FETCH FIRST has the same place in a query as LIMIT.
        return types.put("fetch", PostgreSQLStatementParser.LIMIT).buildKeepingLast();
    }
}
