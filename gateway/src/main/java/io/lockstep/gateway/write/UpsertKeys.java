package io.lockstep.gateway.write;

import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.expression.Expressions;
import io.lockstep.sql.packed.PackedExpression;
import io.lockstep.sql.plan.WritePlan;
import io.lockstep.storage.KeyCodec;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds duplicate input rows of one {@code per_key} ON CONFLICT DO UPDATE, before any key commits. A shard sees only the
 * duplicates within one transaction, and a bulk write takes many.
 */
final class UpsertKeys {
    /** The set then takes 32 MiB, and two distinct keys have equal hashes in one such statement of 4 million. */
    private static final int MAX_ROW_COUNT = 3_000_000;

    private final PackedExpression[] keyColumns;
    private final LongOpenHashSet keyHashes = new LongOpenHashSet();

    private final boolean isDuplicateAlwaysError;

    private UpsertKeys(List<Expression> keyColumns, boolean isDuplicateAlwaysError) {
        this.keyColumns = PackedExpression.compileAll(keyColumns);
        this.isDuplicateAlwaysError = isDuplicateAlwaysError;
    }

    /** Returns null unless {@code plan} is an upsert whose conflict key is determined by its parameters. */
    static @Nullable UpsertKeys create(Table table, WritePlan plan) {
        if (!(plan instanceof WritePlan.Insert insert)
                || insert.onConflict() == null
                || insert.onConflict().assignments().isEmpty()) {
            return null;
        }
        List<Integer> ordinals = insert.onConflict().getArbiterColumns(table);
        List<Expression> keyColumns =
                ordinals.stream().map(insert.values()::get).toList();
        return keyColumns.stream().anyMatch(Expressions::isVolatile)
                ? null
                : new UpsertKeys(
                        keyColumns,
                        insert.onConflict().condition().equals(Expressions.TRUE)
                                && !plan.mayChangeColumns(table, ordinals));
    }

    /** If false, the first of two duplicates may skip the existing row or change its key, which only the shard sees. */
    boolean isDuplicateAlwaysError() {
        return isDuplicateAlwaysError;
    }

    /** Records the result of {@link #computeKeyHash}, and returns whether an earlier row had it. */
    boolean addKey(OptionalLong keyHash) {
        boolean isDuplicate = keyHash.isPresent() && !keyHashes.add(keyHash.getAsLong());
        if (keyHashes.size() > MAX_ROW_COUNT) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "ON CONFLICT DO UPDATE takes at most " + MAX_ROW_COUNT + " rows per statement");
        }
        return isDuplicate;
    }

    /** Returns the hash of a row's conflict key, unless that has a null. It may run off the loop. */
    OptionalLong computeKeyHash(KeyContext context) {
        for (PackedExpression column : keyColumns) {
            if (column.evaluate(context.parameters(), context) == null) {
                return OptionalLong.empty();
            }
        }
        return OptionalLong.of(KeyCodec.hash(context.encodeKey(keyColumns)));
    }

    long estimateBytes() {
        return (long) Long.BYTES * HashCommon.arraySize(keyHashes.size(), Hash.DEFAULT_LOAD_FACTOR);
    }
}
