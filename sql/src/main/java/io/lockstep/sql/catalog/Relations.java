package io.lockstep.sql.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The relations of one catalog version, indexed by id, name and dependency. An update takes logarithmic time and shares
 * all other memory with its source, so old versions are cheap to retain.
 *
 * @param localIndexes the primary keys and local indexes, which are part of the definitions in {@code tables}
 * @param dependencies sorted by the referenced relation
 */
record Relations(
        TreePMap<Integer, Table> tables,
        TreePMap<Integer, View> views,
        TreePMap<Integer, Index> indexes,
        TreePMap<Integer, Sequence> sequences,
        TreePMap<Integer, Declaration> declarations,
        TreePMap<Integer, Index> localIndexes,
        TreePMap<String, CatalogObject> byName,
        TreePSet<Dependency> dependencies) {
    static final Relations EMPTY = new Relations(
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePSet.empty(
                    Comparator.comparingInt(Dependency::referencedId).thenComparingInt(Dependency::dependentId)));

    /** States that the definition of {@code dependentId} names the relation {@code referencedId}. */
    record Dependency(int referencedId, int dependentId) {}

    /** Returns a table, view, dataflow-maintained index, sequence or declaration. */
    @Nullable
    CatalogObject findDefinition(int id) {
        CatalogObject relation = tables.get(id);
        relation = relation != null ? relation : views.get(id);
        relation = relation != null ? relation : indexes.get(id);
        relation = relation != null ? relation : sequences.get(id);
        return relation != null ? relation : declarations.get(id);
    }

    Stream<CatalogObject> streamDependents(int id) {
        return dependencies.subSet(new Dependency(id, 0), new Dependency(id, Integer.MAX_VALUE)).stream()
                .map(dependency -> requireNonNull(findDefinition(dependency.dependentId())));
    }

    /** Adds a definition whose id is not in use. */
    Relations plus(CatalogObject relation) {
        TreePMap<Integer, Index> newLocalIndexes = localIndexes;
        TreePMap<String, CatalogObject> newByName = byName.plus(relation.name(), relation);
        for (Index index : listLocalIndexes(relation)) {
            newLocalIndexes = newLocalIndexes.plus(index.id(), index);
            newByName = newByName.plus(index.name(), index);
        }
        return new Relations(
                relation instanceof Table table ? tables.plus(table.id(), table) : tables,
                relation instanceof View view ? views.plus(view.id(), view) : views,
                relation instanceof Index index ? indexes.plus(index.id(), index) : indexes,
                relation instanceof Sequence sequence ? sequences.plus(sequence.id(), sequence) : sequences,
                relation instanceof Declaration declaration
                        ? declarations.plus(declaration.id(), declaration)
                        : declarations,
                newLocalIndexes,
                newByName,
                dependencies.plusAll(listDependencies(relation)));
    }

    /** Removes the definition {@code id}, if there is one. */
    Relations minus(int id) {
        CatalogObject relation = findDefinition(id);
        if (relation == null) {
            return this;
        }
        List<Index> removedIndexes = listLocalIndexes(relation);
        return new Relations(
                tables.minus(id),
                views.minus(id),
                indexes.minus(id),
                sequences.minus(id),
                declarations.minus(id),
                localIndexes.minusAll(Lists.transform(removedIndexes, Index::id)),
                byName.minus(relation.name()).minusAll(Lists.transform(removedIndexes, Index::name)),
                dependencies.minusAll(listDependencies(relation)));
    }

    /** Returns the primary key and the local indexes of {@code relation}, if it is a table. */
    static List<Index> listLocalIndexes(@Nullable CatalogObject relation) {
        if (!(relation instanceof Table table)) {
            return List.of();
        }
        List<Index> result = new ArrayList<>();
        if (table.hasDeclaredKey()) {
            result.add(new Index(
                    table.getPrimaryKeyIndexId(),
                    table.primaryKeyName(),
                    table.id(),
                    table.getPrimaryKeyOrder(),
                    true,
                    true));
        }
        result.addAll(table.localIndexes());
        return result;
    }

    private static List<Dependency> listDependencies(CatalogObject relation) {
        return Lists.transform(listReferencedIds(relation), id -> new Dependency(id, relation.id()));
    }

    /** Returns the relations that the definition {@code relation} names. */
    static List<Integer> listReferencedIds(@Nullable CatalogObject relation) {
        Stream<Integer> referencedIds = switch (relation) {
            case Table table ->
                Stream.concat(
                        table.foreignKeys().stream().map(ForeignKey::parentTableId),
                        table.columns().stream().flatMap(column -> column.getReferencedRelationIds().stream()));
            case View view -> view.listInputIds().stream();
            case Index index -> Stream.of(index.relationId());
            case Sequence sequence when sequence.ownerTableId() != 0 -> Stream.of(sequence.ownerTableId());
            case Declaration.Comment comment -> Stream.of(comment.ownerId());
            case null, default -> Stream.empty();
        };
        return Stream.concat(referencedIds, listEnumIds(relation).stream()).toList();
    }

    /** Returns the enums of the columns and expressions of a table or view. */
    static Set<Integer> listEnumIds(@Nullable CatalogObject relation) {
        Set<Integer> ids = new TreeSet<>();
        Consumer<SqlType> addType = type -> {
            if (type.enumType() != null) {
                ids.add(type.enumType().id());
            }
        };
        Consumer<Expression> addTypes = root -> Expressions.forEachNode(root, node -> addType.accept(node.type()));
        if (relation instanceof Table table) {
            table.getResultColumns().forEach(column -> addType.accept(column.type()));
            table.checks().forEach(check -> addTypes.accept(check.condition()));
            table.localIndexes().forEach(index -> index.listComputations().forEach(addTypes));
        } else if (relation instanceof Index index) {
            index.listComputations().forEach(addTypes);
        } else if (relation instanceof View view) {
            Plans.forEachNode(view.plan(), node -> Plans.getExpressions(node).forEach(addTypes));
        }
        return ids;
    }
}
