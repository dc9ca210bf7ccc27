package io.lockstep.projector;

import static io.lockstep.protocol.cluster.ReplicaFailures.SLOW_STEP_SECONDS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.projector.compiler.CompiledStage;
import io.lockstep.projector.compiler.OperatorResources;
import io.lockstep.projector.input.ShardSet;
import io.lockstep.projector.input.TableInput;
import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.ValueTooLargeException;
import io.lockstep.projector.stage.ExchangeReceiver;
import io.lockstep.projector.stage.InputUnavailableException;
import io.lockstep.projector.stage.RowReceiver;
import io.lockstep.projector.stage.Stage;
import io.lockstep.projector.stage.StageCheckpoint;
import io.lockstep.projector.stage.StageId;
import io.lockstep.projector.stage.ViewChangeRelay;
import io.lockstep.projector.state.StageState;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.Dataflow;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.cluster.ReplicaFailures;
import io.lockstep.protocol.cluster.ReplicaProgress;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.protocol.stream.Subscription;
import io.lockstep.protocol.transfer.CheckpointDownload;
import io.lockstep.protocol.transfer.CheckpointServer;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.memory.MemoryLimitException;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.StorageException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one stage running on this node. If the stage cannot continue, it reports why, drops its state and copies a
 * sibling's checkpoint; if no sibling can continue either, the controller rebuilds the dataflow.
 */
final class StageReplica implements OperatorResources {
    private static final Logger LOG = LoggerFactory.getLogger(StageReplica.class);
    private static final long COPY_RETRY_NANOS = MILLISECONDS.toNanos(500);

    private final StageId id;
    private final DataflowDefinition definition;
    private final CompiledStage compiled;
    private final ProjectorServices services;
    private final RetryBackoff backoff = new RetryBackoff();

    /** Null while the stage does not run, which frees its operators. */
    private @Nullable Stage stage;

    private @Nullable TableInput tables;
    private volatile Status status = new Status(null, null, ReplicaProgress.NO_CUT, null);
    private volatile boolean isCopying;
    private @Nullable Runnable onDeleted;
    private int copyAttemptCount;

    /** A sibling's checkpoint must have reached this cut to get past the failure. */
    private long minimumCopiedCut;

    /** What other threads may read. */
    record Status(
            @Nullable Stage stage,
            @Nullable TableInput tables,
            long durableCut,
            @Nullable SqlError failure) {
        long getCompletedCut() {
            return stage == null ? ReplicaProgress.NO_CUT : stage.completedCut();
        }
    }

    StageReplica(DataflowDefinition definition, int partition, CompiledStage compiled, ProjectorServices services) {
        this.id = new StageId(definition.id(), partition, compiled.index());
        this.definition = definition;
        this.compiled = compiled;
        this.services = services;
        minimumCopiedCut = definition.startCut().number();
        startStage();
    }

    StageId id() {
        return id;
    }

    Status status() {
        return status;
    }

    /** Returns whether a download of a sibling's checkpoint is queued or running. Thread-safe. */
    boolean isCopying() {
        return isCopying;
    }

    /** Returns whether subscribers read the output of this stage. */
    boolean isFeedOutput() {
        return definition.isChangeFeed()
                && id.toStreamId(0)
                        .equals(StreamId.ofViewPartition(definition.id(), 0, definition.projectorPartitions()));
    }

    boolean hasDurableCheckpoint() {
        return status.durableCut() >= definition.startCut().number();
    }

    void requestCheckpoint(long firstNeededCut) {
        if (stage != null) {
            stage.requestCheckpoint(firstNeededCut);
        }
    }

    /** Reports a step of an active dataflow that has run for so long that a rebuild may finish earlier. */
    void reportSlowStep() {
        if (stage == null || stage.hasFailed()) {
            return;
        }
        boolean isSlow = stage.getStepRunningNanos() > SECONDS.toNanos(SLOW_STEP_SECONDS)
                && isActive()
                && !stage.isInitialStep();
        publishStatus(
                status.durableCut(),
                isSlow ? ReplicaFailures.createSlowStep(stage.completedCut() + 1, SLOW_STEP_SECONDS) : null);
    }

