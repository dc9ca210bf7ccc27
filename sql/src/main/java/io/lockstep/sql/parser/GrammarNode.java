package io.lockstep.sql.parser;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.apache.shardingsphere.sql.parser.autogen.PostgreSQLStatementParser;

/** A node of the library's parse tree, addressed by the grammar's rule names. */
record GrammarNode(TokenizedStatement statement, ParserRuleContext context) {
    String getRule() {
        return PostgreSQLStatementParser.ruleNames[context.getRuleIndex()];
    }

    List<GrammarNode> getChildren(String rule) {
        return context.getRuleContexts(ParserRuleContext.class).stream()
                .map(child -> new GrammarNode(statement, child))
                .filter(child -> child.getRule().equals(rule))
                .toList();
    }

    Optional<GrammarNode> findChild(String rule) {
        return getChildren(rule).stream().findFirst();
    }

    GrammarNode getChild(String rule) {
        return findChild(rule).orElseThrow(() -> createCursor().createUnsupportedWordError("the clause at"));
    }

    boolean hasChild(String rule) {
        return findChild(rule).isPresent();
    }

    /** Returns whether {@code keyword} is a direct child. */
    boolean hasKeyword(String keyword) {
        return context.children.stream()
                .anyMatch(child -> child instanceof TerminalNode terminal
                        && statement
                                .getToken(terminal.getSymbol().getStartIndex())
                                .is(keyword));
    }

    /** Throws 0A000 for any child rule but the space-separated {@code supportedRules}, so that none is ignored. */
    void allowOnly(String supportedRules) {
        List<String> supported = Splitter.on(' ').splitToList(supportedRules);
        for (ParserRuleContext child : context.getRuleContexts(ParserRuleContext.class)) {
            GrammarNode node = new GrammarNode(statement, child);
            if (!supported.contains(node.getRule())) {
                throw node.createCursor()
                        .createUnsupportedWordError(
                                context.getParent() == null ? getRule().toUpperCase(Locale.ROOT) + " ..." : "");
            }
        }
    }

    TokenCursor createCursor() {
        return new TokenCursor(
                statement, context.getStart().getStartIndex(), context.getStop().getStopIndex() + 1);
    }

    /** Applies {@code parser}, which must read all of this node's tokens. */
    <T> T read(Function<TokenCursor, T> parser) {
        return createCursor().readAll(parser);
    }

    /** Parses the child {@code rule}, if there is one, after its leading {@code keywords}. */
    <T> Optional<T> readClause(String rule, Function<TokenCursor, T> parser, String... keywords) {
        return findChild(rule)
                .map(child -> child.read(tokens -> {
                    tokens.expect(keywords);
                    return parser.apply(tokens);
                }));
    }
}
