package io.lockstep.gateway.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.lane.Lane;
import io.lockstep.gateway.session.Session;
import io.lockstep.pgwire.SessionMemory;
import io.lockstep.protocol.cluster.ClusterMetadata;
import io.lockstep.protocol.cluster.ClusterView;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.stream.Frame;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.protocol.stream.Subscription;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.work.Computation;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.Grant;
import io.lockstep.sql.catalog.Privilege;
import io.lockstep.sql.executor.RowPage;
import io.lockstep.sql.executor.RowSource;
import io.lockstep.sql.plan.Command;
import io.lockstep.sql.plan.FeedPlan;
import io.lockstep.sql.plan.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The endless rows of one SUBSCRIBE. A client that stops reading withholds credit, and so delays nobody else. */
public final class ChangeFeed implements RowSource, StreamSubscriber.Listener {
    private static final long PROGRESS_INTERVAL_NANOS = SECONDS.toNanos(1);
    private static final long METADATA_TIMEOUT_NANOS = SECONDS.toNanos(30);
    private static final long NO_CUT = -1;
    private static final long NO_DATAFLOW = -1;
    private static final String SNAPSHOT_HINT = "Subscribe without AFTER to get a new snapshot.";
    private static final SqlError RELATION_CHANGED = new SqlError(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a subscribed relation was altered, truncated or dropped")
            .withHint(SNAPSHOT_HINT);

    private record PageRequest(Consumer<RowPage> onPage, Consumer<SqlError> onError) {}

    private record OpenStream(Subscription subscription, FeedDecoder decoder) {}

    private final Session session;
    private final Lane lane;
    private final SessionMemory.Allocation queueMemory;
    private final Command.Subscribe command;
    private final FeedPlan plan;
    private final FeedDecoder.RowFormat format;
    private final List<Grant> requiredGrants;
    private final StreamSubscriber subscriber;
    private final List<Cancellable> listeners;
    private final long startNanos;
    private Cancellable progressTimer = Cancellable.NONE;
    private @Nullable OpenStream stream;

    /** Decodes the first queued frame into {@link #decodedRows}. */
    private @Nullable Cancellable decoding;

    private @Nullable List<Object[]> decodedRows;
    private @Nullable PageRequest request;
    private @Nullable SqlError failure;
    private long dataflowId = NO_DATAFLOW;
    private long checkedCatalogVersion;

    /** Whether an open transaction has changed the relation. Its commit ends the feed, and its rollback resumes it. */
    private boolean isSuspended;

    /** {@link #NO_CUT} while a cut is partly delivered. */
    private long completedCut = NO_CUT;

    /** Whether changes were delivered after the last progress row. */
    private boolean hasUnconfirmedRows;

    private boolean hasReportedProgress;
    private boolean isProgressDue = true;
    private boolean isClosed;

    /** Starts a feed of relations of {@code catalog}. A cut must already cover the session's token. */
    public ChangeFeed(Session session, Catalog catalog, Command.Subscribe command) {
        if (command.afterCut() != null && command.afterCut() <= NO_CUT) {
            throw new SqlException(SqlState.SNAPSHOT_TOO_OLD, "cut " + command.afterCut() + " does not exist")
                    .withHint(SNAPSHOT_HINT);
        }
        this.session = session;
        this.command = command;
        lane = session.lane();
        queueMemory = session.connection().memory().createAllocation("the queued changes of a feed");
        plan = requireNonNull(FeedPlan.find(catalog, command.relationIds()));
        format = FeedDecoder.RowFormat.create(plan, catalog, session.settings().timeZone());
        requiredGrants = command.relationIds().stream()
                .map(id -> new Grant(id, Grant.Operation.SELECT))
                .toList();
        checkedCatalogVersion = catalog.version();
        startNanos = lane.loop().nowNanos();
        ClusterView cluster = lane.cluster();
        subscriber = new StreamSubscriber(lane.runtime().network(), lane.number(), cluster);
        listeners = List.of(
                cluster.addCutListener(lane.loop(), this::deliverRows),
                cluster.addMetadataListener(lane.loop(), this::deliverRows));
        lane.controller()
                .openChangeFeed(
                        session.sessionId(),
                        command.relationIds(),
                        Objects.requireNonNullElse(command.afterCut(), NO_CUT))
                .addCallbacks(this::onOpened, cause -> fail(Futures.toSqlError(cause)));
        scheduleProgress();
    }

    public List<ResultColumn> getColumns() {
        return Stream.concat(FeedDecoder.LEADING_COLUMNS.stream(), format.columns().stream())
                .toList();
    }

    @Override
    public void fetch(Consumer<RowPage> onPage, Consumer<SqlError> onError) {
        session.connection().drain(() -> {
            request = new PageRequest(onPage, onError);
            deliverRows();
        });
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            progressTimer.cancel();
            if (decoding != null) {
                decoding.cancel();
            }
            listeners.forEach(Cancellable::cancel);
            subscriber.close();
            queueMemory.release();
            releaseDataflow();
        }
    }

    @Override
    public void onFramesAvailable() {
        countQueuedFrames();
        deliverRows();
    }

    @Override
    public void onPositionNotRetained() {
        fail(new SqlError(SqlState.SNAPSHOT_TOO_OLD, "the subscriber fell behind the retained changes")
                .withHint(SNAPSHOT_HINT));
    }

    private void onOpened(long openedDataflowId) {
        dataflowId = openedDataflowId;
        if (isClosed) {
            releaseDataflow();
        }
        deliverRows();
    }

