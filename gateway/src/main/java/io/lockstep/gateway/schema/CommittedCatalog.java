package io.lockstep.gateway.schema;

import static java.util.Objects.requireNonNull;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.CatalogChange;
import io.lockstep.sql.catalog.Sequence;
import io.lockstep.sql.catalog.TableLock;
import io.lockstep.sql.system.SystemCatalog;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A catalog without the provisional changes of other transactions, as system views and catalog functions show it.
 *
 * @param committingLock the lock of a transaction whose rows may already be visible, although {@code catalog} omits its changes
 * @param nextCatalog {@code catalog} with the changes of such transactions
 */
public record CommittedCatalog(Catalog catalog, @Nullable TableLock committingLock, Catalog nextCatalog) {
    /** The statement can start again once {@link #committingLock} is released. */
    public static final SqlError COMMIT_PENDING =
            new SqlError(SqlState.SERIALIZATION_FAILURE, "another transaction is committing a change of this relation");

    /** Omits the changes of {@code locks}. Those of a private catalog are outdated, so nothing waits for them. */
    public static CommittedCatalog create(Catalog source, List<TableLock> locks, boolean isPrivate) {
        Catalog committed = source.revertProvisional(locks);
        TableLock committing = locks.stream()
                .filter(lock -> !isPrivate && lock.commitPoint() != null)
                .findFirst()
                .orElse(null);
        if (committing == null) {
            return new CommittedCatalog(committed, null, committed);
        }
        Catalog next = source;
        for (TableLock lock : locks) {
            next = lock.commitPoint() == null
                    ? next.revertProvisional(List.of(lock))
                    : next.apply(new CatalogChange.ConfirmProvisional(lock.ownerId()));
        }
        return new CommittedCatalog(committed, committing, next);
    }

    /** Returns the rows of a view of {@link SystemCatalog}. Fails with {@link #COMMIT_PENDING} if a running commit changes them. */
    public List<Object[]> getRows(List<String> searchPath, String viewName) {
        List<Object[]> rows = readRows(catalog, searchPath, viewName);
        if (committingLock != null
                && !Arrays.deepEquals(
                        rows.toArray(),
                        readRows(nextCatalog, searchPath, viewName).toArray())) {
            throw new SqlException(COMMIT_PENDING);
        }
        return rows;
    }

    /** Like {@link #getRows}, for the sequences. */
    public List<Sequence> listSequences() {
        List<Sequence> sequences = List.copyOf(catalog.sequences());
        if (committingLock != null && !sequences.equals(List.copyOf(nextCatalog.sequences()))) {
            throw new SqlException(COMMIT_PENDING);
        }
        return sequences;
    }

    /** Calls a function of {@link SystemCatalog}. Fails with {@link #COMMIT_PENDING} if a running commit decides its result. */
    public @Nullable Object callFunction(List<String> searchPath, String name, Object[] arguments) {
        if (committingLock != null
                && !Objects.equals(
                        findResult(catalog, searchPath, name, arguments),
                        findResult(nextCatalog, searchPath, name, arguments))) {
            throw new SqlException(COMMIT_PENDING);
        }
        return new SystemCatalog(catalog).callFunction(searchPath, name, arguments);
    }

    private static List<Object[]> readRows(Catalog catalog, List<String> searchPath, String viewName) {
        return requireNonNull(new SystemCatalog(catalog).getRows(searchPath, viewName), viewName);
    }

    /** Returns the value of a function, or its error. */
    private static @Nullable Object findResult(
            Catalog catalog, List<String> searchPath, String name, Object[] arguments) {
        try {
            return new SystemCatalog(catalog).callFunction(searchPath, name, arguments);
        } catch (SqlException e) {
            return e.error();
        }
    }
}
