package io.lockstep.sql.catalog;

/** What a user may do. Each privilege includes the earlier ones. */
public enum Privilege {
    READ,
    WRITE,
    ADMIN;

    public boolean includes(Privilege required) {
        return compareTo(required) >= 0;
    }
}