    /** Returns what to run once a flush that starts now has finished, or null if this stage needs none. */
    @Nullable
    Runnable prepareFlush() {
        Stage flushed = stage;
        long writtenCut = flushed == null ? ReplicaProgress.NO_CUT : flushed.getWrittenCheckpointCut();
        if (writtenCut <= status.durableCut()) {
            return null;
        }
        return () -> {
            if (Objects.equals(stage, flushed)) {
                publishStatus(Math.max(writtenCut, status.durableCut()), status.failure());
            }
        };
    }

    /** Stops the stage and deletes its stored state. */
    void delete(Runnable onFinished) {
        onDeleted = onFinished;
        long spilledBytes = stopStage();
        if (!isCopying) {
            services.stages().writer().deletePrefix(id.toPrefix(), spilledBytes, onFinished);
        }
    }

    @Override
    public int partition() {
        return id.partition();
    }

    @Override
    public Stage context() {
        return requireNonNull(stage);
    }

    @Override
    public StageState state() {
        return context().state();
    }

    @Override
    public Operator openTable(Table table, int[] usedColumns) {
        return requireNonNull(tables).addSource(table, usedColumns);
    }

    @Override
    public Operator openExchange(int producerStage) {
        return context()
                .addInput(
                        new RowReceiver(context(), definition.projectorPartitions(), createSubscriber(producerStage)));
    }

    @Override
    public Operator openRelay(int producerStage, Consumer<EncodedChange> sink) {
        return context()
                .addInput(new ViewChangeRelay(
                        context(), definition.projectorPartitions(), createSubscriber(producerStage), sink));
    }

    @Override
    public Operator sortInitialChanges(
            Function<Consumer<EncodedChange>, Operator> inputFactory, Consumer<EncodedChange> sink) {
        return context().createInitialSort(inputFactory, sink);
    }

    @Override
    public Consumer<EncodedChange> viewOutput() {
        return context()::writeViewChange;
    }

    private ExchangeReceiver.Subscriber createSubscriber(int producerStage) {
        return (producer, onFramesAvailable) ->
                subscribe(new StreamId(definition.id(), producerStage, producer, id.partition()), onFramesAvailable);
    }

    private Subscription subscribe(StreamId streamId, Runnable onFramesAvailable) {
        Stage consumer = context();
        var listener = new StreamSubscriber.Listener() {
            @Override
            public void onFramesAvailable() {
                onFramesAvailable.run();
            }

            @Override
            public void onPositionNotRetained() {
                onFailure(new InputUnavailableException(
                        streamId + " no longer has the cut after " + consumer.completedCut()));
            }
        };
        return services.subscriber()
                .subscribe(
                        streamId,
                        consumer.completedCut(),
                        () -> services.getReplicaNodeIds(definition.id(), streamId.producerPartition()),
                        listener);
    }

    private void startStage() {
        Cut startCut = definition.startCut();
        try {
            if (StageCheckpoint.read(services.stages().store(), id) == null) {
                // Shards may still have that history, but hundreds of dataflows that replay it at once never finish.
                if (startCut.number()
                        < services.cluster().metadata().retainedCut().number()) {
                    throw new InputUnavailableException(
                            "it has no checkpoint, and its start cut " + startCut.number() + " has expired");
                }
                // A copy costs far less than repeating a finished build and all cuts since.
                if (isActive() && copyAttemptCount < listLiveSiblings().size()) {
                    copyFromSibling();
                    return;
                }
            }
            stage = new Stage(
                    id,
                    compiled.depth(),
                    definition,
                    compiled.routing().apply(id.partition()),
                    services.stages(),
                    this::onFailure);
            if (definition.hasInlineLongValues()) {
                stage.state().markInlineLongValues();
            }
            var shards = new ShardSet(id.partition(), definition.projectorPartitions(), startCut.shardCount());
            tables = stage.addInput(new TableInput(stage, services.shardInputs(), shards, startCut));
            stage.start(compiled.factory().apply(this));
            publishStatus(stage.completedCut(), null);
        } catch (RuntimeException | StackOverflowError e) {
            onFailure(e);
        }
    }

