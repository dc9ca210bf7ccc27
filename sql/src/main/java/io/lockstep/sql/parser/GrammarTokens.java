package io.lockstep.sql.parser;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.syntax.Identifiers;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.CommonToken;
import org.apache.shardingsphere.sql.parser.autogen.PostgreSQLStatementParser;

/**
 * Translates one nesting level of a statement into the grammar's tokens. The content of brackets and CASE expressions is
 * parsed separately and becomes a placeholder here, which keeps the grammar's lookahead linear in the statement's size.
 */
final class GrammarTokens {
    /** The non-reserved keywords that delimit a clause or continue an expression. Other words are names. */
    private static final ImmutableSet<String> CONTEXTUAL_KEYWORDS = Identifiers.splitWords("""
            at between by character conflict current delete double escape exists filter first grouping insert key last
            locked materialized next no nothing nowait nulls of ordinality over overriding precision recursive row rows
            set sets share system ties time timestamp unknown update value values varying within without zone
            """);

    private static final ImmutableMap<String, Integer> TYPES_BY_SYMBOL = indexVocabulary();

    private final TokenizedStatement statement;
    private final List<CommonToken> output = new ArrayList<>();

    private GrammarTokens(TokenizedStatement statement) {
        this.statement = statement;
    }

    /** The start and stop index of each returned token are the indexes of the statement's tokens that it stands for. */
    static List<CommonToken> translate(TokenizedStatement statement, int start, int end) {
        GrammarTokens translator = new GrammarTokens(statement);
        int index = start;
        while (index < end) {
            index = translator.translateToken(index, end) + 1;
        }
        translator.addToken(PostgreSQLStatementParser.EOF, end, end);
        return translator.output;
    }

    /** Translates the construct that starts at {@code index}, and returns the index of its last token. */
    private int translateToken(int index, int end) {
        Lexeme token = statement.getToken(index);
        Lexeme next = statement.getToken(index + 1);
        if (token.is("(") || token.is("[")) {
            return translateBrackets(index);
        }
        if (token.is(".") && next.is("*")) {
            return addToken(PostgreSQLStatementParser.DOT_ASTERISK_, index, index + 1);
        }
        if ((isLabel(index) && !output.isEmpty()) || token.is("cast")) {
            return addToken(PostgreSQLStatementParser.IDENTIFIER_, index, index);
        }
        if (token.is("case")) {
            return addToken(PostgreSQLStatementParser.NUMBER_, index, findCaseEnd(index, end));
        }
        if (token.is("operator")
                && next.is("(")
                && statement.getToken(index + 3).is(".")) {
            return addToken(PostgreSQLStatementParser.PLUS_, index, statement.getClosingIndex(index + 1));
        }
        return addToken(
                token.is("skip") && next.is("locked") ? PostgreSQLStatementParser.APOSTROPHE_SKIP : getType(token),
                index,
                index);
    }

    private int translateBrackets(int open) {
        int close = statement.getClosingIndex(open);
        addToken(getType(statement.getToken(open)), open, open);
        if (statement.isSubquery(open)) {
            return addToken(PostgreSQLStatementParser.SELECT, open + 1, close - 1);
        }
        boolean isOpaque = close > open + 2;
        for (int i = open + 1; i < close && isOpaque; i = statement.getClosingIndex(i) + 1) {
            isOpaque =
                    !statement.getToken(i).is("join") && !statement.getToken(i).is("where");
        }
        return isOpaque ? addToken(PostgreSQLStatementParser.IDENTIFIER_, open + 1, close - 1) : open;
    }

    private int findCaseEnd(int start, int end) {
        int depth = 0;
        for (int i = start; i < end; i = statement.getClosingIndex(i) + 1) {
            Lexeme token = statement.getToken(i);
            depth += isLabel(i) ? 0 : token.is("case") ? 1 : token.is("end") ? -1 : 0;
            if (depth == 0) {
                return i;
            }
        }
        throw statement.createSyntaxError(end);
    }

    /** Returns whether the token at {@code index} is in a position where even a reserved word is a name. */
    private boolean isLabel(int index) {
        Lexeme previous = statement.getToken(index - 1);
        Lexeme token = statement.getToken(index);
        boolean isFunctionName = (token.is("left") || token.is("right") || token.is("current_schema"))
                && statement.getToken(index + 1).is("(");
        return isFunctionName
                || (token.isLabel()
                        && (previous.is(".") || (previous.is("as") && !token.is("not") && !token.is("materialized"))));
    }

    private static int getType(Lexeme token) {
        return switch (token.kind()) {
            case WORD, QUOTED_NAME ->
                TYPES_BY_SYMBOL.getOrDefault(token.getSymbol(), PostgreSQLStatementParser.IDENTIFIER_);
            case STRING -> PostgreSQLStatementParser.STRING_;
            case NUMBER, PARAMETER -> PostgreSQLStatementParser.NUMBER_;
            // Only the extent of an expression matters, and the grammar would read some operators as postfix.
            case OPERATOR ->
                token.is("=")
                        ? PostgreSQLStatementParser.EQ_
                        : token.is("*") ? PostgreSQLStatementParser.ASTERISK_ : PostgreSQLStatementParser.PLUS_;
            case PUNCTUATION, END -> TYPES_BY_SYMBOL.getOrDefault(token.text(), PostgreSQLStatementParser.SEMI_);
        };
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
            if (Identifiers.RESERVED_WORDS.contains(name) || CONTEXTUAL_KEYWORDS.contains(name)) {
                types.put(name, type);
            } else if (name.matches("'\\p{Punct}+'")) {
                types.put(name.substring(1, name.length() - 1), type);
            }
        }
        return types.buildOrThrow();
    }
}
