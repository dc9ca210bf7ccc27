package io.lockstep.testing.differential;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The relations of one seed. A table follows the tables that it references. */
record Schema(List<Relation> tables, List<Relation> views) {
    static final Schema EMPTY = new Schema(List.of(), List.of());

    Optional<Relation> findTable(String name) {
        return tables.stream().filter(table -> table.name().equals(name)).findFirst();
    }

    boolean isReferenced(Relation parent) {
        return findReferences(parent).findAny().isPresent();
    }

    boolean isReferencedAcrossShards(Relation parent) {
        return findReferences(parent).anyMatch(Relation.ForeignKey::isCrossShard);
    }

    /** Replaces the relation that has the name of {@code changed}. */
    Schema withRelation(Relation changed) {
        UnaryOperator<Relation> replace = relation -> relation.name().equals(changed.name()) ? changed : relation;
        return new Schema(
                tables.stream().map(replace).toList(),
                views.stream().map(replace).toList());
    }

    private Stream<Relation.ForeignKey> findReferences(Relation parent) {
        return tables.stream()
                .flatMap(table -> table.foreignKeys().stream())
                .filter(key -> key.parentName().equals(parent.name()));
    }
}
