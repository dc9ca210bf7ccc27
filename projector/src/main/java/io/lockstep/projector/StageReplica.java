package io.lockstep.projector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.lockstep.projector.compiler.CompiledStage;
import io.lockstep.projector.compiler.OperatorResources;
import io.lockstep.projector.input.InputUnavailableException;
import io.lockstep.projector.input.ShardSet;
import io.lockstep.projector.input.TableInput;
import io.lockstep.projector.operator.EncodedChange;
import io.lockstep.projector.operator.Operator;
import io.lockstep.projector.operator.StepContext;
import io.lockstep.projector.stage.RowReceiver;
import io.lockstep.projector.stage.Stage;
import io.lockstep.projector.stage.StageId;
import io.lockstep.projector.stage.ViewChangeRelay;
import io.lockstep.projector.state.StageState;
import io.lockstep.projector.state.StoreUpdate;
import io.lockstep.protocol.Service;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.protocol.cluster.DataflowDefinition;
import io.lockstep.protocol.stream.StreamId;
import io.lockstep.protocol.stream.StreamSubscriber;
import io.lockstep.protocol.stream.Subscription;
import io.lockstep.protocol.transfer.CheckpointDownload;
import io.lockstep.runtime.Address;
import io.lockstep.sql.catalog.Table;
import io.lockstep.storage.StorageException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one stage running on this node. If the stage cannot continue, it reports why and copies a sibling's checkpoint;
 * if no sibling can continue either, the controller rebuilds the dataflow.
 */
final class StageReplica implements OperatorResources {
    private static final Logger LOG = LoggerFactory.getLogger(StageReplica.class);
    private static final long COPY_RETRY_NANOS = MILLISECONDS.toNanos(500);

    private final StageId id;
    private final DataflowDefinition definition;
    private final CompiledStage compiled;
    private final ProjectorServices services;
    private Stage stage;
    private TableInput tables;
    private volatile Status status;
    private boolean isRunning;
    private boolean isCopying;
    private @Nullable Runnable onDeleted;
    private int copyAttemptCount;

    /** What other threads may read. */
    record Status(
            Stage stage,
            TableInput tables,
            long durableCut,
            @Nullable String failure) {}

    StageReplica(DataflowDefinition definition, int partition, CompiledStage compiled, ProjectorServices services) {
        this.id = new StageId(definition.id(), partition, compiled.index());
        this.definition = definition;
        this.compiled = compiled;
        this.services = services;
        startStage();
    }

    StageId id() {
        return id;
    }

    Status status() {
        return status;
    }

    boolean hasDurableCheckpoint() {
        return status.durableCut() >= definition.startCut().number();
    }

    void requestCheckpoint(long firstNeededCut) {
        stage.requestCheckpoint(firstNeededCut);
    }

    /** Returns what to run once a flush that starts now has finished, or null if this stage needs none. */
    @Nullable
    Runnable prepareFlush() {
        long writtenCut = stage.getWrittenCheckpointCut();
        if (writtenCut <= status.durableCut()) {
            return null;
        }
        return () -> publishStatus(Math.max(writtenCut, status.durableCut()), status.failure());
    }

    /** Stops the stage and deletes its stored state. */
    void delete(Runnable onFinished) {
        onDeleted = onFinished;
        stopStage();
        if (!isCopying) {
            StoreUpdate update = new StoreUpdate();
            update.deletePrefix(id.toPrefix());
            services.stages().writer().write(update, onFinished);
        }
    }

    @Override
    public int partition() {
        return id.partition();
    }

    @Override
    public StepContext context() {
        return stage;
    }

    @Override
    public StageState state() {
        return stage.state();
    }

    @Override
    public Operator openTable(Table table, int[] columns) {
        return tables.addSource(table, columns);
    }

    @Override
    public Operator openExchange(int producerStage, int columnCount) {
        return stage.addInput(new RowReceiver(stage, subscribeToStage(producerStage), columnCount));
    }

    @Override
    public Operator openRelay(int producerStage, Consumer<EncodedChange> sink) {
        return stage.addInput(new ViewChangeRelay(stage, subscribeToStage(producerStage), sink));
    }

    @Override
    public Consumer<EncodedChange> viewOutput() {
        return stage::writeViewChange;
    }

    private List<Subscription> subscribeToStage(int producerStage) {
        return IntStream.range(0, definition.projectorPartitions())
                .mapToObj(producer -> subscribe(new StreamId(definition.id(), producerStage, producer, id.partition())))
                .toList();
    }

    private Subscription subscribe(StreamId streamId) {
        var listener = new StreamSubscriber.Listener() {
            @Override
            public void onFramesAvailable() {
                services.stages().scheduler().wake(stage);
            }

            @Override
            public void onPositionNotRetained() {
                onFailure(new InputUnavailableException(
                        streamId + " no longer has the cut after " + stage.completedCut()));
            }
        };
        return services.subscriber()
                .subscribe(
                        streamId,
                        stage.completedCut(),
                        () -> services.getReplicaNodeIds(definition.id(), streamId.producerPartition()),
                        listener);
    }

    private void startStage() {
        Cut startCut = definition.startCut();
        stage = new Stage(
                id, startCut.number(), compiled.routing().apply(id.partition()), services.stages(), this::onFailure);
        var shards = new ShardSet(id.partition(), definition.projectorPartitions(), startCut.shardCount());
        tables = new TableInput(stage, services.shardInputs(), shards, startCut);
        stage.addInput(tables);
        stage.start(compiled.factory().apply(this));
        isRunning = true;
        status = new Status(stage, tables, stage.completedCut(), null);
    }

    private void stopStage() {
        if (isRunning) {
            isRunning = false;
            stage.close();
        }
    }

    private void publishStatus(long durableCut, @Nullable String failure) {
        status = new Status(stage, tables, durableCut, failure);
    }

    private void onFailure(RuntimeException cause) {
        if (cause instanceof StorageException) {
            services.onStoreFailure().accept(cause);
        } else if (status.failure() == null) {
            LOG.warn(
                    "{} of {} cannot continue after cut {}",
                    id,
                    definition.relationName(),
                    stage.completedCut(),
                    cause);
            publishStatus(status.durableCut(), Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
            services.loop().execute(() -> {
                stopStage();
                services.stages().writer().runAfterPendingWrites(this::copyFromSibling);
            });
        }
    }

    private void copyFromSibling() {
        if (onDeleted != null) {
            return;
        }
        List<Integer> siblings = services.getReplicaNodeIds(definition.id(), id.partition()).stream()
                .filter(nodeId -> nodeId != services.nodeId())
                .toList();
        if (siblings.isEmpty()) {
            onCopyFinished(false);
            return;
        }
        isCopying = true;
        Address sibling = Service.PROJECTOR.addressOn(siblings.get(copyAttemptCount++ % siblings.size()));
        CheckpointDownload.start(
                services.rpc(),
                sibling,
                services.stages().store(),
                id.toPrefix(),
                stage.completedCut() + 1,
                this::onCopyFinished);
    }

    private void onCopyFinished(boolean isComplete) {
        isCopying = false;
        if (onDeleted != null) {
            delete(onDeleted);
        } else if (isComplete) {
            startStage();
            LOG.info("{} resumes from a sibling's checkpoint at cut {}", id, stage.completedCut());
        } else {
            services.loop().schedule(COPY_RETRY_NANOS, this::copyFromSibling);
        }
    }
}
