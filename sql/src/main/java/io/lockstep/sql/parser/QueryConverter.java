package io.lockstep.sql.parser;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.plan.LockingQuery.WaitPolicy;
import io.lockstep.sql.syntax.FromItem;
import io.lockstep.sql.syntax.QuerySyntax;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.SelectItem;
import io.lockstep.sql.syntax.SortItem;
import io.lockstep.sql.syntax.TableAlias;
import io.lockstep.sql.syntax.Term;
import io.lockstep.sql.type.SqlType;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts the grammar's query nodes to {@link QuerySyntax}. */
final class QueryConverter {
    private QueryConverter() {}

    /** Reads all remaining tokens as a query. */
    static QuerySyntax parseQuery(TokenCursor tokens) {
        return tokens.getNesting().descend(() -> convert(tokens.readWithGrammar()));
    }

    static QuerySyntax parseSubquery(TokenCursor tokens) {
        return tokens.readParenthesized(QueryConverter::parseQuery);
    }

    static QuerySyntax convert(GrammarNode select) {
        if (!select.getRule().equals("select")) {
            throw select.createCursor().createUnsupportedError("a data-modifying statement in place of a query");
        }
        if (select.hasChild("selectWithParens")) {
            return select.read(QueryConverter::parseSubquery);
        }
        GrammarNode node = select.getChild("selectNoParens");
        node.allowOnly("withClause selectClauseN sortClause selectLimit forLockingClause");
        QuerySyntax body = convertBody(node.getChild("selectClauseN"));
        QuerySyntax ordered = node.<QuerySyntax>readClause(
                        "sortClause", tokens -> new QuerySyntax.Ordered(body, parseOrderBy(tokens)))
                .orElse(body);
        QuerySyntax limited = node.readClause("selectLimit", tokens -> parseLimit(tokens, ordered))
                .orElse(ordered);
        List<QuerySyntax.NamedQuery> commonTables = convertWithClause(node);
        QuerySyntax query = commonTables.isEmpty() ? limited : new QuerySyntax.With(commonTables, limited);
        return node.readClause("forLockingClause", tokens -> parseLocking(tokens, query), "for")
                .orElse(query);
    }

    static List<QuerySyntax.NamedQuery> convertWithClause(GrammarNode parent) {
        List<QuerySyntax.NamedQuery> commonTables = parent.readClause(
                        "withClause",
                        tokens -> {
                            boolean mayRecurse = tokens.peek(1).isName() && tokens.accept("recursive");
                            return tokens.readList(_ -> parseCommonTable(tokens, mayRecurse));
                        },
                        "with")
                .orElse(List.of());
        Set<String> names = new HashSet<>();
        for (QuerySyntax.NamedQuery table : commonTables) {
            String name = table.alias().name();
            if (!names.add(name)) {
                throw new SqlException(
                        SqlState.DUPLICATE_ALIAS, "WITH query name \"" + name + "\" specified more than once");
            }
        }
        return commonTables;
    }

    private static QuerySyntax.NamedQuery parseCommonTable(TokenCursor tokens, boolean mayRecurse) {
        TableAlias alias = new TableAlias(tokens.readName(), tokens.readOptionalNames());
        tokens.expect("as");
        QuerySyntax.Materialization materialization = tokens.accept("not", "materialized")
                ? QuerySyntax.Materialization.NEVER
                : tokens.accept("materialized")
                        ? QuerySyntax.Materialization.ALWAYS
                        : QuerySyntax.Materialization.DEFAULT;
        return new QuerySyntax.NamedQuery(alias, mayRecurse, materialization, parseSubquery(tokens));
    }

    private static QuerySyntax convertBody(GrammarNode node) {
        List<GrammarNode> operands = node.getChildren("selectClauseN");
        if (operands.isEmpty()) {
            return node.hasChild("simpleSelect")
                    ? convertSimpleSelect(node.getChild("simpleSelect"))
                    : node.read(QueryConverter::parseSubquery);
        }
        QuerySyntax.SetOperator operator = node.hasKeyword("union")
                ? QuerySyntax.SetOperator.UNION
                : node.hasKeyword("except") ? QuerySyntax.SetOperator.EXCEPT : QuerySyntax.SetOperator.INTERSECT;
        boolean isAll = node.readClause(
                        "allOrDistinct", tokens -> tokens.readToken().is("all"))
                .orElse(false);
        return node.statement()
                .getNesting()
                .descend(() -> new QuerySyntax.SetOperation(
                        operator, isAll, convertBody(operands.getFirst()), convertBody(operands.getLast())));
    }

    private static QuerySyntax convertSimpleSelect(GrammarNode node) {
        node.allowOnly(
                "valuesClause relationExpr targetList fromClause whereClause groupClause havingClause windowClause");
        if (node.hasChild("valuesClause")) {
            return new QuerySyntax.ValuesList(node.readClause(
                            "valuesClause", tokens -> tokens.readList(TermParser::parseParenthesizedList), "values")
                    .orElseThrow());
        }
        if (node.hasKeyword("table")) {
            return createTableQuery(node.getChild("relationExpr").read(FromConverter::parseRelation), List.of());
        }
        TokenCursor selectList = node.findChild("targetList")
                .map(GrammarNode::createCursor)
                .orElse(new TokenCursor(node.statement(), 0, 0));
        return selectList.readAll(tokens -> convertSelect(node, tokens));
    }