    /** Returns how much the unfinished step has spilled. */
    private long stopStage() {
        Stage stopped = stage;
        if (stopped == null) {
            return 0;
        }
        stage = null;
        tables = null;
        stopped.close();
        return stopped.getSpilledBytes();
    }

    private void publishStatus(long durableCut, @Nullable SqlError failure) {
        status = new Status(stage, tables, durableCut, failure);
    }

    /** Drops the stage and its stored state, which may be the cause, in a later task. */
    private void onFailure(Throwable cause) {
        if (stage != null && !stage.markFailed()) {
            return;
        }
        minimumCopiedCut = stage == null ? definition.startCut().number() : stage.completedCut() + 1;
        if (stage == null && cause instanceof InputUnavailableException) {
            // Every replica that a move adds starts like this.
            LOG.info("Copying {} of {}: {}", id, definition.relationName(), cause.getMessage());
        } else {
            LOG.warn(
                    "Dropping {} of {}, which cannot compute cut {}",
                    id,
                    definition.relationName(),
                    minimumCopiedCut,
                    cause);
        }
        status = new Status(
                null,
                null,
                ReplicaProgress.NO_CUT,
                cause instanceof ValueTooLargeException || cause instanceof MemoryLimitException
                        ? new SqlError(SqlState.OUT_OF_MEMORY, requireNonNull(cause.getMessage()))
                        : ReplicaFailures.convert(cause));
        if (cause instanceof StorageException storageFailure) {
            services.onStoreFailure().accept(storageFailure);
        }
        EventLoop loop = services.loop();
        loop.execute(() -> {
            if (onDeleted == null) {
                services.stages()
                        .writer()
                        .deletePrefix(
                                id.toPrefix(),
                                stopStage(),
                                () -> loop.schedule(
                                        backoff.computeNextDelayNanos(loop.nowNanos()), this::copyFromSibling));
            }
        });
    }

    private void copyFromSibling() {
        if (onDeleted != null) {
            return;
        }
        isCopying = true;
        var _ = services.downloads().reserveWhenAvailable(CheckpointServer.PAGE_BYTES, services.loop(), page -> {
            downloadCheckpoint(isComplete -> {
                page.release();
                onCopyFinished(isComplete);
            });
        });
    }

    private void downloadCheckpoint(Consumer<Boolean> onFinished) {
        // An attempt on a node that is down would delay the queued downloads by its timeouts.
        List<Integer> liveSiblings = listLiveSiblings();
        List<Integer> siblings = liveSiblings.isEmpty() ? listSiblings() : liveSiblings;
        if (siblings.isEmpty() || onDeleted != null) {
            onFinished.accept(false);
            return;
        }
        Address sibling = Service.PROJECTOR.addressOn(siblings.get(copyAttemptCount++ % siblings.size()));
        CheckpointDownload.start(
                services.rpc(), sibling, services.stages().store(), id.toPrefix(), minimumCopiedCut, onFinished);
    }

    private void onCopyFinished(boolean isComplete) {
        if (isComplete && onDeleted == null) {
            LOG.info("{} resumes from a sibling's checkpoint", id);
            startStage();
        }
        isCopying = false;
        if (onDeleted != null) {
            delete(onDeleted);
        } else if (!isComplete && status.failure() == null) {
            // It tries the next sibling, or else scans the tables.
            startStage();
        } else if (!isComplete) {
            services.loop().schedule(COPY_RETRY_NANOS, this::copyFromSibling);
        }
    }

    private List<Integer> listSiblings() {
        return services.getReplicaNodeIds(definition.id(), id.partition()).stream()
                .filter(nodeId -> nodeId != services.nodeId())
                .toList();
    }

    private List<Integer> listLiveSiblings() {
        return listSiblings().stream()
                .filter(services.cluster().metadata()::isLive)
                .toList();
    }

    private boolean isActive() {
        Dataflow dataflow = services.cluster().metadata().dataflows().get(definition.id());
        return dataflow != null && dataflow.state() == Dataflow.State.ACTIVE;
    }
}
