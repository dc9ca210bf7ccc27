package io.lockstep.sql.analyzer;

import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.parser.SqlParser;
import io.lockstep.sql.parser.SqlText;
import io.lockstep.sql.plan.BoundStatement;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.Map;

/** A catalog that tests build and query with SQL text. */
public final class TestSchema {
    private Catalog catalog = Catalog.EMPTY;

    public TestSchema(String script) {
        SqlText.split(script).forEach(sql -> apply(bindChange(sql)));
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public BoundStatement bind(String sql, SqlType... declaredTypes) {
        return new Analyzer(catalog, Map.of(), EvaluationContext.EMPTY)
                .analyze(SqlParser.parse(sql), List.of(declaredTypes));
    }

    public CatalogChange bindChange(String sql) {
        return ((Command.Ddl) bind(sql).command()).change();
    }

    public Plan bindQuery(String sql) {
        return ((Command.Query) bind(sql).command()).plan();
    }

    public void apply(CatalogChange change) {
        catalog = catalog.apply(change);
    }
}
