package io.lockstep.sql.analyzer;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.CatalogObject;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.syntax.DdlSyntax;
import io.lockstep.sql.syntax.RelationName;
import io.lockstep.sql.syntax.SortItem;
import io.lockstep.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds CREATE INDEX. */
final class IndexBinder {
    private final Analysis analysis;
    private final DdlSyntax.CreateIndex syntax;
    private final CatalogObject relation;
    private final Scope scope;
    private final List<SortKey> keys = new ArrayList<>();
    private final List<String> keyNames = new ArrayList<>();
    private final List<Expression> expressions = new ArrayList<>();
    private final @Nullable Expression predicate;

    IndexBinder(Analysis analysis, DdlSyntax.CreateIndex syntax) {
        this.analysis = analysis;
        this.syntax = syntax;
        relation = analysis.getRelations().getStoredRelation(syntax.relation());
        String qualifier = syntax.relation().name();
        scope = Scope.EMPTY.withFields(
                relation instanceof Table table
                        ? WriteTarget.createFields(table, qualifier, 0)
                        : Scope.createFields(qualifier, analysis.getCatalog().getColumns(relation.id()), 0));
        TermBinder terms = new TermBinder(analysis, scope, "index expressions");
        syntax.keys().forEach(item -> addKey(item, terms.bindStandalone(item.term())));
        predicate = syntax.predicate() == null ? null : requireImmutable(terms.bindCondition(syntax.predicate()));
    }

    RelationName getName() {
        Namespace namespace = analysis.getRelations().getNamespace();
        String name = syntax.name() != null
                ? syntax.name()
                : namespace.getLocalName(DdlBinder.generateName(
                        namespace.getLocalName(relation.name()),
                        keyNames,
                        "idx",
                        localName -> namespace.toSiblingName(relation.name(), localName),
                        candidate -> analysis.getCatalog().findObject(candidate) != null));
        return new RelationName(namespace.getSchemaName(relation.name()), name, 0);
    }

    Command createCommand(String storedName) {
        Index index = new Index(
                CatalogObject.UNASSIGNED_ID,
                storedName,
                relation.id(),
                keys,
                syntax.isUnique(),
                false,
                expressions,
                predicate,
                ForeignKey.Deferral.NOT_DEFERRABLE);
        if (!(relation instanceof Table table)) {
            if (index.isComputed()) {
                throw SqlException.unsupported("an expression or WHERE in an index on a materialized view")
                        .withHint("Put it in the query of the view.");
            }
            if (index.isUnique()) {
                throw SqlException.unsupported("a unique index on a materialized view")
                        .withHint("Omit UNIQUE; REFRESH CONCURRENTLY does not need it.");
            }
        } else if (index.isUnique()
                || (!index.isComputed()
                        && table.hasPrimaryKey()
                        && keys.getFirst().column() == table.getShardKeyColumn())) {
            TableDraft draft = new TableDraft(table);
            new TableConstraints(analysis, draft).addLocalIndex(index);
            return draft.toCommand(List.of(), List.of());
        }
        return DdlBinder.createCommand(new CatalogChange.CreateIndex(index));
    }

    private void addKey(SortItem item, Expression value) {
        KeyTypes.requireCanonical(List.of(value.type()), "an index");
        if (item.term() instanceof Term.ColumnName column) {
            int ordinal = scope.resolveColumn(column).column().attributeNumber() - 1;
            if (keys.stream().anyMatch(key -> key.column() == ordinal)) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN, "column \"" + column.name() + "\" specified more than once");
            }
            keys.add(item.toSortKey(ordinal));
        } else {
            keys.add(item.toSortKey(~expressions.size()));
            expressions.add(requireImmutable(value));
        }
        keyNames.add(SelectList.findName(item.term()).orElse("expr"));
    }

    private static Expression requireImmutable(Expression value) {
        if (Expressions.containsSubquery(value)) {
            throw SqlException.unsupported("a subquery in an index");
        }
        if (!Expressions.isDeterministic(value) || Expressions.anyMatch(value, KeyTypes::parsesEnum)) {
            throw new SqlException(SqlState.INVALID_OBJECT_DEFINITION, "functions in an index must be immutable");
        }
        return value;
    }
}
