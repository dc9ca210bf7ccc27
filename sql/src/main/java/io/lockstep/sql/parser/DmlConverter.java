package io.lockstep.sql.parser;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.SelectItem;
import io.lockstep.sql.syntax.Statement;
import io.lockstep.sql.syntax.TableAlias;
import io.lockstep.sql.syntax.Term;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts the grammar's statement nodes to {@link Statement}s. */
final class DmlConverter {
    private DmlConverter() {}

    /** Reads all remaining tokens as a SELECT, INSERT, UPDATE or DELETE statement. */
    static Statement parse(TokenCursor tokens) {
        GrammarNode node = tokens.readWithGrammar();
        return switch (node.getRule()) {
            case "insert" -> convertInsert(node);
            case "update" -> {
                node.allowOnly(
                        "withClause relationExprOptAlias setClauseList fromClause whereOrCurrentClause returningClause");
                yield new Statement.Update(
                        QueryConverter.convertWithClause(node),
                        convertTarget(node, "relationExprOptAlias"),
                        convertAssignments(node),
                        FromConverter.convertClause(node, "fromClause"),
                        convertWhere(node));
            }
            case "delete" -> {
                node.allowOnly("withClause relationExprOptAlias usingClause whereOrCurrentClause returningClause");
                yield new Statement.Delete(
                        QueryConverter.convertWithClause(node),
                        convertTarget(node, "relationExprOptAlias"),
                        FromConverter.convertClause(node, "usingClause"),
                        convertWhere(node));
            }
            default -> new Statement.Select(QueryConverter.convert(node));
        };
    }

    private static Statement convertInsert(GrammarNode node) {
        node.allowOnly("withClause insertTarget insertRest optOnConflict returningClause");
        GrammarNode rest = node.getChild("insertRest");
        if (rest.readClause("overrideKind", tokens -> tokens.readToken().is("user"))
                .orElse(false)) {
            throw SqlException.unsupported("OVERRIDING USER VALUE");
        }
        QuerySyntax source = rest.findChild("select")
                .map(QueryConverter::convert)
                .orElse(new QuerySyntax.ValuesList(List.of(List.of())));
        return new Statement.Insert(
                QueryConverter.convertWithClause(node),
                convertTarget(node, "insertTarget"),
                rest.readClause("insertColumnList", tokens -> tokens.readList(TokenCursor::readName))
                        .orElse(List.of()),
                rest.hasChild("overrideKind"),
                source,
                node.findChild("optOnConflict")
                        .map(DmlConverter::convertOnConflict)
                        .orElse(null));
    }

    private static Statement.OnConflict convertOnConflict(GrammarNode node) {
        TokenCursor arbiter = node.getChild("optConfExpr").createCursor();
        String constraint = arbiter.accept("on", "constraint") ? arbiter.readName() : null;
        List<Term> keys = arbiter.isAt("(") ? arbiter.readParenthesizedList(TermParser::parse) : List.of();
        Term predicate = arbiter.accept("where") ? TermParser.parse(arbiter) : null;
        arbiter.require(arbiter.isAtEnd());
        return new Statement.OnConflict(
                keys, predicate, constraint, convertAssignments(node), QueryConverter.convertWhere(node));
    }

    private static Statement.Target convertTarget(GrammarNode statement, String rule) {
        List<SelectItem> returning = statement
                .readClause("returningClause", QueryConverter::parseSelectList, "returning")
                .orElse(List.of());
        return statement.getChild(rule).read(tokens -> {
            RelationName table = FromConverter.parseRelation(tokens);
            TableAlias alias = FromConverter.parseAlias(tokens);
            return new Statement.Target(table, alias == null ? table.name() : alias.name(), returning);
        });
    }

    private static @Nullable Term convertWhere(GrammarNode statement) {
        return statement
                .readClause(
                        "whereOrCurrentClause",
                        tokens -> {
                            tokens.rejectUnsupported("current", "of");
                            return TermParser.parse(tokens);
                        },
                        "where")
                .orElse(null);
    }

    private static List<Statement.Assignment> convertAssignments(GrammarNode parent) {
        return parent
                .readClause("setClauseList", tokens -> tokens.readList(DmlConverter::parseAssignment))
                .orElse(List.of())
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private static List<Statement.Assignment> parseAssignment(TokenCursor tokens) {
        boolean isRow = tokens.isAt("(");
        List<String> columns = isRow ? tokens.readOptionalNames() : List.of(tokens.readName());
        tokens.expect("=");
        Term value = TermParser.parse(tokens);
        if (!isRow) {
            return List.of(new Statement.Assignment(columns.getFirst(), value));
        }
        if (!(value instanceof Term.RowValue(List<Term> fields))) {
            throw SqlException.unsupported("assigning several columns from anything but a row constructor");
        }
        if (fields.size() != columns.size()) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "number of columns does not match number of values");
        }
        return IntStream.range(0, columns.size())
                .mapToObj(i -> new Statement.Assignment(columns.get(i), fields.get(i)))
                .toList();
    }
}
