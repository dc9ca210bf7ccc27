package io.lockstep.sql.parser;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Ints;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeNames;
import java.util.ArrayList;
import java.util.List;

/** Parses the operands of a scalar expression. */
final class PrimaryTermParser {
    private static final int MAX_PARAMETER_COUNT = 65_535;
    private static final ImmutableSet<String> KEYWORD_FUNCTIONS = Identifiers.splitWords("""
            current_catalog current_date current_role current_schema current_time current_timestamp current_user
            localtime localtimestamp session_user user
            """);

    private PrimaryTermParser() {}

    static Term parse(TokenCursor tokens) {
        return switch (tokens.peek().kind()) {
            case NUMBER -> parseNumber(tokens.readToken().text());
            case STRING -> Term.Constant.of(tokens.readString(), SqlType.UNKNOWN);
            case PARAMETER -> parseParameter(tokens.readToken().text());
            case WORD, QUOTED_NAME -> tokens.peek().isName() ? parseNamed(tokens) : parseKeyword(tokens);
            case PUNCTUATION, OPERATOR, END -> parseParenthesized(tokens);
        };
    }

    private static Term parseNumber(String text) {
        return new Term.Constant(
                ExpressionFactory.createNumber(text), text.chars().allMatch(Character::isDigit));
    }

    private static Term parseParameter(String text) {
        Integer number = Ints.tryParse(text.substring(1));
        if (number == null || number < 1 || number > MAX_PARAMETER_COUNT) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter " + text);
        }
        return new Term.Parameter(number - 1);
    }

    private static Term parseParenthesized(TokenCursor tokens) {
        if (tokens.isAtSubquery()) {
            return new Term.Subquery(Expression.SubqueryKind.SCALAR, QueryConverter.parseSubquery(tokens));
        }
        List<Term> fields = TermParser.parseParenthesizedList(tokens);
        Term term = fields.size() == 1 ? fields.getFirst() : new Term.RowValue(fields);
        return tokens.accept(".") ? new Term.FieldAccess(term, tokens.readLabel()) : term;
    }

    private static Term parseKeyword(TokenCursor tokens) {
        String keyword = tokens.peek().text();
        if (KEYWORD_FUNCTIONS.contains(keyword) || tokens.isAt("left", "(") || tokens.isAt("right", "(")) {
            tokens.readToken();
            if (tokens.isAt("(") && keyword.endsWith("timestamp")) {
                return new Term.Cast(
                        Term.Call.of(keyword, List.of()),
                        TypeNames.resolve(
                                keyword.startsWith("local") ? "timestamp" : "timestamptz",
                                TypeParser.parseModifiers(tokens)));
            }
            return tokens.isAt("(") ? CallParser.parse(keyword, tokens) : Term.Call.of(keyword, List.of());
        }
        tokens.require(tokens.acceptAny("null", "true", "false", "default", "case", "cast", "array"));
        return switch (keyword) {
            case "null" -> Term.Constant.of(null, SqlType.UNKNOWN);
            case "default" -> new Term.Default();
            case "case" -> parseCase(tokens);
            case "cast" -> tokens.readParenthesized(PrimaryTermParser::parseCast);
            case "array" -> parseArray(tokens);
            default -> Term.Constant.of(keyword.equals("true"), SqlType.BOOLEAN);
        };
    }

    private static Term parseNamed(TokenCursor tokens) {
        if (TypeParser.isAtTypedLiteral(tokens)) {
            SqlType type = TypeParser.parseWithoutTypmod(tokens);
            String text = tokens.readString();
            TypeParser.rejectIntervalFields(tokens, type);
            return new Term.Cast(Term.Constant.of(text, SqlType.UNKNOWN), type);
        }
        int position = tokens.peek().start() + 1;
        boolean isSchemaQualifiedColumn =
                tokens.peek(1).is(".") && tokens.peek(3).is(".");
        if (isSchemaQualifiedColumn) {
            // The relations of a FROM clause have distinct names, so the schema adds nothing.
            var _ = tokens.readName();
            tokens.expect(".");
        }
        String qualifier = null;
        String name = tokens.readName();
        if (tokens.accept(".")) {
            if (tokens.accept("*")) {
                return new Term.Star(name);
            }
            qualifier = name;
            name = tokens.readLabel();
        }
        if (tokens.isAt("(")) {
            return CallParser.parse(
                    qualifier == null || qualifier.equals("pg_catalog") ? name : qualifier + "." + name, tokens);
        }
        return new Term.ColumnName(qualifier, name, position);
    }

    private static Term parseCase(TokenCursor tokens) {
        Term operand = tokens.isAt("when") ? null : TermParser.parse(tokens);
        List<Term> conditions = new ArrayList<>();
        List<Term> results = new ArrayList<>();
        tokens.expect("when");
        do {
            conditions.add(TermParser.parse(tokens));
            tokens.expect("then");
            results.add(TermParser.parse(tokens));
        } while (tokens.accept("when"));
        Term otherwise = tokens.accept("else") ? TermParser.parse(tokens) : null;
        tokens.expect("end");
        return new Term.Case(operand, conditions, results, otherwise);
    }

    private static Term parseCast(TokenCursor tokens) {
        Term operand = TermParser.parse(tokens);
        tokens.expect("as");
        return new Term.Cast(operand, TypeParser.parse(tokens));
    }

    private static Term parseArray(TokenCursor tokens) {
        if (!tokens.accept("[")) {
            return new Term.Subquery(Expression.SubqueryKind.ARRAY, QueryConverter.parseSubquery(tokens));
        }
        if (tokens.isAt("[")) {
            throw tokens.createUnsupportedError("a multidimensional array");
        }
        List<Term> elements = tokens.isAt("]") ? List.of() : tokens.readList(TermParser::parse);
        tokens.expect("]");
        return new Term.ArrayValue(elements);
    }
}
