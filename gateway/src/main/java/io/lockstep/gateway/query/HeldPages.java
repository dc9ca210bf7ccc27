package io.lockstep.gateway.query;

import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Joins the first pages of a result. A query that has sent no row can start over if its cut expires. */
public final class HeldPages implements RowSource {
    private final RowSource source;
    private List<Object[]> heldRows = new ArrayList<>();
    private long heldBytes;
    private boolean hasDeliveredPage;
    private @Nullable SqlError pendingError;

    public HeldPages(RowSource source) {
        this.source = source;
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        if (pendingError != null) {
            onError.accept(pendingError);
        } else if (hasDeliveredPage) {
            source.fetch(onPage, onError);
        } else {
            source.fetch(page -> addPage(page, onPage, onError), error -> addError(error, onPage, onError));
        }
    }

    @Override
    public void close() {
        heldRows = List.of();
        source.close();
    }

    private void addPage(RowPage page, Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        heldBytes += page.estimateBytes();
        boolean endsHolding = page.isLast() || heldBytes > Pager.MAX_HELD_BYTES;
        if (endsHolding && heldRows.isEmpty()) {
            // A copy would decode packed rows on the loop.
            hasDeliveredPage = true;
            onPage.accept(page);
            return;
        }
        heldRows.addAll(page.rows());
        if (endsHolding) {
            onPage.accept(takePage(page.isLast()));
        } else {
            fetch(onPage, onError);
        }
    }

    /** As in PostgreSQL, the rows before a failing one reach the client. */
    private void addError(SqlError error, Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        if (heldRows.isEmpty() || error.sqlState().equals(SqlState.SNAPSHOT_TOO_OLD)) {
            onError.accept(error);
        } else {
            pendingError = error;
            onPage.accept(takePage(false));
        }
    }

    private RowPage takePage(boolean isLast) {
        RowPage page = new RowPage(heldRows, isLast);
        heldRows = List.of();
        hasDeliveredPage = true;
        return page;
    }
}