    private static QuerySyntax convertSelect(GrammarNode node, TokenCursor selectList) {
        boolean isDistinct = !selectList.accept("all") && selectList.accept("distinct");
        return new QuerySyntax.Select(
                isDistinct,
                isDistinct && selectList.accept("on") ? TermParser.parseParenthesizedList(selectList) : List.of(),
                selectList.isAtEnd() && !isDistinct ? List.of() : parseSelectList(selectList),
                FromConverter.convertClause(node, "fromClause"),
                convertWhere(node),
                node.readClause("groupClause", tokens -> tokens.readList(QueryConverter::parseGroupKey), "group", "by")
                        .orElse(List.of()),
                node.readClause("havingClause", TermParser::parse, "having").orElse(null),
                node.readClause("windowClause", WindowParser::parseDefinitions, "window")
                        .orElse(Map.of()));
    }

    /** Returns a query of the named {@code columns} of {@code relation}, or of all if there are none. */
    static QuerySyntax createTableQuery(RelationName relation, List<String> columns) {
        List<SelectItem> items = columns.isEmpty()
                ? List.of(new SelectItem(new Term.Star(null), null))
                : columns.stream()
                        .map(column -> new SelectItem(new Term.ColumnName(null, column, 0), null))
                        .toList();
        return new QuerySyntax.Select(
                false, List.of(), items, new FromItem.Named(relation, null), null, List.of(), null, Map.of());
    }

    static @Nullable Term convertWhere(GrammarNode parent) {
        return parent.readClause("whereClause", TermParser::parse, "where").orElse(null);
    }

    static List<SelectItem> parseSelectList(TokenCursor tokens) {
        return tokens.readList(_ -> {
            Term term = tokens.accept("*") ? new Term.Star(null) : TermParser.parse(tokens);
            return new SelectItem(term, tokens.accept("as") || tokens.peek().isName() ? tokens.readLabel() : null);
        });
    }

    private static Term parseGroupKey(TokenCursor tokens) {
        if (tokens.isAt("rollup", "(")
                || tokens.isAt("cube", "(")
                || tokens.isAt("grouping", "sets")
                || tokens.isAt("(", ")")) {
            throw tokens.createUnsupportedError("GROUP BY with ROLLUP, CUBE or GROUPING SETS");
        }
        return TermParser.parse(tokens);
    }

    /** Reads an ORDER BY clause if one comes next. */
    static List<SortItem> parseOrderBy(TokenCursor tokens) {
        return tokens.accept("order", "by") ? tokens.readList(QueryConverter::parseSortItem) : List.of();
    }

    static SortItem parseSortItem(TokenCursor tokens) {
        return parseSortOrder(TermParser.parse(tokens), tokens);
    }

    static SortItem parseSortOrder(Term term, TokenCursor tokens) {
        if (tokens.isAt("using")) {
            throw tokens.createUnsupportedError("ORDER BY ... USING");
        }
        boolean descending = !tokens.accept("asc") && tokens.accept("desc");
        return new SortItem(
                term, descending, tokens.accept("nulls", "first") || (!tokens.accept("nulls", "last") && descending));
    }

    private static QuerySyntax parseLimit(TokenCursor tokens, QuerySyntax body) {
        Term count = null;
        Term offset = null;
        while (!tokens.isAtEnd()) {
            if (tokens.accept("limit")) {
                count = tokens.accept("all") ? null : TermParser.parse(tokens);
            } else if (tokens.accept("offset")) {
                offset = TermParser.parse(tokens);
                tokens.acceptAny("row", "rows");
            } else {
                tokens.require(tokens.accept("fetch") && tokens.acceptAny("first", "next"));
                count = tokens.isAt("row") || tokens.isAt("rows")
                        ? Term.Constant.of(1L, SqlType.INTEGER)
                        : TermParser.parse(tokens);
                tokens.acceptAny("row", "rows");
                tokens.rejectUnsupported("with", "ties");
                tokens.expect("only");
            }
        }
        return new QuerySyntax.Limited(body, count, offset);
    }

    private static QuerySyntax parseLocking(TokenCursor tokens, QuerySyntax body) {
        tokens.require(tokens.acceptAny("update", "share")
                || tokens.accept("no", "key", "update")
                || tokens.accept("key", "share"));
        List<String> aliases = tokens.accept("of") ? tokens.readList(TokenCursor::readName) : List.of();
        WaitPolicy waitPolicy = tokens.accept("nowait")
                ? WaitPolicy.NOWAIT
                : tokens.accept("skip", "locked") ? WaitPolicy.SKIP_LOCKED : WaitPolicy.WAIT;
        if (tokens.isAt("for")) {
            throw tokens.createUnsupportedError("more than one locking clause");
        }
        return new QuerySyntax.Locking(body, aliases, waitPolicy);
    }
}
