package io.lockstep.gateway.statement;

import io.lockstep.runtime.memory.LruCache;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The recently used statements of one event loop, by text and declared parameter types. */
public final class StatementCache {
    /** The syntax, plans and evaluators of a statement, which grow with its text. See journal/design/large-catalogs.md. */
    private static final int BYTES_PER_STATEMENT = 2048;

    private static final int BYTES_PER_CHARACTER = 32;

    private record Key(String sql, List<SqlType> declaredTypes) {
        long estimateBytes() {
            return StatementCache.estimateBytes(1, sql.length());
        }
    }

    private final LruCache<Key, ParsedStatement> statements;
    private final long maxStatementBytes;

    public StatementCache(long maxBytes) {
        statements = new LruCache<>(maxBytes, (key, _) -> key.estimateBytes());
        maxStatementBytes = maxBytes / 2;
    }

    static long estimateBytes(int statementCount, long textLength) {
        return (long) BYTES_PER_STATEMENT * statementCount + BYTES_PER_CHARACTER * textLength;
    }

    @Nullable
    ParsedStatement find(String sql, List<SqlType> declaredTypes) {
        return isCacheable(sql) ? statements.get(new Key(sql, declaredTypes)) : null;
    }

    /** Returns the cached statement, or parses it. It may run in a computation. */
    public ParsedStatement parse(String sql, List<SqlType> declaredTypes) {
        ParsedStatement cached = WorkMeter.<@Nullable ParsedStatement>callOnLoop(() -> find(sql, declaredTypes));
        if (cached != null) {
            return cached;
        }
        ParsedStatement statement = new ParsedStatement(sql, declaredTypes);
        if (isCacheable(sql)) {
            WorkMeter.runOnLoop(() -> statements.put(new Key(sql, declaredTypes), statement));
        }
        return statement;
    }

    private boolean isCacheable(String sql) {
        return estimateBytes(1, sql.length()) <= maxStatementBytes;
    }
}
