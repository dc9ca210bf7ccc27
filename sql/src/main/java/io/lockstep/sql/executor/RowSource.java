package io.lockstep.sql.executor;

import io.lockstep.sql.SqlError;
import java.util.List;
import java.util.function.Consumer;

/** An asynchronous, paged stream of rows, used on one event loop. */
public interface RowSource {
    /** Requests the next page. One callback runs, possibly before this returns. At most one request is pending. */
    void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError);

    /** Releases the source, possibly before its last page. Repeated calls have no effect. */
    default void close() {}

    static RowSource of(List<Object[]> rows) {
        return (onPage, _) -> onPage.accept(new RowPage(rows, true));
    }
}
