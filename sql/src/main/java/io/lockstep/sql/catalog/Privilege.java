package io.lockstep.sql.catalog;

/** What a user may do in the whole database, besides its {@link Grant}s. Each privilege includes the earlier ones. */
public enum Privilege {
    NONE,
    READ,
    WRITE,
    ADMIN;

    public boolean includes(Privilege required) {
        return compareTo(required) >= 0;
    }
}
