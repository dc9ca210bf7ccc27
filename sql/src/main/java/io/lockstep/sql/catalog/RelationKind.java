package io.lockstep.sql.catalog;

import java.util.Locale;

/** The kinds of objects in the relation namespace. */
public enum RelationKind {
    TABLE,
    MATERIALIZED_VIEW,
    VIEW,
    INDEX,
    SEQUENCE;

    public static RelationKind of(CatalogObject relation) {
        return switch (relation) {
            case Table _ -> TABLE;
            case View view -> view.isPlain() ? VIEW : MATERIALIZED_VIEW;
            case Index _ -> INDEX;
            case Sequence _ -> SEQUENCE;
            default -> throw new IllegalArgumentException("not a relation: " + relation);
        };
    }

    /** Returns the keywords that name this kind in statements and command tags. */
    public String getKeywords() {
        return name().replace('_', ' ');
    }

    @Override
    public String toString() {
        return getKeywords().toLowerCase(Locale.ROOT);
    }
}
