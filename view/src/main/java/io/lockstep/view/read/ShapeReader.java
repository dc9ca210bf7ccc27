package io.lockstep.view.read;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.MergedCuts;
import io.lockstep.protocol.view.CutPreference;
import io.lockstep.protocol.view.LagPolicy;
import io.lockstep.protocol.view.LocalViews;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.ViewMessage.Reason;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.codec.ByteWriter;
import io.lockstep.sql.SqlException;
import io.lockstep.view.table.IndexTables;
import io.lockstep.view.table.IndexTables.Availability;
import io.lockstep.view.table.PartitionKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes one {@link ReadShape} on one event loop: it finds the replica and chooses the cut. */
final class ShapeReader implements LocalViews.LocalRead {
    /** The outcome of {@link #resolve}. */
    sealed interface Resolution {}

    record ReadableCut(ReadProgram program, IndexTables tables, long cut) implements Resolution {}

    record Unreadable(Reason reason) implements Resolution {}

    /** The outcome can change when {@code tables} serve {@code cut}, or with the metadata. */
    record Behind(@Nullable IndexTables tables, long cut) implements Resolution {}

    /** A read does not wait for a replica that is further behind than this, unless its siblings are too. */
    private static final long MAX_AWAITED_LAG_MICROS = MILLISECONDS.toMicros(100);

    private static final long MIN_WAIT_MICROS = MILLISECONDS.toMicros(10);

    private final ReadShape shape;
    private final PublicationWaiters waiters;
    private final ReadService service;
    private final GuardedReader reader;
    private long metadataVersion = -1;
    private @Nullable Dataflow dataflow;
    private @Nullable ReadProgram program;
    private @Nullable ReadableCut lastReadable;
    private @Nullable IndexTables[] tablesByPartition = {};

    ShapeReader(ReadShape shape, ReadService service, GuardedReader reader, PublicationWaiters waiters) {
        this.shape = shape;
        this.waiters = waiters;
        this.service = service;
        this.reader = reader;
    }

    /** Compiles the shape now instead of at its first read. Returns false if this node lacks {@code partition}. */
    boolean tryCompile(int partition) {
        IndexTables tables = service.replicas.findTables(new PartitionKey(shape.dataflowId(), partition));
        if (tables != null) {
            program = new ReadProgram(tables.getLayout(), shape);
        }
        return tables != null;
    }

    @Override
    public @Nullable Page tryRead(
            ReadRequest request, CutPreference preference, boolean acceptsLag, ByteWriter output) {
        return resolve(request, preference, acceptsLag) instanceof ReadableCut readable
                ? tryRead(readable, request, output)
                : null;
    }

    @Nullable
    Page tryRead(ReadableCut readable, ReadRequest request, ByteWriter output) {
        try {
            return service.readPage(reader, readable, request, output);
        } catch (SqlException rowError) {
            if (rowError.error().equals(MergedCuts.SKIPPED_CUT_ERROR)) {
                return null;
            }
            throw rowError;
        } catch (RuntimeException failure) {
            service.replicas.reportCorruption(readable.tables(), failure);
            return null;
        }
    }

    @Override
    public @Nullable LoopFuture<Boolean> awaitCut(ReadRequest request, boolean acceptsLag, long timeoutNanos) {
        return resolve(request, CutPreference.NONE, acceptsLag) instanceof Behind behind
                        && !lagsBeyond(behind, LagPolicy.MIN_FAR_LAG_NANOS)
                ? awaitCut(behind, acceptsLag, timeoutNanos)
                : null;
    }

    boolean lagsBeyond(Behind behind, long maxLagNanos) {
        return behind.tables != null
                && MICROSECONDS.toNanos(service.cluster.computeLagMicros(behind.tables.getPublishedCut()))
                        > maxLagNanos;
    }

    /** Returns null if too many reads wait. The wait also ends when the replica would lag if it published nothing. */
    @Nullable
    LoopFuture<Boolean> awaitCut(Behind behind, boolean acceptsLag, long timeoutNanos) {
        if (waiters.isFull()) {
            return null;
        }
        long lagMicros = acceptsLag || behind.tables == null
                ? 0
                : service.cluster.computeLagMicros(behind.tables.getPublishedCut());
        long waitMicros = Math.clamp(MAX_AWAITED_LAG_MICROS - lagMicros, MIN_WAIT_MICROS, MAX_AWAITED_LAG_MICROS);
        return waiters.awaitCut(behind.tables, behind.cut, Math.min(timeoutNanos, MICROSECONDS.toNanos(waitMicros)));
    }

