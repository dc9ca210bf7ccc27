package io.lockstep.sql.parser;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.math.BigDecimal;
import java.util.List;

/** Parses the operators of a scalar expression by precedence climbing. */
final class TermParser {
    /** PostgreSQL's operator precedence, from the loosest binding to the tightest. */
    private enum Precedence {
        NONE,
        OR,
        AND,
        NOT,
        IS,
        COMPARISON,
        PREDICATE,
        OTHER,
        ADDITIVE,
        MULTIPLICATIVE,
        EXPONENT,
        TIME_ZONE,
        COLLATE,
        SIGN,
        POSTFIX
    }

    private static final ImmutableSet<String> PREDICATES =
            Identifiers.splitWords("between in like ilike similar overlaps");
    private static final ImmutableSet<String> BYTEWISE_COLLATIONS = Identifiers.splitWords("default C POSIX ucs_basic");

    private final TokenCursor tokens;

    private TermParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    static Term parse(TokenCursor tokens) {
        return new TermParser(tokens).parseAbove(Precedence.NONE);
    }

    /** Parses an expression that ends before any comparison or keyword predicate, such as IN. */
    static Term parseOperand(TokenCursor tokens) {
        return new TermParser(tokens).parseAbove(Precedence.PREDICATE);
    }

    static List<Term> parseParenthesizedList(TokenCursor tokens) {
        return tokens.readParenthesizedList(TermParser::parse);
    }

    /** Parses an expression whose operators all bind more tightly than {@code floor}. */
    private Term parseAbove(Precedence floor) {
        return tokens.getNesting().descend(() -> {
            Term left = parsePrefix();
            for (Precedence next = peekPrecedence(); next.compareTo(floor) > 0; next = peekPrecedence()) {
                left = parseInfix(left, next);
                // Comparisons do not associate.
                tokens.require(
                        next != Precedence.COMPARISON || peekPrecedence() != next || left instanceof Term.Quantified);
            }
            return left;
        });
    }

    private Term parsePrefix() {
        if (tokens.accept("not")) {
            return new Term.Not(parseAbove(Precedence.NOT));
        }
        if (tokens.peek().kind() != Lexeme.Kind.OPERATOR) {
            return PrimaryTermParser.parse(tokens);
        }
        Precedence precedence = peekPrecedence();
        tokens.require(precedence == Precedence.ADDITIVE || precedence == Precedence.OTHER);
        String symbol = tokens.readToken().text();
        Term operand = parseAbove(precedence == Precedence.ADDITIVE ? Precedence.SIGN : precedence);
        if (symbol.equals("-")
                && operand
                        instanceof
                        Term.Constant(Expression.Literal(Number number, SqlType _), boolean hasIntegerSyntax)) {
            return new Term.Constant(negateNumber(number, hasIntegerSyntax), hasIntegerSyntax);
        }
        return new Term.Prefix(symbol, operand);
    }

    /** The sign is part of a literal, so it can change the literal's type. */
    private static Expression negateNumber(Number number, boolean hasIntegerSyntax) {
        BigDecimal negated = new BigDecimal(number.toString()).negate();
        return hasIntegerSyntax
                ? ExpressionFactory.createNumber(negated.toString())
                : new Expression.Literal(negated, SqlType.NUMERIC);
    }

    private Precedence peekPrecedence() {
        String symbol = tokens.peek().getSymbol();
        return switch (symbol) {
            case "or" -> Precedence.OR;
            case "and" -> Precedence.AND;
            case "is", "isnull", "notnull" -> Precedence.IS;
            case "=", "<>", "!=", "<", "<=", ">", ">=" -> Precedence.COMPARISON;
            case "not" -> PREDICATES.contains(tokens.peek(1).getSymbol()) ? Precedence.PREDICATE : Precedence.NONE;
            case "operator" -> tokens.peek(1).is("(") ? Precedence.OTHER : Precedence.NONE;
            case "+", "-" -> Precedence.ADDITIVE;
            case "*", "/", "%" -> Precedence.MULTIPLICATIVE;
            case "^" -> Precedence.EXPONENT;
            case "at" -> tokens.peek(1).is("time") ? Precedence.TIME_ZONE : Precedence.NONE;
            case "collate" -> Precedence.COLLATE;
            case "::", "[" -> Precedence.POSTFIX;
            case "=>" -> throw tokens.createUnsupportedError("a named argument");
            default ->
                tokens.peek().kind() == Lexeme.Kind.OPERATOR
                        ? Precedence.OTHER
                        : PREDICATES.contains(symbol) ? Precedence.PREDICATE : Precedence.NONE;
        };
    }

