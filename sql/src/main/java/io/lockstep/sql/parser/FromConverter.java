package io.lockstep.sql.parser;

import io.lockstep.sql.syntax.FromItem;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.TableAlias;
import io.lockstep.sql.syntax.Term;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts the grammar's table references and joins to {@link FromItem}s. */
final class FromConverter {
    private FromConverter() {}

    /** Converts the FROM or USING clause {@code rule} of {@code parent}, if there is one. */
    static @Nullable FromItem convertClause(GrammarNode parent, String rule) {
        return parent.findChild(rule)
                .map(clause -> convertList(clause.getChild("fromList")))
                .orElse(null);
    }

    private static FromItem convertList(GrammarNode list) {
        FromItem last = convert(list.getChild("tableReference"), UnaryOperator.identity());
        return list.findChild("fromList")
                .map(rest -> list.statement()
                        .getNesting()
                        .<FromItem>descend(() -> new FromItem.Joined(
                                FromItem.JoinType.INNER, convertList(rest), last, null, List.of(), false)))
                .orElse(last);
    }

    /** Converts {@code reference}, with its leftmost item replaced by the result of {@code leftmostMapper}. */
    private static FromItem convert(GrammarNode reference, UnaryOperator<FromItem> leftmostMapper) {
        reference.allowOnly(
                "relationExpr functionTable selectWithParens tableReference joinedTable aliasClause funcAliasClause");
        if (!reference.hasChild("joinedTable")) {
            return leftmostMapper.apply(reference.read(FromConverter::parseItem));
        }
        if (reference.hasChild("aliasClause")) {
            throw reference
                    .getChild("aliasClause")
                    .createCursor()
                    .createUnsupportedError("an alias for a parenthesized join");
        }
        return reference
                .statement()
                .getNesting()
                .descend(() -> reference.hasKeyword("(")
                        ? leftmostMapper.apply(convertJoin(reference, UnaryOperator.identity()))
                        : convertJoin(reference, leftmostMapper));
    }

    private static FromItem convertJoin(GrammarNode reference, UnaryOperator<FromItem> leftmostMapper) {
        FromItem left = convert(reference.getChild("tableReference"), leftmostMapper);
        GrammarNode join = reference.getChild("joinedTable");
        TokenCursor keywords = join.createCursor();
        boolean isNatural = keywords.accept("natural");
        FromItem.JoinType type = switch (keywords.peek().getSymbol()) {
            case "left" -> FromItem.JoinType.LEFT;
            case "right" -> FromItem.JoinType.RIGHT;
            case "full" -> FromItem.JoinType.FULL;
            default -> FromItem.JoinType.INNER;
        };
        if (!join.hasChild("joinQual")) {
            keywords.require(isNatural || keywords.isAt("cross"));
            // The grammar nests the joins that follow a CROSS or NATURAL join to the right; SQL nests them to the left.
            return convert(
                    join.getChild("tableReference"),
                    right -> new FromItem.Joined(type, left, right, null, List.of(), isNatural));
        }
        if (type == FromItem.JoinType.RIGHT || type == FromItem.JoinType.FULL) {
            join.getChild("tableReference").createCursor().rejectUnsupported("lateral");
        }
        FromItem right = convert(join.getChild("tableReference"), UnaryOperator.identity());
        return join.getChild("joinQual")
                .read(tokens -> tokens.readToken().is("on")
                        ? new FromItem.Joined(type, left, right, TermParser.parse(tokens), List.of(), false)
                        : new FromItem.Joined(type, left, right, null, tokens.readOptionalNames(), false));
    }

    private static FromItem parseItem(TokenCursor tokens) {
        // A function may refer to earlier items with or without the keyword.
        boolean isLateral = tokens.accept("lateral");
        tokens.rejectUnsupported("rows", "from");
        if (tokens.isAt("(")) {
            return new FromItem.Derived(QueryConverter.parseSubquery(tokens), isLateral, parseAlias(tokens));
        }
        if (tokens.peek(tokens.peek(1).is(".") ? 3 : 1).is("(")) {
            if (!(PrimaryTermParser.parse(tokens) instanceof Term.Call call)) {
                throw tokens.createUnsupportedError("an expression other than a function call in FROM");
            }
            return new FromItem.TableFunction(call, tokens.accept("with", "ordinality"), parseAlias(tokens));
        }
        return new FromItem.Named(parseRelation(tokens), parseAlias(tokens));
    }

    /** Reads {@code [ONLY] name}. Tables have no descendants for ONLY to exclude. */
    static RelationName parseRelation(TokenCursor tokens) {
        tokens.accept("only");
        return tokens.readRelationName();
    }

    static @Nullable TableAlias parseAlias(TokenCursor tokens) {
        return tokens.accept("as") || !tokens.isAtEnd()
                ? new TableAlias(tokens.readName(), tokens.readOptionalNames())
                : null;
    }
}
