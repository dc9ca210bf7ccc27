package io.lockstep.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.ExpressionFactory;
import io.lockstep.sql.syntax.FromItem;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Operations on SQL text that need only its tokens. */
public final class SqlText {
    private static final int MAX_SHAPE_LITERAL_COUNT = 1000;
    private static final ImmutableSet<String> NORMALIZED_STATEMENTS =
            Identifiers.splitWords("select insert update delete");
    private static final ImmutableSet<String> VALUE_PREDECESSORS =
            Identifiers.splitWords("( , [ limit offset between and like ilike then else first next");

    /** A minus sign gives these literals a narrower type, even across parentheses. */
    private static final ImmutableSet<Expression> NEGATED_MINIMUMS = ImmutableSet.of(
            ExpressionFactory.createNumber("2147483648"), ExpressionFactory.createNumber("9223372036854775808"));

    private SqlText() {}

    /**
     * A statement with its literals replaced by parameters.
     *
     * @param types the type of each parameter; unknown for a string
     * @param literals the value of each parameter in text format
     */
    public record Shape(String sql, List<SqlType> types, List<String> literals) {}

    /** Returns the statements of {@code text} without their semicolons, omitting empty ones. */
    public static List<String> split(String text) {
        List<String> statements = new ArrayList<>(1);
        SqlLexer lexer = new SqlLexer(text);
        int start = 0;
        boolean hasTokens = false;
        Lexeme token;
        do {
            token = lexer.readToken();
            boolean isTerminator = token.kind() == Lexeme.Kind.END || token.is(";");
            if (isTerminator) {
                if (hasTokens) {
                    statements.add(text.substring(start, token.start()));
                    WorkMeter.chargeMemory(Values.estimateValueBytes(statements.getLast()));
                }
                start = token.end();
            }
            hasTokens = !isTerminator;
        } while (token.kind() != Lexeme.Kind.END);
        return statements;
    }

    /**
     * Returns the shape of a query or DML statement, or null if it has parameters or no replaceable literal. A shape
     * is equivalent to its statement only if it binds, and the result treats its parameters as literals.
     */
    public static @Nullable Shape normalize(String statement) {
        SqlLexer lexer = new SqlLexer(statement);
        Lexeme previous = lexer.readToken();
        if (!NORMALIZED_STATEMENTS.contains(previous.getSymbol())) {
            return null;
        }
        StringBuilder sql = new StringBuilder(statement.length() + 16);
        List<SqlType> types = new ArrayList<>();
        List<String> literals = new ArrayList<>();
        int copiedLength = 0;
        boolean mayBeOrdinal = false;
        for (Lexeme token = lexer.readToken(); token.kind() != Lexeme.Kind.END; token = lexer.readToken()) {
            if (token.kind() == Lexeme.Kind.PARAMETER || literals.size() > MAX_SHAPE_LITERAL_COUNT) {
                return null;
            }
            mayBeOrdinal |= token.is("by") || (token.is("on") && previous.is("distinct"));
            SqlType type = isReplaceable(token, previous, mayBeOrdinal) ? findParameterType(token) : null;
            if (type != null) {
                types.add(type);
                literals.add(token.text());
                sql.append(statement, copiedLength, token.start())
                        .append(" $")
                        .append(literals.size())
                        .append(' ');
                copiedLength = token.end();
            }
            previous = token;
        }
        return literals.isEmpty()
                ? null
                : new Shape(
                        sql.append(statement, copiedLength, statement.length()).toString(), types, literals);
    }

    /**
     * Replaces the names of relations, and the unqualified names of types after {@code ::}, by the given SQL. A relation's old
     * name becomes its alias, because it may qualify columns.
     */
    public static String replaceNames(
            String query, Map<FromItem.Named, String> namesByReference, Map<String, String> typeNames) {
        Map<Integer, FromItem.Named> referencesByStart = Maps.uniqueIndex(
                namesByReference.keySet(), reference -> reference.name().position() - 1);
        StringBuilder result = new StringBuilder();
        SqlLexer lexer = new SqlLexer(query);
        int copiedLength = 0;
        boolean acceptsAlias = true;
        boolean followsCast = false;
        for (Lexeme token = lexer.readToken(); token.kind() != Lexeme.Kind.END; token = lexer.readToken()) {
            FromItem.Named reference = referencesByStart.get(token.start());
            if (reference != null) {
                String newName = requireNonNull(namesByReference.get(reference));
                String oldName = Identifiers.quote(reference.name().name());
                result.append(query, copiedLength, token.start()).append(newName);
                if (acceptsAlias && reference.alias() == null && !newName.endsWith("." + oldName)) {
                    result.append(" AS ").append(oldName);
                }
                for (int i = 0; i < 2 && reference.name().schema() != null; i++) {
                    token = lexer.readToken();
                }
                copiedLength = token.end();
            } else if (followsCast
                    && token.isName()
                    && typeNames.containsKey(token.text())
                    && !query.startsWith(".", token.end())) {
                result.append(query, copiedLength, token.start()).append(typeNames.get(token.text()));
                copiedLength = token.end();
            }
            acceptsAlias = token.is("only") ? acceptsAlias : !token.is("table");
            followsCast = token.is("::");
        }
        return result.append(query, copiedLength, query.length()).toString();
    }

    /** Returns null if the type of {@code literal} depends on its sign. */
    private static @Nullable SqlType findParameterType(Lexeme literal) {
        if (literal.kind() == Lexeme.Kind.STRING) {
            return SqlType.UNKNOWN;
        }
        Expression number = ExpressionFactory.createNumber(literal.text());
        return !number.type().equals(SqlType.INTEGER) && NEGATED_MINIMUMS.contains(number) ? null : number.type();
    }

    private static boolean isReplaceable(Lexeme token, Lexeme previous, boolean mayBeOrdinal) {
        if (token.kind() != Lexeme.Kind.STRING && token.kind() != Lexeme.Kind.NUMBER) {
            return false;
        }
        if (previous.is("-")) {
            return !mayBeOrdinal;
        }
        if (mayBeOrdinal && previous.kind() == Lexeme.Kind.PUNCTUATION) {
            return false;
        }
        return previous.kind() == Lexeme.Kind.OPERATOR || VALUE_PREDECESSORS.contains(previous.getSymbol());
    }
}
