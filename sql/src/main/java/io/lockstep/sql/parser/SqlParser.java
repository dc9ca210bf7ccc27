package io.lockstep.sql.parser;

import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.List;

/** Parses one statement. Invalid syntax gets 42601, and valid PostgreSQL outside the supported subset 0A000. */
public final class SqlParser {
    private static final ImmutableSet<String> UNSUPPORTED_STATEMENTS = Identifiers.splitWords("""
            analyse analyze call checkpoint cluster import listen load merge notify reassign reindex
            security unlisten vacuum
            """);

    private SqlParser() {}

    public static Statement parse(String sql) {
        return new TokenizedStatement(sql).createCursor().readAll(SqlParser::parseStatement);
    }

    /** Parses the stored text of a view. */
    public static QuerySyntax parseQuery(String text) {
        return new TokenizedStatement(text).createCursor().readAll(QueryConverter::parseQuery);
    }

    /** Parses the stored text of a check or a default. */
    public static Term parseTerm(String text) {
        return new TokenizedStatement(text).createCursor().readAll(TermParser::parse);
    }

    /** Parses the text of a {@code regclass} value. */
    public static RelationName parseRelationName(String text) {
        return new TokenizedStatement(text).createCursor().readAll(TokenCursor::readRelationName);
    }

    /** Parses the text of a {@code regtype} value. */
    public static SqlType parseType(String text) {
        return new TokenizedStatement(text).createCursor().readAll(TypeParser::parse);
    }

    private static Statement parseStatement(TokenCursor tokens) {
        if (UNSUPPORTED_STATEMENTS.contains(tokens.peek().getSymbol())) {
            throw tokens.createUnsupportedWordError("");
        }
        return switch (tokens.peek().getSymbol()) {
            case "select", "with", "values", "table", "(", "insert", "update", "delete" -> DmlConverter.parse(tokens);
            case "create", "alter", "drop" ->
                switch (tokens.peek(1).getSymbol()) {
                    case "user", "role" -> UserStatementParser.parse(tokens);
                    case "extension" -> DeclarationParser.parseExtension(tokens);
                    case "schema", "type" -> DeclarationParser.parse(tokens);
                    default -> DdlParser.parse(tokens);
                };
            case "lock" -> parseLock(tokens);
            case "comment" -> DeclarationParser.parseComment(tokens);
            case "do" -> DeclarationParser.parseDo(tokens);
            case "truncate", "refresh" -> DdlParser.parse(tokens);
            case "grant", "revoke" -> GrantParser.parse(tokens);
            case "copy" -> CopyParser.parse(tokens);
            case "explain" -> parseExplain(tokens);
            case "declare" -> parseDeclare(tokens);
            case "execute" -> {
                tokens.readToken();
                yield new Statement.Execute(
                        tokens.readName(), tokens.isAt("(") ? TermParser.parseParenthesizedList(tokens) : List.of());
            }
            default -> SessionStatementParser.parse(tokens);
        };
    }

    private static Statement parseLock(TokenCursor tokens) {
        tokens.expect("lock");
        tokens.accept("table");
        List<RelationName> names = tokens.readList(FromConverter::parseRelation);
        if (!tokens.accept("in", "access", "share", "mode")) {
            throw tokens.createUnsupportedError("LOCK in a mode other than ACCESS SHARE");
        }
        tokens.accept("nowait");
        return new Statement.Lock(names);
    }

    private static Statement parseExplain(TokenCursor tokens) {
        tokens.expect("explain");
        // The plan is always printed as verbose text without costs.
        boolean executes = (tokens.isAt("(") && !tokens.isAtSubquery())
                ? tokens.readParenthesizedList(SqlParser::parseExplainOption).contains(true)
                : tokens.acceptAny("analyze", "analyse");
        tokens.accept("verbose");
        if (tokens.isAt("create") || tokens.isAt("execute")) {
            throw tokens.createUnsupportedWordError("EXPLAIN");
        }
        return new Statement.Explain(DmlConverter.parse(tokens), executes);
    }

    /** Returns whether the option turns ANALYZE on. */
    private static boolean parseExplainOption(TokenCursor option) {
        if (option.acceptAny("analyze", "analyse")) {
            return option.acceptAny("true", "on") || !option.acceptAny("false", "off");
        }
        if (!option.accept("verbose") && !option.accept("costs", "off") && !option.accept("format", "text")) {
            throw option.createUnsupportedWordError("EXPLAIN option");
        }
        return false;
    }

    private static Statement parseDeclare(TokenCursor tokens) {
        tokens.expect("declare");
        String name = tokens.readName();
        tokens.acceptAny("insensitive", "asensitive");
        tokens.accept("no", "scroll");
        if (!tokens.accept("cursor")) {
            throw tokens.createUnsupportedWordError("cursor option");
        }
        boolean isHoldable = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
        tokens.expect("for");
        return new Statement.DeclareCursor(name, isHoldable, new Statement.Select(QueryConverter.parseQuery(tokens)));
    }
}
