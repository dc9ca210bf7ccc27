package io.lockstep.sql.parser;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.SequenceOptions;
import io.lockstep.sql.syntax.SourceTerm;
import io.lockstep.sql.syntax.TableAction;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the elements of CREATE TABLE and the actions of ALTER TABLE. */
final class TableActionParser {
    private static final ImmutableSet<String> CONSTRAINT_STARTS =
            Identifiers.splitWords("constraint primary unique check foreign");
    private static final ImmutableMap<String, SqlType> SERIAL_TYPES = ImmutableMap.of(
            "smallserial",
            SqlType.SMALLINT,
            "serial2",
            SqlType.SMALLINT,
            "serial",
            SqlType.INTEGER,
            "serial4",
            SqlType.INTEGER,
            "bigserial",
            SqlType.BIGINT,
            "serial8",
            SqlType.BIGINT);

    private final TokenCursor tokens;

    private TableActionParser(TokenCursor tokens) {
        this.tokens = tokens;
    }

    /** Parses a column definition or a table constraint. */
    static TableAction parseElement(TokenCursor tokens) {
        tokens.rejectUnsupported("like");
        tokens.rejectUnsupported("exclude", "using");
        TableActionParser parser = new TableActionParser(tokens);
        return CONSTRAINT_STARTS.contains(tokens.peek().getSymbol())
                ? parser.parseConstraint(parser.parseConstraintName(), null)
                : parser.parseColumn(false);
    }

    static TableAction parseAlteration(TokenCursor tokens) {
        TableActionParser parser = new TableActionParser(tokens);
        if (tokens.accept("add")) {
            return tokens.accept("column") || tokens.isAt("if", "not")
                    ? parser.parseColumn(tokens.accept("if", "not", "exists"))
                    : parseElement(tokens);
        }
        if (tokens.accept("drop")) {
            boolean isConstraint = !tokens.accept("column") && tokens.accept("constraint");
            boolean ifExists = tokens.accept("if", "exists");
            String name = tokens.readName();
            boolean isCascade = DdlParser.parseIsCascade(tokens);
            return isConstraint
                    ? new TableAction.DropConstraint(name, ifExists)
                    : new TableAction.DropColumn(name, ifExists, isCascade);
        }
        if (tokens.isAt("set", "(", "followed")) {
            tokens.expect("set");
            return tokens.readParenthesized(TableActionParser::parseFollowed);
        }
        tokens.rejectUnsupported("rename", "constraint");
        tokens.rejectUnsupported("alter", "constraint");
        boolean isRename = tokens.accept("rename");
        if (!isRename && !tokens.accept("alter")) {
            throw tokens.createUnsupportedWordError("ALTER TABLE ...");
        }
        tokens.accept("column");
        String column = tokens.readName();
        if (isRename) {
            tokens.expect("to");
            return new TableAction.RenameColumn(column, tokens.readName());
        }
        return parser.parseColumnAlteration(column);
    }

    private static TableAction parseFollowed(TokenCursor option) {
        option.expect("followed", "=");
        boolean isFollowed = option.accept("true");
        option.require(isFollowed || option.accept("false"));
        return new TableAction.SetFollowed(isFollowed);
    }

