package io.lockstep.sql.parser;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.syntax.NestingLimit;
import java.util.Arrays;
import java.util.List;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.apache.shardingsphere.sql.parser.autogen.PostgreSQLStatementParser;

/** Runs the library's generated parser. */
final class PostgresGrammar {
    private static final int MAX_CACHED_STATE_COUNT = 10_000;

    private PostgresGrammar() {}

    /** Returns the node {@code select}, {@code insert}, {@code update} or {@code delete} for a range of tokens. */
    static GrammarNode parse(TokenizedStatement statement, int start, int end) {
        List<CommonToken> tokens = GrammarTokens.translate(statement, start, end);
        try {
            return parse(statement, tokens, PredictionMode.SLL);
        } catch (SqlException _) {
            // The fast mode rejects some valid input.
            return parse(statement, tokens, PredictionMode.LL);
        }
    }

    private static GrammarNode parse(TokenizedStatement statement, List<CommonToken> tokens, PredictionMode mode) {
        PostgreSQLStatementParser parser =
                new PostgreSQLStatementParser(new CommonTokenStream(new ListTokenSource(tokens)));
        parser.removeErrorListeners();
        parser.setErrorHandler(new BailErrorStrategy());
        parser.setInterpreter(createPredictor(parser, mode));
        try {
            ParserRuleContext root = parseRootRule(parser, tokens);
            if (parser.getCurrentToken().getType() != PostgreSQLStatementParser.EOF) {
                throw statement.createSyntaxError(parser.getCurrentToken().getStartIndex());
            }
            return new GrammarNode(statement, root);
        } catch (ParseCancellationException e) {
            var token = e.getCause() instanceof RecognitionException cause
                    ? cause.getOffendingToken()
                    : parser.getCurrentToken();
            throw statement.createSyntaxError(token.getStartIndex());
        } catch (StackOverflowError _) {
            throw NestingLimit.createError();
        }
    }

    /** ANTLR's two process-wide caches have no bound, so this omits one and clears the other when it is full. */
    private static ParserATNSimulator createPredictor(PostgreSQLStatementParser parser, PredictionMode mode) {
        ParserATNSimulator predictor =
                new ParserATNSimulator(parser, parser.getATN(), parser.getInterpreter().decisionToDFA, null);
        if (Arrays.stream(predictor.decisionToDFA)
                        .mapToInt(dfa -> dfa.states.size())
                        .sum()
                > MAX_CACHED_STATE_COUNT) {
            predictor.clearDFA();
        }
        predictor.setPredictionMode(mode);
        return predictor;
    }

    private static ParserRuleContext parseRootRule(PostgreSQLStatementParser parser, List<CommonToken> tokens) {
        // The verb is the first token or, after WITH, follows a closing parenthesis.
        int candidateCount = tokens.getFirst().getType() == PostgreSQLStatementParser.WITH ? tokens.size() : 1;
        for (int i = 0; i < candidateCount; i++) {
            if (i == 0 || tokens.get(i - 1).getType() == PostgreSQLStatementParser.RP_) {
                ParserRuleContext root = switch (tokens.get(i).getType()) {
                    case PostgreSQLStatementParser.INSERT -> parser.insert();
                    case PostgreSQLStatementParser.UPDATE -> parser.update();
                    case PostgreSQLStatementParser.DELETE -> parser.delete();
                    case PostgreSQLStatementParser.SELECT -> parser.select();
                    default -> null;
                };
                if (root != null) {
                    return root;
                }
            }
        }
        return parser.select();
    }
}
