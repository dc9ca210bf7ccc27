package io.lockstep.sql.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.catalog.TableColumn;
import io.lockstep.sql.catalog.View;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.ExpressionPrinter;
import io.lockstep.sql.plan.SortKey;
import io.lockstep.sql.type.SqlType;
import io.lockstep.sql.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints the definitions of catalog objects as SQL, with the names that a session with one search path has to write. */
record Definitions(Namespace namespace) {
    ExpressionPrinter createPrinter(Table table) {
        return new ExpressionPrinter(
                Lists.transform(table.columns(), column -> Identifiers.quote(column.name())), namespace::formatType);
    }

    @Nullable
    String printDefault(Table table, int ordinal) {
        TableColumn column = table.columns().get(ordinal);
        if (column.identity() == TableColumn.Identity.SERIAL) {
            Sequence sequence = requireNonNull(namespace.catalog().findOwnedSequence(table.id(), ordinal));
            return "nextval('" + namespace.formatName(sequence.name()).replace("'", "''") + "'::regclass)";
        }
        return column.defaultValue() == null
                ? null
                : createPrinter(table).print(Expressions.rewrite(column.defaultValue(), this::restoreSpelling));
    }

    /** Undoes what binding a default added: assignment casts, and ids in place of relation names. */
    private Expression restoreSpelling(Expression node) {
        if (node instanceof Expression.Literal(Long oid, SqlType type) && type.is(TypeKind.REGCLASS)) {
            return new Expression.Literal(CatalogFunctions.getRelationName(namespace, oid), type);
        }
        return node instanceof Expression.Cast cast && !cast.isExplicit() ? cast.operand() : node;
    }

    String printIndex(Index index) {
        return "CREATE %sINDEX %s ON %s USING btree (%s)"
                .formatted(
                        index.isUnique() ? "UNIQUE " : "",
                        Identifiers.quote(namespace.getLocalName(index.name())),
                        namespace.formatQualifiedName(getRelationName(index)),
                        printKeys(index, index.keys()));
    }

    String printKeys(Index index, List<SortKey> keys) {
        View view = namespace.catalog().findView(index.relationId());
        ExpressionPrinter printer = view == null
                ? createPrinter(namespace.catalog().getTable(index.relationId()))
                : new ExpressionPrinter(Lists.transform(view.columns(), column -> Identifiers.quote(column.name())));
        return printer.printKeys(keys);
    }

    String getRelationName(Index index) {
        return requireNonNull(namespace.catalog().findRelation(index.relationId()))
                .name();
    }
}