    private void releaseDataflow() {
        if (dataflowId != NO_DATAFLOW) {
            lane.controller().closeChangeFeed(session.sessionId(), dataflowId, hasReportedProgress);
        }
    }

    private void fail(SqlError error) {
        failure = error;
        deliverRows();
    }

    private void scheduleProgress() {
        progressTimer = lane.loop().schedule(PROGRESS_INTERVAL_NANOS, () -> {
            scheduleProgress();
            isProgressDue = true;
            deliverRows();
        });
    }

    /** Frames arrive even while the client does not read, so a feed that does not fit stops receiving at once. */
    private void countQueuedFrames() {
        try {
            queueMemory.resize(
                    stream == null || isClosed ? 0 : stream.subscription().getQueuedBytes());
        } catch (SqlException e) {
            failure = e.error();
            requireNonNull(stream).subscription().close();
            stream = null;
            queueMemory.release();
        }
    }

    private void deliverRows() {
        PageRequest pending = request;
        if (pending == null || isClosed) {
            return;
        }
        List<Object[]> rows = List.of();
        try {
            rows = failure == null ? readRows() : rows;
        } catch (SqlException e) {
            failure = e.error();
        }
        if (failure != null) {
            request = null;
            pending.onError().accept(failure);
        } else if (!rows.isEmpty()) {
            request = null;
            pending.onPage().accept(new RowPage(rows, false));
        }
    }

    private List<Object[]> readRows() {
        // The metadata that is read after a cut includes all DDL up to that cut.
        long latestCut = lane.cluster().latestCut().number();
        OpenStream open = validateAndOpen(lane.cluster().metadata());
        List<Object[]> rows = new ArrayList<>();
        if (open == null) {
            return rows;
        }
        Frame frame;
        while (!isSuspended
                && rows.isEmpty()
                && (frame = open.subscription().peek()) != null
                && frame.cut() <= latestCut) {
            List<Object[]> frameRows = tryDecodeRows(open.decoder(), frame);
            if (frameRows == null) {
                break;
            }
            open.subscription().poll();
            queueMemory.resize(open.subscription().getQueuedBytes());
            open.decoder().checkErrorRows(frame);
            rows.addAll(frameRows);
            completedCut = frame.isLast() ? frame.cut() : NO_CUT;
            session.token().addCut(frame.cut());
            hasUnconfirmedRows |= !rows.isEmpty();
            // The last frame of a cut can be empty. Its progress row must still precede the rows of the next cut.
            if (hasUnconfirmedRows && frame.isLast()) {
                break;
            }
        }
        if ((isProgressDue || hasUnconfirmedRows) && completedCut != NO_CUT) {
            hasUnconfirmedRows = false;
            isProgressDue = false;
            hasReportedProgress = true;
            rows.add(open.decoder().createProgressRow(completedCut));
        }
        return rows;
    }

    /** Returns the rows of the first queued frame, or null while a computation decodes them. */
    private @Nullable List<Object[]> tryDecodeRows(FeedDecoder decoder, Frame frame) {
        if (decoding != null) {
            List<Object[]> rows = decodedRows;
            decodedRows = null;
            decoding = rows == null ? decoding : null;
            return rows;
        }
        List<Object[]> rows = WorkMeter.tryWithinBudget(() -> decoder.decodeRows(frame));
        if (rows == null) {
            decoding = Computation.start(
                    lane.loop(),
                    () -> decoder.decodeRows(frame),
                    result -> {
                        decodedRows = result;
                        deliverRows();
                    },
                    cause -> fail(Futures.toSqlError(cause)));
        }
        return rows;
    }

    /** Returns the stream, or null until the dataflow appears in {@code metadata}. */
    private @Nullable OpenStream validateAndOpen(ClusterMetadata metadata) {
        Catalog catalog = metadata.catalog();
        if (catalog.version() != checkedCatalogVersion) {
            session.checkAccess(Privilege.READ, requiredGrants, "SUBSCRIBE");
            isSuspended = !isRelationUnchangedIn(catalog);
            if (isSuspended && !isRelationUnchangedIn(catalog.revertProvisional(catalog.tableLocks()))) {
                throw new SqlException(RELATION_CHANGED);
            }
        }
        checkedCatalogVersion = catalog.version();
        Dataflow dataflow = metadata.dataflows().get(dataflowId);
        if (dataflow == null && (stream != null || lane.loop().nowNanos() - startNanos > METADATA_TIMEOUT_NANOS)) {
            throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the dataflow of the change feed has stopped")
                    .withHint("Subscribe AFTER the last completed cut.");
        }
        if (dataflow != null && stream == null) {
            stream = openStream(dataflow.definition());
        }
        return stream;
    }

    private boolean isRelationUnchangedIn(Catalog catalog) {
        FeedPlan current = FeedPlan.find(catalog, command.relationIds());
        return current != null
                && plan.relations().equals(current.relations())
                && plan.matches(current.getName(), current.plan());
    }

    private OpenStream openStream(DataflowDefinition definition) {
        StreamId streamId = StreamId.ofViewPartition(dataflowId, 0, definition.projectorPartitions());
        Supplier<List<Integer>> producers =
                () -> lane.cluster().metadata().getProjectorNodeIds(dataflowId, streamId.producerPartition());
        long afterCut = Objects.requireNonNullElse(
                command.afterCut(), definition.startCut().number() - 1);
        return new OpenStream(
                subscriber.subscribe(streamId, afterCut, producers, this), new FeedDecoder(definition, format));
    }
}