    /** Returns whether the replica of {@code partition} is so far behind that a read should prefer a sibling. */
    boolean isLagging(int partition) {
        refreshDataflow();
        IndexTables tables = dataflow == null ? null : findTables(partition);
        return tables != null
                && tables.getAvailability() == Availability.CURRENT
                && service.cluster.computeLagMicros(tables.getPublishedCut()) > MAX_AWAITED_LAG_MICROS;
    }

    Resolution resolve(ReadRequest request, CutPreference preference, boolean acceptsLag) {
        // The metadata is known to describe only the cuts up to one that was read before it.
        long knownCut = service.cluster.latestCut().number();
        refreshDataflow();
        if (dataflow == null) {
            return request.cut() > knownCut ? new Behind(null, request.cut()) : new Unreadable(Reason.UNAVAILABLE);
        }
        if (request.cut() >= dataflow.retiredAtCut()
                || (request.isExactCut() && request.cut() <= knownCut && !dataflow.isReadableAt(request.cut()))) {
            return new Unreadable(Reason.RETIRED);
        }
        IndexTables tables = findTables(request.partition());
        Availability availability = tables == null ? Availability.CLOSED : tables.getAvailability();
        if (tables == null || availability == Availability.CATCHING_UP || availability == Availability.CLOSED) {
            return new Unreadable(Reason.UNAVAILABLE);
        }
        Resolution resolution = chooseCut(dataflow, tables, request, preference, knownCut);
        if (!acceptsLag
                && request.cut() > tables.getPublishedCut()
                && service.cluster.computeLagMicros(tables.getPublishedCut()) > MAX_AWAITED_LAG_MICROS) {
            return new Unreadable(Reason.LAGGING);
        }
        boolean isTooStale = availability == Availability.LAGGING && !acceptsLag && !request.isExactCut();
        return isTooStale && resolution instanceof ReadableCut ? new Unreadable(Reason.LAGGING) : resolution;
    }

    private Resolution chooseCut(
            Dataflow current, IndexTables tables, ReadRequest request, CutPreference preference, long knownCut) {
        long newestCut = Math.min(tables.getPublishedCut(), Math.min(knownCut, current.retiredAtCut() - 1));
        MergedCuts merged = current.mergedCuts();
        long cut = request.cut();
        if (!request.isExactCut()) {
            long oldestCut = Math.max(cut, Math.max(current.activeFromCut(), tables.getHorizon()));
            long preferredCut = Math.min(findPreferredCut(preference), newestCut);
            cut = Math.max(merged.roundUp(oldestCut), merged.roundDown(preferredCut));
        } else if (merged.roundUp(cut) != cut) {
            // An open span may still end at this cut.
            return merged.roundUp(cut) == MergedCuts.OPEN
                    ? new Behind(tables, MergedCuts.OPEN)
                    : new Unreadable(Reason.EXPIRED);
        }
        if (cut > newestCut) {
            return cut >= current.retiredAtCut() && current.state() == Dataflow.State.RETIRED
                    ? new Unreadable(Reason.RETIRED)
                    : new Behind(tables, cut >= current.retiredAtCut() ? Long.MAX_VALUE : cut);
        }
        if (!tables.retainsCut(cut)) {
            return new Unreadable(Reason.EXPIRED);
        }
        if (program == null) {
            program = new ReadProgram(tables.getLayout(), shape);
        }
        if (lastReadable == null || lastReadable.cut != cut || !lastReadable.tables.equals(tables)) {
            lastReadable = new ReadableCut(program, tables, cut);
        }
        return lastReadable;
    }

    private long findPreferredCut(CutPreference preference) {
        long cut = service.replicas.getPreferredCut(preference.spansNodes());
        List<ReadableReplicas.LaggingReplica> laggingReplicas = service.replicas.listLaggingReplicas();
        for (int i = 0; i < laggingReplicas.size(); i++) {
            ReadableReplicas.LaggingReplica replica = laggingReplicas.get(i);
            if (replica.dataflowId() != shape.dataflowId() && preference.includesDataflow(replica.dataflowId())) {
                cut = Math.min(cut, replica.tables().getPublishedCut());
            }
        }
        return cut;
    }

    private void refreshDataflow() {
        ClusterMetadata metadata = service.cluster.metadata();
        if (metadata.version() != metadataVersion) {
            metadataVersion = metadata.version();
            lastReadable = null;
            dataflow = metadata.dataflows().get(shape.dataflowId());
            tablesByPartition =
                    new IndexTables[dataflow == null ? 0 : dataflow.definition().viewPartitions()];
        }
    }

    private @Nullable IndexTables findTables(int partition) {
        IndexTables tables = tablesByPartition[partition];
        if (tables == null || tables.getAvailability() == Availability.CLOSED) {
            tables = service.replicas.findTables(new PartitionKey(shape.dataflowId(), partition));
            tablesByPartition[partition] = tables;
        }
        return tables;
    }
}
