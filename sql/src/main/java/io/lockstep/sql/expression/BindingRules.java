package io.lockstep.sql.expression;

import io.lockstep.sql.type.SqlType;

/** What the binding of an expression takes from the catalog. */
public interface BindingRules {
    /** The rules of a catalog without declarations. */
    BindingRules DEFAULT = new BindingRules() {};

    /** Returns whether letter case covers all of Unicode, and not only ASCII. */
    default boolean foldsUnicodeCase() {
        return false;
    }

    /** Returns {@code type} with the current values of its enum, if it has one. */
    default SqlType attachEnumValues(SqlType type) {
        return type;
    }
}