    private Term parseInfix(Term left, Precedence precedence) {
        return switch (precedence) {
            case OR, AND -> {
                List<Term> operands = Lists.newArrayList(left);
                while (tokens.accept(precedence == Precedence.AND ? "and" : "or")) {
                    operands.add(parseAbove(precedence));
                }
                yield new Term.Logical(precedence == Precedence.AND, operands);
            }
            case IS -> parseIs(left);
            case PREDICATE -> negateIf(tokens.accept("not"), parsePredicate(left));
            case TIME_ZONE -> {
                tokens.expect("at", "time", "zone");
                yield Term.Call.of("timezone", List.of(parseAbove(precedence), left));
            }
            case COLLATE -> {
                parseCollation(tokens);
                yield left instanceof Term.ColumnName column
                        ? new Term.ColumnName(column.qualifier(), column.name(), column.position(), true)
                        : left;
            }
            case POSTFIX -> tokens.accept("::") ? new Term.Cast(left, TypeParser.parse(tokens)) : parseSubscript(left);
            default -> parseRightOperand(readOperator(), left, precedence);
        };
    }

    /** Reads a COLLATE clause, which may only name the order that all text has anyway. */
    static void parseCollation(TokenCursor tokens) {
        tokens.expect("collate");
        tokens.accept("pg_catalog", ".");
        String name = tokens.readLabel();
        if (!BYTEWISE_COLLATIONS.contains(name)) {
            throw SqlException.unsupported("collation \"" + name + "\"")
                    .withHint("Text compares bytewise, as in collation \"C\".");
        }
    }

    private String readOperator() {
        if (!tokens.accept("operator")) {
            return tokens.readToken().text();
        }
        return tokens.readParenthesized(content -> {
            content.accept("pg_catalog", ".");
            content.require(content.peek().kind() == Lexeme.Kind.OPERATOR);
            return content.readToken().text();
        });
    }

    private Term parseRightOperand(String symbol, Term left, Precedence precedence) {
        boolean isAll = tokens.accept("all");
        if (isAll || tokens.acceptAny("any", "some")) {
            return new Term.Quantified(symbol, left, parseCandidates(), isAll);
        }
        return new Term.Infix(symbol, left, parseAbove(precedence));
    }

    private Term parseCandidates() {
        return tokens.isAtSubquery()
                ? new Term.Subquery(Expression.SubqueryKind.ARRAY, QueryConverter.parseSubquery(tokens))
                : tokens.readParenthesized(TermParser::parse);
    }

    private Term parseSubscript(Term array) {
        tokens.expect("[");
        Term index = tokens.isAt(":") ? null : parse(tokens);
        if (index == null || tokens.isAt(":")) {
            throw tokens.createUnsupportedError("an array slice");
        }
        tokens.expect("]");
        return new Term.Infix("[]", array, index);
    }

    private Term parseIs(Term operand) {
        Lexeme keyword = tokens.readToken();
        boolean isNegated = keyword.is("notnull") || (keyword.is("is") && tokens.accept("not"));
        if (!keyword.is("is") || tokens.accept("null")) {
            return negateIf(isNegated, new Term.IsNull(operand));
        }
        if (tokens.accept("distinct", "from")) {
            Term right = parseAbove(Precedence.IS);
            tokens.require(peekPrecedence() != Precedence.IS);
            return negateIf(isNegated, new Term.IsDistinct(operand, right));
        }
        Boolean truthValue = switch (tokens.peek().getSymbol()) {
            case "true" -> true;
            case "false" -> false;
            case "unknown" -> null;
            default -> throw tokens.createUnsupportedWordError("IS");
        };
        tokens.readToken();
        return negateIf(!isNegated, new Term.IsDistinct(operand, Term.Constant.of(truthValue, SqlType.BOOLEAN)));
    }

    private Term parsePredicate(Term operand) {
        tokens.rejectUnsupported("similar", "to");
        tokens.rejectUnsupported("overlaps");
        tokens.rejectUnsupported("between", "symmetric");
        if (tokens.accept("in")) {
            return tokens.isAtSubquery()
                    ? new Term.Quantified("=", operand, parseCandidates(), false)
                    : new Term.InList(operand, parseParenthesizedList(tokens));
        }
        if (tokens.accept("between")) {
            tokens.accept("asymmetric");
            Term lowerBound = new Term.Infix(">=", operand, parseOperand(tokens));
            tokens.expect("and");
            return new Term.Logical(true, List.of(lowerBound, new Term.Infix("<=", operand, parseOperand(tokens))));
        }
        String symbol = tokens.isAt("like") ? "~~" : "~~*";
        tokens.require(tokens.acceptAny("like", "ilike"));
        Term match = parseRightOperand(symbol, operand, Precedence.PREDICATE);
        return match instanceof Term.Infix infix && tokens.accept("escape")
                ? new Term.Infix(
                        symbol, operand, Term.Call.of("like_escape", List.of(infix.right(), parseOperand(tokens))))
                : match;
    }

    private static Term negateIf(boolean isNegated, Term term) {
        return isNegated ? new Term.Not(term) : term;
    }
}
