package io.lockstep.sql.parser;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Ints;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import io.lockstep.sql.type.TypeNames;
import java.util.List;

/** Parses type names. */
final class TypeParser {
    private static final ImmutableSet<String> INTERVAL_FIELDS =
            Identifiers.splitWords("year month day hour minute second");

    private TypeParser() {}

    static SqlType parse(TokenCursor tokens) {
        tokens.accept("pg_catalog", ".");
        boolean isQuoted = tokens.peek().kind() == Lexeme.Kind.QUOTED_NAME;
        String name = tokens.readName();
        if (tokens.accept(".")) {
            name += "." + tokens.readLabel();
        }
        if (isQuoted && name.equals("char")) {
            name = "\"char\"";
        } else if ((name.equals("double") && tokens.isAt("precision")) || tokens.isAt("varying")) {
            name += " " + tokens.readToken().text();
        }
        List<Integer> modifiers = parseModifiers(tokens);
        for (String keyword : List.of("with", "without")) {
            if (tokens.accept(keyword, "time", "zone")) {
                name += " " + keyword + " time zone";
            }
        }
        SqlType type = TypeNames.resolve(name, modifiers);
        rejectIntervalFields(tokens, type);
        return tokens.accept("[", "]") || tokens.accept("array") ? type.arrayType() : type;
    }

    /** Parses the type of a parameter or a typed literal, which never rounds or truncates a value. */
    static SqlType parseWithoutTypmod(TokenCursor tokens) {
        return parse(tokens).withoutTypmod().withPadding();
    }

    static List<Integer> parseModifiers(TokenCursor tokens) {
        return tokens.isAt("(")
                ? tokens.readParenthesizedList(content -> Ints.saturatedCast(content.readInteger()))
                : List.of();
    }

    /** Returns whether a constant such as {@code date '2030-01-01'} comes next. */
    static boolean isAtTypedLiteral(TokenCursor tokens) {
        Lexeme second = tokens.peek(1);
        return second.kind() == Lexeme.Kind.STRING
                || tokens.isAt("double", "precision")
                || tokens.isAt("character", "varying")
                || ((second.is("with") || second.is("without"))
                        && tokens.peek(2).is("time"));
    }

    static void rejectIntervalFields(TokenCursor tokens, SqlType type) {
        if (type.is(TypeKind.INTERVAL) && INTERVAL_FIELDS.contains(tokens.peek().getSymbol())) {
            throw tokens.createUnsupportedWordError("the interval qualifier")
                    .withHint("Write the unit inside the string, as in interval '2 days'.");
        }
    }
}
