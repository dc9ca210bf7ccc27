package io.lockstep.sql.parser;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.syntax.DdlSyntax;
import io.lockstep.sql.syntax.ObjectName;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Parses the statements on schemas, enums, extensions, comments and owners. */
final class DeclarationParser {
    private DeclarationParser() {}

    /** Parses CREATE, ALTER or DROP of a schema or a type. */
    static Statement parse(TokenCursor tokens) {
        String verb = tokens.readToken().text();
        ObjectName.Kind kind = tokens.readToken().is("schema") ? ObjectName.Kind.SCHEMA : ObjectName.Kind.TYPE;
        String tag = verb.toUpperCase(Locale.ROOT) + " " + kind;
        return new Statement.Definition(
                tag,
                switch (verb) {
                    case "create" ->
                        kind == ObjectName.Kind.SCHEMA
                                ? parseCreateSchema(tokens)
                                : parseCreateEnum(tokens, /* ifNotExists= */ false);
                    case "drop" -> {
                        boolean ifExists = tokens.accept("if", "exists");
                        yield new DdlSyntax.DropDeclarations(
                                tokens.readList(_ -> parseName(tokens, kind)),
                                ifExists,
                                DdlParser.parseIsCascade(tokens));
                    }
                    default -> parseAlter(tokens, parseName(tokens, kind), tag);
                });
    }

    static Statement parseExtension(TokenCursor tokens) {
        if (!tokens.accept("create", "extension")) {
            throw tokens.createUnsupportedError("altering or dropping an extension");
        }
        tokens.accept("if", "not", "exists");
        DdlSyntax extension = new DdlSyntax.RequireExtension(tokens.readName());
        tokens.accept("with");
        if (tokens.accept("schema") || tokens.accept("version")) {
            var _ = tokens.readToken();
        }
        tokens.accept("cascade");
        return new Statement.Definition("CREATE EXTENSION", extension);
    }

    static Statement parseComment(TokenCursor tokens) {
        tokens.expect("comment", "on");
        if (tokens.accept("extension")) {
            DdlSyntax extension = new DdlSyntax.RequireExtension(tokens.readName());
            tokens.expect("is");
            var _ = tokens.readToken();
            return new Statement.Definition("COMMENT", extension);
        }
        String column = null;
        ObjectName object;
        if (tokens.accept("column")) {
            List<String> parts = parseColumnName(tokens);
            column = parts.getLast();
            object = new ObjectName(ObjectName.Kind.RELATION, RelationName.ofColumn(parts));
        } else if (tokens.accept("materialized", "view") || tokens.acceptAny("table", "view", "index", "sequence")) {
            object = parseName(tokens, ObjectName.Kind.RELATION);
        } else if (tokens.isAt("type") || tokens.isAt("schema")) {
            object = parseName(tokens, tokens.readToken().is("type") ? ObjectName.Kind.TYPE : ObjectName.Kind.SCHEMA);
        } else {
            throw tokens.createUnsupportedWordError("COMMENT ON");
        }
        tokens.expect("is");
        return new Statement.Definition(
                "COMMENT", new DdlSyntax.SetComment(object, column, tokens.accept("null") ? "" : tokens.readString()));
    }

    /** Parses the one DO block that needs no procedural language: tools write it because CREATE TYPE has no IF NOT EXISTS. */
    static Statement parseDo(TokenCursor tokens) {
        tokens.expect("do");
        SqlException refusal =
                tokens.createUnsupportedError("DO, other than around CREATE TYPE with a handler for duplicate_object,");
        List<TokenCursor> parts = tokens.peek().kind() != Lexeme.Kind.STRING
                ? List.of()
                : SqlText.split(tokens.readString()).stream()
                        .map(part -> new TokenizedStatement(part).createCursor())
                        .toList();
        if (parts.size() != 3
                || !parts.getFirst().accept("begin", "create", "type")
                || !parts.get(1).accept("exception", "when", "duplicate_object", "then", "null")
                || !parts.get(1).isAtEnd()
                || !parts.getLast().accept("end")
                || !parts.getLast().isAtEnd()) {
            throw refusal;
        }
        return new Statement.Definition(
                "DO", parts.getFirst().readAll(content -> parseCreateEnum(content, /* ifNotExists= */ true)));
    }

    /** Reads {@code [schema.]table.column}. */
    static List<String> parseColumnName(TokenCursor tokens) {
        List<String> parts = new ArrayList<>(List.of(tokens.readName()));
        tokens.expect(".");
        parts.add(tokens.readLabel());
        if (tokens.accept(".")) {
            parts.add(tokens.readLabel());
        }
        return parts;
    }

    /** Returns null for the current user. */
    static @Nullable String parseOwner(TokenCursor tokens) {
        return tokens.acceptAny("current_user", "current_role", "session_user") ? null : tokens.readName();
    }

    private static ObjectName parseName(TokenCursor tokens, ObjectName.Kind kind) {
        return new ObjectName(
                kind,
                kind == ObjectName.Kind.SCHEMA
                        ? new RelationName(null, tokens.readName(), 0)
                        : tokens.readRelationName());
    }

    private static DdlSyntax parseCreateSchema(TokenCursor tokens) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        tokens.rejectUnsupported("authorization");
        String name = tokens.readName();
        String owner = tokens.accept("authorization") ? parseOwner(tokens) : null;
        if (!tokens.isAtEnd()) {
            throw tokens.createUnsupportedWordError("CREATE SCHEMA ...");
        }
        return new DdlSyntax.CreateSchema(name, ifNotExists, owner);
    }

    private static DdlSyntax parseCreateEnum(TokenCursor tokens, boolean ifNotExists) {
        RelationName name = tokens.readRelationName();
        if (!tokens.accept("as", "enum")) {
            throw tokens.createUnsupportedError("CREATE TYPE other than AS ENUM");
        }
        return new DdlSyntax.CreateEnum(
                name,
                ifNotExists,
                tokens.accept("(", ")") ? List.of() : tokens.readParenthesizedList(TokenCursor::readString));
    }

    private static DdlSyntax parseAlter(TokenCursor tokens, ObjectName object, String tag) {
        if (tokens.accept("owner", "to")) {
            return new DdlSyntax.SetOwner(object, /* ifExists= */ false, parseOwner(tokens));
        }
        if (object.kind() != ObjectName.Kind.TYPE || !tokens.accept("add", "value")) {
            throw tokens.createUnsupportedWordError(tag + " ...");
        }
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String label = tokens.readString();
        boolean isBefore = tokens.isAt("before");
        return new DdlSyntax.AddEnumLabel(
                object.name(),
                ifNotExists,
                label,
                tokens.acceptAny("before", "after") ? tokens.readString() : null,
                isBefore);
    }
}
