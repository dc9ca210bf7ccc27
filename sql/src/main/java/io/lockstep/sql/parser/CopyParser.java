package io.lockstep.sql.parser;

import com.google.common.primitives.Ints;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.CopyOptions;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TextFormat;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Parses COPY, with its options in parentheses or in the older form without. */
final class CopyParser {
    private final Map<String, String> options = new HashMap<>();

    private CopyParser() {}

    static Statement parse(TokenCursor tokens) {
        tokens.expect("copy");
        if (tokens.accept("(", "subscribe")) {
            tokens.accept("to");
            List<RelationName> relations = tokens.readList(TokenCursor::readRelationName);
            Long afterCut = tokens.accept("after") ? Long.valueOf(tokens.readInteger()) : null;
            tokens.expect(")");
            return new Statement.Subscribe(relations, afterCut, parseStream(tokens, "to", "stdout"));
        }
        if (tokens.accept("(", "export")) {
            return parseExport(tokens);
        }
        if (tokens.isAt("(")) {
            return new Statement.CopyTo(QueryConverter.parseSubquery(tokens), parseStream(tokens, "to", "stdout"));
        }
        RelationName relation = tokens.readRelationName();
        List<String> columns = tokens.readOptionalNames();
        return tokens.isAt("from")
                ? new Statement.CopyFrom(relation, columns, parseStream(tokens, "from", "stdin"))
                : new Statement.CopyTo(
                        QueryConverter.createTableQuery(relation, columns), parseStream(tokens, "to", "stdout"));
    }

    private static Statement parseExport(TokenCursor tokens) {
        int storageId = Ints.saturatedCast(tokens.readInteger());
        tokens.expect("shards");
        int firstShardId = Ints.saturatedCast(tokens.readInteger());
        tokens.expect("to");
        int lastShardId = Ints.saturatedCast(tokens.readInteger());
        tokens.expect("at");
        String snapshot = tokens.readString();
        tokens.expect(")");
        return new Statement.Export(
                storageId, firstShardId, lastShardId, snapshot, parseStream(tokens, "to", "stdout"));
    }

    private static CopyOptions parseStream(TokenCursor tokens, String direction, String stream) {
        tokens.expect(direction);
        if (tokens.isAt("program") || tokens.peek().kind() == Lexeme.Kind.STRING) {
            throw tokens.createUnsupportedError("COPY with a file or program on the server")
                    .withHint("Use STDIN or STDOUT, or psql's \\copy.");
        }
        tokens.expect(stream);
        tokens.accept("with");
        CopyParser parser = new CopyParser();
        if (tokens.accept("(")) {
            do {
                parser.parseOption(tokens);
            } while (tokens.accept(","));
            tokens.expect(")");
        }
        while (!tokens.isAtEnd()) {
            parser.parseOption(tokens);
        }
        return parser.buildOptions();
    }

    private void parseOption(TokenCursor tokens) {
        String name = tokens.peek().getSymbol();
        if (tokens.acceptAny("csv", "binary")) {
            putOption("format", name);
        } else if (tokens.acceptAny("format", "delimiter", "null", "quote", "escape", "encoding")) {
            tokens.accept("as");
            putOption(name, name.equals("format") ? tokens.readToken().text() : tokens.readString());
        } else if (tokens.accept("header")) {
            if (tokens.isAt("match")) {
                throw tokens.createUnsupportedWordError("HEADER");
            }
            boolean hasValue = !tokens.isAt(",")
                    && !tokens.isAt(")")
                    && (tokens.peek(1).is(",") || tokens.peek(1).is(")"));
            putOption(name, hasValue ? tokens.readToken().text() : "true");
        } else {
            throw tokens.createUnsupportedWordError("COPY option");
        }
    }

    private void putOption(String name, String value) {
        if (options.put(name, value) != null) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options: " + name);
        }
    }

    private CopyOptions buildOptions() {
        String formatName = options.getOrDefault("format", "text");
        CopyOptions.Format format = switch (formatName) {
            case "text" -> CopyOptions.Format.TEXT;
            case "csv" -> CopyOptions.Format.CSV;
            case "binary" -> CopyOptions.Format.BINARY;
            case "packed" -> CopyOptions.Format.PACKED;
            default ->
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE, "COPY format \"" + formatName + "\" not recognized");
        };
        boolean isCsv = format == CopyOptions.Format.CSV;
        for (String name : List.of("quote", "escape", "delimiter", "null", "header")) {
            boolean isCsvOnly = name.equals("quote") || name.equals("escape");
            if (options.containsKey(name) && !isCsv && (isCsvOnly || format.isBinary())) {
                throw SqlException.unsupported("COPY option " + name + " in format " + formatName);
            }
        }
        if (!options.getOrDefault("encoding", "utf8").matches("(?i)utf-?8")) {
            throw SqlException.unsupported("COPY encoding " + options.get("encoding"));
        }
        char quote = getCharacter("quote", '"');
        char delimiter = getCharacter("delimiter", isCsv ? ',' : '\t');
        String nullString = options.getOrDefault("null", isCsv ? "" : "\\N");
        if ((isCsv ? delimiter == quote : String.valueOf(delimiter).matches("[\\\\.a-z0-9]"))
                || nullString.indexOf(delimiter) >= 0) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "COPY delimiter \"" + delimiter + "\" conflicts with the quoting or the null string");
        }
        boolean hasHeader =
                (Boolean) TextFormat.parse(options.getOrDefault("header", "false"), SqlType.BOOLEAN, ZoneOffset.UTC);
        return new CopyOptions(format, hasHeader, delimiter, nullString, quote, getCharacter("escape", quote));
    }

    private char getCharacter(String name, char defaultValue) {
        String value = options.getOrDefault(name, String.valueOf(defaultValue));
        if (!value.matches("[\\p{ASCII}&&[^\\r\\n]]")) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "COPY " + name + " must be a single one-byte character other than a line break");
        }
        return value.charAt(0);
    }
}
