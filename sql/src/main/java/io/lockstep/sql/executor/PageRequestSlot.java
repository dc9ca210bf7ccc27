package io.lockstep.sql.executor;

import io.lockstep.sql.SqlError;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The pending {@link RowSource#fetch} of a source that reads ahead, and so may fail between two requests. */
public final class PageRequestSlot {
    private record Callbacks(Consumer<RowPage> onPage, Consumer<SqlError> onError) {}

    private @Nullable Callbacks callbacks;
    private @Nullable SqlError failure;

    /** Stores a request, or fails it at once after {@link #fail}. */
    public void setCallbacks(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        if (failure == null) {
            callbacks = new Callbacks(onPage, onError);
        } else {
            onError.accept(failure);
        }
    }

    public void cancel() {
        callbacks = null;
    }

    public boolean isWaiting() {
        return callbacks != null;
    }

    /** Answers the pending request, if there is one. */
    public void deliverPage(RowPage page) {
        Callbacks current = callbacks;
        callbacks = null;
        if (current != null) {
            current.onPage().accept(page);
        }
    }

    /** Fails the pending request and all later ones. */
    public void fail(SqlError error) {
        Callbacks current = callbacks;
        callbacks = null;
        failure = error;
        if (current != null) {
            current.onError().accept(error);
        }
    }
}
