package io.lockstep.gateway.query;

import io.lockstep.gateway.session.Session;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.plan.LockingQuery;
import java.util.List;

/** A {@link LockingQuery} with the executable forms of its plans. It belongs to one event loop. */
public record PreparedLockingQuery(
        Catalog catalog,
        LockingQuery definition,
        PreparedQuery bounds,
        PreparedQuery candidates,
        PreparedQuery recheckOne,
        PreparedQuery recheckMany) {
    public PreparedLockingQuery(Catalog catalog, LockingQuery definition) {
        this(
                catalog,
                definition,
                new PreparedQuery(catalog, definition.bounds()),
                new PreparedQuery(catalog, definition.candidates()),
                new PreparedQuery(catalog, definition.recheckOne()),
                new PreparedQuery(catalog, definition.recheckMany()));
    }

    /** Locks the rows of the result in the session's transaction, and returns them. */
    public LoopFuture<List<Object[]>> execute(Session session, Object[] parameters) {
        return new LockingRead(session, this, parameters).start();
    }
}
