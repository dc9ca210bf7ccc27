package io.lockstep.sql.catalog;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import io.lockstep.sql.Identifiers;
import io.lockstep.sql.expression.Expression;
import java.util.Set;

/**
 * The functions whose implementation under an earlier {@link FeatureVersion} this release no longer has. Whatever they
 * computed must be computed again. See journal/design/stored-definitions.md.
 */
public final class SqlSemantics {
    /**
     * Element i has the names or signatures of the functions whose results changed between the versions i and i + 1. The
     * changes of version 2 are absent, because their implementations have signatures of their own.
     */
    private static final ImmutableList<ImmutableSet<String>> CHANGED_FUNCTIONS =
            ImmutableList.of(Identifiers.splitWords("""
            ~ ~* !~ !~* substring(text,text)
            regexp_match regexp_replace regexp_split_to_array quote_ident format encode array_to_string to_char timezone
            ->(jsonb,int4) ->>(jsonb,int4)
            """));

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
