package io.lockstep.sql.syntax;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import java.util.function.Supplier;

/** Bounds the depth of a recursion over one statement, so that no later pass over its trees overflows a stack. */
public final class NestingLimit {
    private static final int MAX_DEPTH = 150;

    private int depth;

    /** Runs {@code step} one level deeper. */
    public <T> T descend(Supplier<T> step) {
        checkDepth(++depth);
        try {
            return step.get();
        } finally {
            depth--;
        }
    }

    public static void checkDepth(int depth) {
        if (depth > MAX_DEPTH) {
            throw createError();
        }
    }

    public static SqlException createError() {
        return new SqlException(
                SqlState.STATEMENT_TOO_COMPLEX,
                "statement nests more than " + MAX_DEPTH + " levels of expressions, joins or queries");
    }
}
