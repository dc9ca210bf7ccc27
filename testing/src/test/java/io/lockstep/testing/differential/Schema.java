package io.lockstep.testing.differential;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The relations of one seed. A table follows the tables that it references. */
record Schema(List<Relation> tables, List<Relation> views) {
    static final Schema EMPTY = new Schema(List.of(), List.of());

    Optional<Relation> findTable(String name) {
        return tables.stream().filter(table -> table.name().equals(name)).findFirst();
    }

    /** Returns whether a write to {@code table} can change a global index, or remove a key that another shard may reference. */
    boolean hasGlobalConstraints(Relation table, boolean removesKeys) {
        return table.listUniqueKeys().stream().anyMatch(key -> !key.contains(table.getShardKey()))
                || (removesKeys
                        && tables.stream()
                                .anyMatch(child -> child.foreignKeys().stream()
                                        .anyMatch(key -> key.parentName().equals(table.name())
                                                && (key.isCrossShard()
                                                        || (!child.name().equals(table.name())
                                                                && hasGlobalConstraints(child, true))))));
    }

    /** Replaces the relation that has the name of {@code changed}. */
    Schema withRelation(Relation changed) {
        UnaryOperator<Relation> replace = relation -> relation.name().equals(changed.name()) ? changed : relation;
        return new Schema(
                tables.stream().map(replace).toList(),
                views.stream().map(replace).toList());
    }
}
