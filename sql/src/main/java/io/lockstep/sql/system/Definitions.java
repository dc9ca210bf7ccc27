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
import java.util.stream.IntStream;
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
        return "CREATE %sINDEX %s ON %s USING btree (%s)%s"
                .formatted(
                        index.isUnique() ? "UNIQUE " : "",
                        Identifiers.quote(namespace.getLocalName(index.name())),
                        namespace.formatQualifiedName(getRelationName(index)),
                        printKeys(index, index.keys()),
                        index.predicate() == null
                                ? ""
                                : " WHERE (" + printExpressions(index, List.of(index.predicate())) + ")");
    }

    String printExpressions(Index index, List<Expression> expressions) {
        return createPrinter(namespace.catalog().getTable(index.relationId())).printAll(expressions);
    }

    String printKeys(Index index, List<SortKey> keys) {
        List<String> names = Lists.transform(keys, key -> printKeyValue(index, key.column()));
        return new ExpressionPrinter(names)
                .printKeys(IntStream.range(0, keys.size())
                        .mapToObj(i -> keys.get(i).withColumn(i))
                        .toList());
    }

    private String printKeyValue(Index index, int column) {
        if (column < 0) {
            String text = printExpressions(index, List.of(index.expressions().get(~column)));
            // Only a function call needs no parentheses.
            return (index.expressions().get(~column) instanceof Expression.Call call
                            && Character.isLetter(call.function().charAt(0)))
                    ? text
                    : "(" + text + ")";
        }
        View view = namespace.catalog().findView(index.relationId());
        return Identifiers.quote(
                view == null
                        ? namespace
                                .catalog()
                                .getTable(index.relationId())
                                .columns()
                                .get(column)
                                .name()
                        : view.columns().get(column).name());
    }

    String getRelationName(Index index) {
        return requireNonNull(namespace.catalog().findRelation(index.relationId()))
                .name();
    }
}
