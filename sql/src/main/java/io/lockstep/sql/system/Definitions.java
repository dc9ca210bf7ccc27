package io.lockstep.sql.system;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Index;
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

/** Prints the definitions of catalog objects as SQL. */
final class Definitions {
    private Definitions() {}

    static ExpressionPrinter createPrinter(Table table) {
        return new ExpressionPrinter(Lists.transform(table.columns(), column -> Identifiers.quote(column.name())));
    }

    static @Nullable String printDefault(Catalog catalog, Table table, int ordinal) {
        TableColumn column = table.columns().get(ordinal);
        if (column.identity() == TableColumn.Identity.SERIAL) {
            String sequenceName = requireNonNull(catalog.findOwnedSequence(table.id(), ordinal))
                    .name();
            return "nextval('" + Identifiers.quote(sequenceName).replace("'", "''") + "'::regclass)";
        }
        return column.defaultValue() == null
                ? null
                : createPrinter(table)
                        .print(Expressions.rewrite(column.defaultValue(), node -> restoreSpelling(catalog, node)));
    }

    /** Undoes what binding a default added: assignment casts, and ids in place of relation names. */
    private static Expression restoreSpelling(Catalog catalog, Expression node) {
        if (node instanceof Expression.Literal(Long oid, SqlType type) && type.is(TypeKind.REGCLASS)) {
            return new Expression.Literal(CatalogFunctions.getRelationName(catalog, oid), type);
        }
        return node instanceof Expression.Cast cast && !cast.isExplicit() ? cast.operand() : node;
    }

    static String printIndex(Catalog catalog, Index index) {
        return "CREATE %sINDEX %s ON public.%s USING btree (%s)"
                .formatted(
                        index.isUnique() ? "UNIQUE " : "",
                        Identifiers.quote(index.name()),
                        Identifiers.quote(getRelationName(catalog, index)),
                        printKeys(catalog, index, index.keys()));
    }

    static String printKeys(Catalog catalog, Index index, List<SortKey> keys) {
        View view = catalog.findView(index.relationId());
        ExpressionPrinter printer = view == null
                ? createPrinter(catalog.getTable(index.relationId()))
                : new ExpressionPrinter(Lists.transform(view.columns(), column -> Identifiers.quote(column.name())));
        return printer.printKeys(keys);
    }

    static String getRelationName(Catalog catalog, Index index) {
        View view = catalog.findView(index.relationId());
        return view == null ? catalog.getTable(index.relationId()).name() : view.name();
    }
}
