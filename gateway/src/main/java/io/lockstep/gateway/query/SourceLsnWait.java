package io.lockstep.gateway.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.gateway.session.Session;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.expression.ComparisonOperator;
import io.lockstep.sql.expression.Expression;
import io.lockstep.sql.plan.Plan;
import io.lockstep.sql.plan.Plans;
import io.lockstep.sql.type.SqlType;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One call of {@code lockstep.wait_for_lsn}. The follower commits its position together with the rows. Reading that position by its
 * key adds the commit to the session's token, so that later reads of views wait for it too.
 */
final class SourceLsnWait {
    private static final String TABLE_NAME = Namespace.toStoredName("lockstep_follow", "progress");
    private static final Pattern LSN_SYNTAX = Pattern.compile("(\\p{XDigit}{1,8})/(\\p{XDigit}{1,8})");
    private static final long MAX_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

    private final Session session;
    private final String lsnText;
    private final long lsn;
    private final long deadlineNanos;
    private long pollIntervalNanos = MILLISECONDS.toNanos(1);

    SourceLsnWait(Session session, String lsnText) {
        this.session = session;
        this.lsnText = lsnText;
        lsn = parseLsn(lsnText);
        deadlineNanos = session.lane().loop().nowNanos() + session.settings().waitTimeoutNanos();
    }

    LoopFuture<Void> awaitLsn() {
        Catalog catalog = session.transaction().getCatalog();
        Table table = catalog.findTable(TABLE_NAME);
        if (table == null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "this cluster does not follow a PostgreSQL server");
        }
        Plan scan = new Plan.TableScan(table, List.of(table.getShardKeyColumn(), table.findColumn("applied_lsn")));
        Expression isSourceRow = new Expression.Comparison(
                ComparisonOperator.EQUAL,
                Plans.getColumnReferences(scan).getFirst(),
                new Expression.Literal("source", SqlType.TEXT));
        return new PreparedQuery(catalog, new Plan.Filter(scan, isSourceRow))
                .collectRows(session, new Object[0])
                .thenCompose(rows -> {
                    String appliedLsn = rows.isEmpty() ? "0/0" : (String) rows.getFirst()[1];
                    // After a cutover the table is no longer followed, and the source has no later transaction.
                    return !table.isFollowed() || Long.compareUnsigned(parseLsn(appliedLsn), lsn) >= 0
                            ? LoopFuture.DONE
                            : pollAgain(appliedLsn);
                });
    }

    private LoopFuture<Void> pollAgain(String appliedLsn) {
        if (session.transaction().isolation().getHeldSnapshot() != null) {
            throw new SqlException(
                            SqlState.SERIALIZATION_FAILURE,
                            "LSN " + lsnText + " is newer than the cut that this transaction holds")
                    .withHint("Call lockstep.wait_for_lsn before BEGIN.");
        }
        if (session.lane().loop().nowNanos() >= deadlineNanos) {
            throw new SqlException(
                    SqlState.LOCK_NOT_AVAILABLE,
                    "timed out waiting for LSN " + lsnText + ": the follower has applied " + appliedLsn);
        }
        pollIntervalNanos = Math.min(2 * pollIntervalNanos, MAX_POLL_INTERVAL_NANOS);
        return session.sleep(pollIntervalNanos).thenCompose(_ -> awaitLsn());
    }

    private static long parseLsn(String text) {
        Matcher matcher = LSN_SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new SqlException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "an LSN has the form 16/B374D848, but is \"" + text + "\"");
        }
        return Long.parseLong(matcher.group(1), 16) << Integer.SIZE | Long.parseLong(matcher.group(2), 16);
    }
}