    private TableAction parseColumnAlteration(String column) {
        if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
            SqlType type = TypeParser.parse(tokens);
            tokens.rejectUnsupported("using");
            return new TableAction.SetType(column, type);
        }
        if (tokens.accept("add", "generated")) {
            return parseIdentity(column);
        }
        boolean isSet = tokens.isAt("set");
        if (tokens.acceptAny("set", "drop")) {
            if (tokens.accept("not", "null")) {
                return new TableAction.SetNotNull(column, isSet);
            }
            if (tokens.accept("default")) {
                return new TableAction.SetDefault(column, isSet ? parseSourceTerm(tokens) : null);
            }
        }
        throw tokens.createUnsupportedWordError("ALTER COLUMN ...");
    }

    private TableAction parseColumn(boolean ifNotExists) {
        String column = tokens.readName();
        List<TableAction> constraints = new ArrayList<>();
        SqlType type = SERIAL_TYPES.get(tokens.peek().getSymbol());
        if (type == null) {
            type = TypeParser.parse(tokens);
        } else {
            tokens.readToken();
            constraints.add(new TableAction.AddIdentity(column, TableColumn.Identity.SERIAL, SequenceOptions.DEFAULT));
        }
        while (!tokens.isAtEnd() && !tokens.isAt(",")) {
            if (tokens.isAt("collate")) {
                TermParser.parseCollation(tokens);
            } else {
                constraints.add(parseColumnConstraint(column));
            }
        }
        long defaultCount = constraints.stream()
                .filter(action -> action instanceof TableAction.SetDefault || action instanceof TableAction.AddIdentity)
                .count();
        if (defaultCount > 1
                || constraints.stream()
                                .filter(TableAction.SetNotNull.class::isInstance)
                                .distinct()
                                .count()
                        > 1) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, "conflicting default or NULL declarations for column \"" + column + "\"");
        }
        return new TableAction.AddColumn(column, type, ifNotExists, constraints);
    }

    private TableAction parseColumnConstraint(String column) {
        String name = parseConstraintName();
        boolean isNotNull = tokens.accept("not", "null");
        if (isNotNull || tokens.accept("null")) {
            return new TableAction.SetNotNull(column, isNotNull);
        }
        if (tokens.accept("default")) {
            return new TableAction.SetDefault(column, parseSourceTerm(tokens));
        }
        return tokens.accept("generated") ? parseIdentity(column) : parseConstraint(name, column);
    }

    private TableAction parseIdentity(String column) {
        boolean isAlways = tokens.accept("always");
        tokens.require(isAlways || tokens.accept("by", "default"));
        if (tokens.isAt("as", "(")) {
            throw tokens.createUnsupportedError("a generated column")
                    .withHint("Compute the value in a materialized view.");
        }
        tokens.expect("as", "identity");
        return new TableAction.AddIdentity(
                column,
                isAlways ? TableColumn.Identity.ALWAYS : TableColumn.Identity.BY_DEFAULT,
                tokens.isAt("(") ? tokens.readParenthesized(DdlParser::parseSequenceOptions) : SequenceOptions.DEFAULT);
    }

    private @Nullable String parseConstraintName() {
        return tokens.accept("constraint") ? tokens.readName() : null;
    }

    /** Parses a constraint of {@code column} or, if that is null, of the table. */
    private TableAction parseConstraint(@Nullable String name, @Nullable String column) {
        TableAction constraint;
        if (tokens.accept("check")) {
            constraint = new TableAction.AddCheck(name, tokens.readParenthesized(TableActionParser::parseSourceTerm));
        } else if (tokens.accept("primary", "key")) {
            constraint = new TableAction.AddPrimaryKey(name, parseKeyColumns(column));
        } else if (tokens.accept("unique")) {
            tokens.rejectUnsupported("nulls", "not", "distinct");
            constraint = new TableAction.AddUnique(name, parseKeyColumns(column), parseDeferral());
        } else {
            tokens.require(column != null || tokens.accept("foreign", "key"));
            constraint = parseReferences(name, parseKeyColumns(column));
        }
        tokens.accept("not", "deferrable");
        tokens.accept("initially", "immediate");
        tokens.rejectUnsupported("not", "valid");
        List.of("deferrable", "initially", "include", "with", "using").forEach(tokens::rejectUnsupported);
        return constraint;
    }

    private List<String> parseKeyColumns(@Nullable String column) {
        tokens.rejectUnsupported("using", "index");
        return column != null ? List.of(column) : tokens.readParenthesizedList(TokenCursor::readName);
    }

    private TableAction parseReferences(@Nullable String name, List<String> columns) {
        tokens.expect("references");
        RelationName parent = tokens.readRelationName();
        List<String> parentColumns = tokens.readOptionalNames();
        tokens.rejectUnsupported("match", "full");
        tokens.accept("match", "simple");
        ForeignKey.Action onDelete = ForeignKey.Action.NO_ACTION;
        ForeignKey.Action onUpdate = ForeignKey.Action.NO_ACTION;
        while (tokens.accept("on")) {
            if (tokens.accept("delete")) {
                onDelete = parseReferentialAction();
            } else {
                tokens.expect("update");
                onUpdate = parseReferentialAction();
            }
        }
        return new TableAction.AddForeignKey(name, columns, parent, parentColumns, onDelete, onUpdate, parseDeferral());
    }

    private ForeignKey.Action parseReferentialAction() {
        if (tokens.accept("cascade")) {
            return ForeignKey.Action.CASCADE;
        }
        if (tokens.accept("restrict")) {
            return ForeignKey.Action.RESTRICT;
        }
        if (tokens.accept("no", "action")) {
            return ForeignKey.Action.NO_ACTION;
        }
        tokens.expect("set");
        boolean setsNull = tokens.accept("null");
        tokens.require(setsNull || tokens.accept("default"));
        if (tokens.isAt("(")) {
            throw tokens.createUnsupportedError("a column list in a referential action");
        }
        return setsNull ? ForeignKey.Action.SET_NULL : ForeignKey.Action.SET_DEFAULT;
    }

    private ForeignKey.Deferral parseDeferral() {
        boolean isDeferrable = tokens.accept("deferrable");
        if (tokens.accept("initially", "deferred")) {
            tokens.accept("deferrable");
            return ForeignKey.Deferral.INITIALLY_DEFERRED;
        }
        tokens.accept("initially", "immediate");
        return isDeferrable || tokens.accept("deferrable")
                ? ForeignKey.Deferral.INITIALLY_IMMEDIATE
                : ForeignKey.Deferral.NOT_DEFERRABLE;
    }

    private static SourceTerm parseSourceTerm(TokenCursor tokens) {
        return tokens.readWithText(TermParser::parse, SourceTerm::new);
    }
}
