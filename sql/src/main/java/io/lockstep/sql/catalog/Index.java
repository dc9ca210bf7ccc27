package io.lockstep.sql.catalog;

import io.lockstep.sql.plan.SortKey;
import java.util.List;

/**
 * An index of a table or view. One in {@link Table#localIndexes()} is stored by the shards beside the rows; one in
 * {@link Catalog#indexes()} is maintained by a dataflow and is never unique.
 *
 * @param isConstraint whether it was declared as a UNIQUE constraint rather than by CREATE INDEX
 */
public record Index(int id, String name, int relationId, List<SortKey> keys, boolean isUnique, boolean isConstraint)
        implements CatalogObject {
    public List<Integer> getColumns() {
        return keys.stream().map(SortKey::column).toList();
    }

    public Index withName(String newName) {
        return new Index(id, newName, relationId, keys, isUnique, isConstraint);
    }

    Index withIds(int newId, int newRelationId) {
        return new Index(newId, name, newRelationId, keys, isUnique, isConstraint);
    }
}
