package io.lockstep.sql.parser;

import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;

/** Parses what follows the name of a function, including the standard's keyword-separated argument lists. */
final class CallParser {
    private CallParser() {}

    static Term parse(String name, TokenCursor tokens) {
        if (name.equals("exists")) {
            return new Term.Subquery(Expression.SubqueryKind.EXISTS, QueryConverter.parseSubquery(tokens));
        }
        if (name.equals("row")) {
            return new Term.RowValue(TermParser.parseParenthesizedList(tokens));
        }
        Term.Call plain = tokens.readParenthesized(content -> parseArguments(name, content));
        tokens.rejectUnsupported("within", "group");
        Term filter = null;
        if (tokens.accept("filter", "(", "where")) {
            filter = TermParser.parse(tokens);
            tokens.expect(")");
        }
        Term.Call call = new Term.Call(plain.name(), plain.arguments(), plain.isDistinct(), plain.order(), filter);
        return tokens.accept("over") ? WindowParser.parseCall(call, tokens) : call;
    }

    private static Term.Call parseArguments(String name, TokenCursor tokens) {
        if (tokens.isAtEnd()) {
            return Term.Call.of(name, List.of());
        }
        if (tokens.accept("*")) {
            return Term.Call.of(name, List.of(new Term.Star(null)));
        }
        return switch (name) {
            case "extract" -> {
                Term field = Term.Constant.of(
                        tokens.peek().isLabel() ? tokens.readLabel() : tokens.readString(), SqlType.TEXT);
                tokens.expect("from");
                yield Term.Call.of(name, List.of(field, TermParser.parse(tokens)));
            }
            case "position" -> {
                Term substring = TermParser.parseOperand(tokens);
                tokens.expect("in");
                yield Term.Call.of(name, List.of(TermParser.parse(tokens), substring));
            }
            case "substring" -> parseSubstring(tokens);
            case "trim" -> parseTrim(tokens);
            case "overlay" -> throw tokens.createUnsupportedError("OVERLAY");
            default -> {
                boolean isDistinct = !tokens.accept("all") && tokens.accept("distinct");
                tokens.rejectUnsupported("variadic");
                yield new Term.Call(
                        name,
                        tokens.readList(TermParser::parse),
                        isDistinct,
                        QueryConverter.parseOrderBy(tokens),
                        null);
            }
        };
    }

    private static Term.Call parseSubstring(TokenCursor tokens) {
        List<Term> arguments = new ArrayList<>(tokens.readList(TermParser::parse));
        if (arguments.size() == 1 && !tokens.isAtEnd()) {
            arguments.add(tokens.accept("from") ? TermParser.parse(tokens) : Term.Constant.of(1L, SqlType.INTEGER));
            if (tokens.accept("for")) {
                arguments.add(TermParser.parse(tokens));
            }
        }
        return Term.Call.of("substring", arguments);
    }

    private static Term.Call parseTrim(TokenCursor tokens) {
        String name = tokens.isAt("leading") ? "ltrim" : tokens.isAt("trailing") ? "rtrim" : "btrim";
        tokens.acceptAny("leading", "trailing", "both");
        tokens.accept("from");
        List<Term> arguments = new ArrayList<>(tokens.readList(TermParser::parse));
        if (tokens.accept("from")) {
            arguments.addFirst(TermParser.parse(tokens));
        }
        return Term.Call.of(name, arguments);
    }
}
