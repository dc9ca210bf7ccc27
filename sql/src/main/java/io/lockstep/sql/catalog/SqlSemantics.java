package io.lockstep.sql.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.expression.Expression;
import java.util.Set;

/**
 * Versions the meaning of SQL text. A catalog records the version under which its views, checks and defaults were bound,
 * and an upgrade binds them again. See journal/stored-definitions.md.
 */
public final class SqlSemantics {
    /**
     * Element i has the names or signatures of the functions whose results changed between the versions i and i + 1.
     * A release appends an element, which may be empty, if it changes the result of an immutable function or the binding
     * of any expression.
     */
    private static final ImmutableList<ImmutableSet<String>> CHANGED_FUNCTIONS =
            ImmutableList.of(Identifiers.splitWords("""
            ~ ~* !~ !~* substring(text,text)
            regexp_match regexp_replace regexp_split_to_array quote_ident format encode array_to_string to_char timezone
            ->(jsonb,int4) ->>(jsonb,int4)
            """));

    /** Version 0 is that of the releases up to 0.3.0. */
    public static final int VERSION = CHANGED_FUNCTIONS.size();

    private SqlSemantics() {}

    /** Returns whether {@code node} is a call that may have had another result under {@code version}. */
    public static boolean hasChangedSince(Expression node, int version) {
        return node instanceof Expression.Call call
                && CHANGED_FUNCTIONS.stream()
                        .skip(version)
                        .flatMap(Set::stream)
                        .anyMatch(name -> call.function().startsWith(name.endsWith(")") ? name : name + "("));
    }
}
