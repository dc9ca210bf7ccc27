package io.lockstep.sql.catalog;

/** A named object. Its id is never reused and doubles as its PostgreSQL OID. */
public interface CatalogObject {
    /** The id of an object in a {@link CatalogChange}, until applying the change assigns the real one. */
    int UNASSIGNED_ID = 0;

    int id();

    String name();
}
