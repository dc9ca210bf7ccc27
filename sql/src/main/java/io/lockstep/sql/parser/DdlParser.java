package io.lockstep.sql.parser;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.RelationKind;
import io.lockstep.sql.syntax.DdlSyntax;
import io.lockstep.sql.syntax.ObjectName;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.SequenceOptions;
import io.lockstep.sql.syntax.SortItem;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.syntax.TableAction;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Parses the statements that create, alter and drop relations. */
final class DdlParser {
    private final TokenCursor tokens;

    private DdlParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    static Statement parse(TokenCursor tokens) {
        DdlParser parser = new DdlParser(tokens);
        return switch (tokens.readToken().text()) {
            case "create" -> parser.parseCreate();
            case "alter" ->
                tokens.accept("system") ? SessionStatementParser.parseAlterSystem(tokens) : parser.parseAlter();
            case "drop" -> parser.parseDrop();
            case "truncate" -> parser.parseTruncate();
            default -> parser.parseRefresh();
        };
    }

    private RelationKind parseKind(String verb) {
        for (RelationKind kind : RelationKind.values()) {
            if (tokens.accept(kind.toString().split(" ", -1))) {
                return kind;
            }
        }
        throw tokens.createUnsupportedWordError(verb);
    }

    private Statement parseCreate() {
        boolean orReplace = tokens.accept("or", "replace");
        boolean isUnique = tokens.accept("unique");
        RelationKind kind = parseKind("CREATE");
        tokens.require((!orReplace || kind == RelationKind.MATERIALIZED_VIEW || kind == RelationKind.VIEW)
                && (!isUnique || kind == RelationKind.INDEX));
        acceptConcurrently(kind);
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        return new Statement.Definition(
                "CREATE " + kind.getKeywords(),
                switch (kind) {
                    case TABLE -> parseCreateTable(ifNotExists);
                    case MATERIALIZED_VIEW, VIEW -> parseCreateView(ifNotExists, orReplace, kind == RelationKind.VIEW);
                    case INDEX -> parseCreateIndex(ifNotExists, isUnique);
                    case SEQUENCE ->
                        new DdlSyntax.CreateSequence(
                                tokens.readRelationName(), ifNotExists, parseSequenceOptions(tokens));
                });
    }

    /** Indexes are always built and dropped without blocking writes. */
    private void acceptConcurrently(RelationKind kind) {
        if (kind == RelationKind.INDEX) {
            tokens.accept("concurrently");
        }
    }

    private DdlSyntax parseCreateTable(boolean ifNotExists) {
        RelationName name = tokens.readRelationName();
        if (!tokens.isAt("(")) {
            throw tokens.createUnsupportedWordError("CREATE TABLE ...");
        }
        List<TableAction> actions =
                tokens.accept("(", ")") ? List.of() : tokens.readParenthesizedList(TableActionParser::parseElement);
        rejectTrailingClause("CREATE TABLE ...");
        return new DdlSyntax.CreateTable(name, ifNotExists, actions);
    }

    private DdlSyntax parseCreateView(boolean ifNotExists, boolean orReplace, boolean isPlain) {
        RelationName name = tokens.readRelationName();
        List<String> columnNames = tokens.readOptionalNames();
        if (isPlain && tokens.isAt("with")) {
            throw tokens.createUnsupportedError("an option of a plain view");
        }
        boolean isFlat = tokens.accept("with") && tokens.readParenthesized(DdlParser::parseIsFlatStrategy);
        if (tokens.isAt("using") || tokens.isAt("tablespace")) {
            rejectTrailingClause("CREATE MATERIALIZED VIEW ...");
        }
        tokens.expect("as");
        // A dump creates each view empty and refreshes it last, which a maintained view makes unnecessary.
        var _ = tokens.acceptSuffix("with", "no", "data") || tokens.acceptSuffix("with", "data");
        String sql = tokens.getRemainingText();
        return new DdlSyntax.CreateView(
                name, ifNotExists, orReplace, columnNames, isFlat, isPlain, QueryConverter.parseQuery(tokens), sql);
    }

