package io.lockstep.gateway.statement;

import io.lockstep.sql.type.SqlType;
import java.util.LinkedHashMap;
import java.util.List;

/** The recently used statements of one event loop, by text and declared parameter types. */
public final class StatementCache {
    /** Roughly bounds the memory of the cached plans, which grows with the length of their text. */
    private static final long MAX_WEIGHT = 256 << 10;

    private static final int ENTRY_WEIGHT = 128;

    private record Key(String sql, List<SqlType> declaredTypes) {}

    private final LinkedHashMap<Key, ParsedStatement> statements = new LinkedHashMap<>(16, 0.75f, true);
    private long weight;

    public ParsedStatement parse(String sql, List<SqlType> declaredTypes) {
        if (sql.length() > MAX_WEIGHT / 4) {
            return new ParsedStatement(sql, declaredTypes);
        }
        Key key = new Key(sql, declaredTypes);
        ParsedStatement statement = statements.get(key);
        if (statement == null) {
            statement = new ParsedStatement(sql, declaredTypes);
            statements.put(key, statement);
            weight += ENTRY_WEIGHT + sql.length();
            while (weight > MAX_WEIGHT) {
                weight -=
                        ENTRY_WEIGHT + statements.pollFirstEntry().getKey().sql.length();
            }
        }
        return statement;
    }
}
