package io.lockstep.gateway.statement;

import io.lockstep.runtime.memory.LruCache;
import io.lockstep.sql.type.SqlType;
import java.util.List;

/** The recently used statements of one event loop, by text and declared parameter types. */
public final class StatementCache {
    /** The syntax, plans and evaluators of a statement, which grow with its text. See journal/large-catalogs.md. */
    private static final int BYTES_PER_STATEMENT = 2048;

    private static final int BYTES_PER_CHARACTER = 32;

    private record Key(String sql, List<SqlType> declaredTypes) {
        long estimateBytes() {
            return BYTES_PER_STATEMENT + (long) BYTES_PER_CHARACTER * sql.length();
        }
    }

    private final LruCache<Key, ParsedStatement> statements;
    private final long maxStatementBytes;

    public StatementCache(long maxBytes) {
        statements = new LruCache<>(maxBytes, (key, _) -> key.estimateBytes());
        maxStatementBytes = maxBytes / 2;
    }

    public ParsedStatement parse(String sql, List<SqlType> declaredTypes) {
        Key key = new Key(sql, declaredTypes);
        return key.estimateBytes() > maxStatementBytes
                ? new ParsedStatement(sql, declaredTypes)
                : statements.computeIfAbsent(key, absent -> new ParsedStatement(absent.sql, absent.declaredTypes));
    }
}