    private static boolean parseIsFlatStrategy(TokenCursor option) {
        if (!option.accept("join_strategy", "=")) {
            throw option.createUnsupportedWordError("view option");
        }
        String strategy = option.readToken().text();
        if (!strategy.equals("flat") && !strategy.equals("auto")) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "join_strategy must be 'auto' or 'flat', not '" + strategy + "'");
        }
        return strategy.equals("flat");
    }

    private DdlSyntax parseCreateIndex(boolean ifNotExists, boolean isUnique) {
        String name = tokens.isAt("on") && !ifNotExists ? null : tokens.readName();
        tokens.expect("on");
        RelationName relation = FromConverter.parseRelation(tokens);
        if (tokens.accept("using") && !tokens.accept("btree")) {
            throw tokens.createUnsupportedWordError("index method");
        }
        List<SortItem> keys = tokens.readParenthesizedList(content -> {
            Term key = TermParser.parse(content);
            // These order by bytes, as every index here does.
            content.acceptAny("text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops");
            if (content.peek().isName() && !content.isAt("nulls")) {
                throw content.createUnsupportedError("an operator class");
            }
            return QueryConverter.parseSortOrder(key, content);
        });
        Term predicate = tokens.accept("where") ? TermParser.parse(tokens) : null;
        rejectTrailingClause("CREATE INDEX ...");
        return new DdlSyntax.CreateIndex(name, ifNotExists, isUnique, relation, keys, predicate);
    }

    static SequenceOptions parseSequenceOptions(TokenCursor tokens) {
        SqlType type = null;
        RelationName name = null;
        Map<String, Long> numbers = new HashMap<>();
        while (!tokens.isAtEnd()) {
            String option = tokens.peek().getSymbol();
            if (tokens.accept("as")) {
                type = TypeParser.parse(tokens);
            } else if (tokens.accept("sequence", "name")) {
                name = tokens.readRelationName();
            } else if (tokens.acceptAny("start", "increment", "minvalue", "maxvalue", "cache")) {
                tokens.acceptAny("with", "by");
                tokens.require(numbers.put(option, tokens.readInteger()) == null);
            } else if (!tokens.accept("no", "minvalue")
                    && !tokens.accept("no", "maxvalue")
                    && !tokens.accept("no", "cycle")) {
                throw tokens.createUnsupportedWordError("sequence option");
            }
        }
        return new SequenceOptions(
                type,
                numbers.get("start"),
                numbers.getOrDefault("increment", 1L),
                numbers.get("minvalue"),
                numbers.get("maxvalue"),
                checkCacheSize(numbers.getOrDefault("cache", 1L)),
                name);
    }

    private Statement parseAlter() {
        if (tokens.accept("database")) {
            tokens.readDatabaseName();
            if (!tokens.isAt("set") && !tokens.isAt("reset")) {
                throw tokens.createUnsupportedWordError("ALTER DATABASE ...");
            }
            return new Statement.Utility(
                    "ALTER DATABASE",
                    SessionStatementParser.parseDefault(tokens, CatalogChange.SetDatabaseDefault::new));
        }
        RelationKind kind = parseKind("ALTER");
        String tag = "ALTER " + kind.getKeywords();
        boolean ifExists = tokens.accept("if", "exists");
        RelationName name = FromConverter.parseRelation(tokens);
        if (tokens.accept("rename", "to")) {
            return new Statement.Definition(tag, new DdlSyntax.Rename(kind, name, ifExists, tokens.readName()));
        }
        if (tokens.accept("owner", "to")) {
            return new Statement.Definition(
                    tag,
                    new DdlSyntax.SetOwner(
                            new ObjectName(ObjectName.Kind.RELATION, name),
                            ifExists,
                            DeclarationParser.parseOwner(tokens)));
        }
        if (kind == RelationKind.SEQUENCE) {
            return new Statement.Definition(tag, parseAlterSequence(name, ifExists));
        }
        if (kind != RelationKind.TABLE) {
            throw tokens.createUnsupportedWordError(tag + " ...");
        }
        return new Statement.Definition(
                tag, new DdlSyntax.AlterTable(name, ifExists, tokens.readList(TableActionParser::parseAlteration)));
    }

    private DdlSyntax parseAlterSequence(RelationName name, boolean ifExists) {
        SqlType type = null;
        Long cacheSize = null;
        List<String> ownerColumn = null;
        do {
            if (tokens.accept("as")) {
                type = TypeParser.parse(tokens);
            } else if (tokens.accept("cache")) {
                cacheSize = checkCacheSize(tokens.readInteger());
            } else if (tokens.accept("owned", "by")) {
                ownerColumn = (!tokens.peek(1).is(".") && tokens.accept("none"))
                        ? List.of()
                        : DeclarationParser.parseColumnName(tokens);
            } else {
                throw tokens.createUnsupportedWordError("ALTER SEQUENCE ...");
            }
        } while (!tokens.isAtEnd());
        return new DdlSyntax.AlterSequence(name, ifExists, type, cacheSize, ownerColumn);
    }

    private static long checkCacheSize(long cacheSize) {
        if (cacheSize < 1) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE, "CACHE (" + cacheSize + ") must be greater than zero");
        }
        return cacheSize;
    }

    private Statement parseDrop() {
        RelationKind kind = parseKind("DROP");
        acceptConcurrently(kind);
        boolean ifExists = tokens.accept("if", "exists");
        return new Statement.Definition(
                "DROP " + kind.getKeywords(),
                new DdlSyntax.Drop(
                        kind, tokens.readList(TokenCursor::readRelationName), ifExists, parseIsCascade(tokens)));
    }

    private Statement parseTruncate() {
        tokens.accept("table");
        List<RelationName> names = tokens.readList(FromConverter::parseRelation);
        boolean restartsIdentity = !tokens.accept("continue", "identity") && tokens.accept("restart", "identity");
        return new Statement.Definition(
                "TRUNCATE TABLE", new DdlSyntax.Truncate(names, restartsIdentity, parseIsCascade(tokens)));
    }

    private Statement parseRefresh() {
        tokens.expect("materialized", "view");
        tokens.accept("concurrently");
        RelationName name = tokens.readRelationName();
        tokens.rejectUnsupported("with", "no", "data");
        tokens.accept("with", "data");
        return new Statement.Definition("REFRESH MATERIALIZED VIEW", new DdlSyntax.RefreshView(name));
    }

    static boolean parseIsCascade(TokenCursor tokens) {
        return !tokens.accept("restrict") && tokens.accept("cascade");
    }

    private void rejectTrailingClause(String statement) {
        if (!tokens.isAtEnd()) {
            throw tokens.createUnsupportedWordError(statement);
        }
    }
}
