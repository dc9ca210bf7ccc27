package io.lockstep.gateway.write;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.gateway.transaction.ShardCall;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.protocol.shard.ReportedChange;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.packed.MeteredRows;
import io.lockstep.sql.plan.GlobalConstraints;
import io.lockstep.storage.PackedRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Enforces the {@link GlobalConstraints} of one write on the changes that its shards report. See docs/constraints.md. */
final class ConstraintEnforcer {
    /** The decoded changes, their entries and their keys. */
    private static final int HEAP_BYTES_PER_CHANGE = 400;

    private static final int HEAP_BYTES_PER_REPORTED_BYTE = 4;

    private final Catalog catalog;
    private final GlobalConstraints constraints;
    private final Map<Integer, GlobalIndex> indexesById = new HashMap<>();

    ConstraintEnforcer(Catalog catalog, GlobalConstraints constraints) {
        this.catalog = catalog;
        this.constraints = constraints;
    }

    /** Takes the reports from {@code calls}, which have succeeded. Returns the calls that the statement has gained and not sent yet. */
    LoopFuture<List<ShardCall>> enforceOnCalls(Session session, List<ShardCall> calls) {
        return enforceOnCalls(session, calls, UnaryOperator.identity());
    }

    /** Like {@link #enforceOnCalls(Session, List)}, for the changes that {@code editor} makes of the reported ones. */
    LoopFuture<List<ShardCall>> enforceOnCalls(
            Session session, List<ShardCall> calls, UnaryOperator<List<ReportedChange>> editor) {
        if (constraints.isEmpty()) {
            return LoopFuture.completedFuture(List.of());
        }
        List<byte[]> reports = calls.stream().map(ShardCall::takeReportedRows).toList();
        SessionMemory.Allocation memory =
                session.connection().memory().createAllocation("the changes that a constraint depends on");
        return Futures.call(() -> {
                    memory.resize(reports.stream()
                            .mapToLong(ConstraintEnforcer::estimateHeapBytes)
                            .sum());
                    return SessionWork.compute(
                            session,
                            () -> Multimaps.index(editor.apply(decodeReports(reports)), ReportedChange::tableId));
                })
                .thenCompose(changes ->
                        session.transaction().isolation().runUnrestricted(() -> enforceOnChanges(session, changes)))
                .whenComplete((_, _) -> memory.release());
    }

    private static long estimateHeapBytes(byte[] report) {
        return (long) HEAP_BYTES_PER_CHANGE * PackedRows.splitLazily(report).size()
                + (long) HEAP_BYTES_PER_REPORTED_BYTE * report.length;
    }

    private List<ReportedChange> decodeReports(List<byte[]> reports) {
        return reports.stream()
                .flatMap(report -> PackedRows.decodeLazily(report, MeteredRows::decodeRow).stream())
                .map(row -> {
                    WorkMeter.chargeWork(HEAP_BYTES_PER_CHANGE);
                    return ReportedChange.fromRow(row, constraints);
                })
                .toList();
    }

    private LoopFuture<List<ShardCall>> enforceOnChanges(
            Session session, ListMultimap<Integer, ReportedChange> changesByTableId) {
        List<ShardCall> entryCalls = new ArrayList<>();
        ReferentialActions actions = new ReferentialActions(session);
        return Futures.forEach(changesByTableId.keySet(), tableId -> {
                    GlobalConstraints.ReportedTable table =
                            requireNonNull(constraints.tablesById().get(tableId));
                    List<ReportedChange> changes = changesByTableId.get(tableId);
                    return Futures.forEach(table.indexes(), index -> updateEntries(session, index, changes, entryCalls))
                            .thenCompose(_ -> actions.addChanges(catalog, tableId, table.references(), changes))
                            .thenCompose(_ -> Futures.forEach(
                                    table.uniqueReferences(),
                                    key -> actions.addChildren(
                                            catalog, new GlobalConstraints.Reference(tableId, key), changes)));
                })
                .thenCompose(_ -> actions.run())
                .thenApply(_ -> entryCalls);
    }

    GlobalIndex getIndex(Index index) {
        return indexesById.computeIfAbsent(index.id(), _ -> new GlobalIndex(catalog, index));
    }

    private LoopFuture<Void> updateEntries(
            Session session, Index index, List<ReportedChange> changes, List<ShardCall> calls) {
        GlobalIndex entries = getIndex(index);
        return DeferredEntries.isDeferred(session, index)
                ? SessionWork.compute(session, () -> entries.computeNetCounts(changes))
                        .thenAccept(netCounts -> DeferredEntries.deferChanges(
                                session, catalog.getTable(index.relationId()), index, netCounts))
                : entries.enqueueChanges(session, () -> entries.computeNetCounts(changes))
                        .thenAccept(calls::addAll);
    }
}
