package io.lockstep.protocol.view.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.lockstep.protocol.Service;
import io.lockstep.protocol.view.CutPreference;
import io.lockstep.protocol.view.Page;
import io.lockstep.protocol.view.ReadRequest;
import io.lockstep.protocol.view.ReadShape;
import io.lockstep.protocol.view.ReplicaChecksum;
import io.lockstep.protocol.view.ReplicaId;
import io.lockstep.protocol.view.RowDigests;
import io.lockstep.protocol.view.RowEncoding;
import io.lockstep.protocol.view.SampledRow;
import io.lockstep.protocol.view.ViewMessage;
import io.lockstep.protocol.view.ViewMessage.Reason;
import io.lockstep.protocol.view.ViewMessage.VerifyStorage.Phase;
import io.lockstep.runtime.Address;
import io.lockstep.runtime.Cancellable;
import io.lockstep.runtime.EventLoop;
import io.lockstep.runtime.Message;
import io.lockstep.runtime.NodeRuntime;
import io.lockstep.runtime.codec.ByteReader;
import io.lockstep.runtime.codec.Codec;
import io.lockstep.runtime.memory.LargeArrays;
import io.lockstep.runtime.rpc.RpcEndpoint;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.storage.PackedRows;
import io.lockstep.storage.RowCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Inspects one specific replica through its ordinary read path. The caller holds a pin on the cut. Each operation ends
 * with exactly one callback.
 */
public final class ViewAuditClient {
    private static final long REPLICA_WAIT_NANOS = SECONDS.toNanos(1);
    private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);
    private static final int MAX_ATTEMPTS = 5;
    private static final int MAX_OVERLOADED_ATTEMPTS = 200;
    private static final long OVERLOAD_DELAY_NANOS = MILLISECONDS.toNanos(50);

    /** Reading this many rows takes about as long as one {@link ViewMessage.VerifyStorage}. */
    private static final int ROWS_PER_STORAGE_SLICE = 2048;

    private final RpcEndpoint rpc;
    private final EventLoop loop;
    private final int lane;

    public ViewAuditClient(NodeRuntime runtime, int lane) {
        this.lane = lane;
        loop = runtime.loop(lane);
        rpc = RpcEndpoint.bindClient(runtime.network(), lane);
    }

    /** Decides when an operation continues. */
    public interface Pacer {
        Pacer NONE = (_, nextStep) -> nextStep.run();

        /** Runs {@code nextStep} after a step that took about as long as reading {@code rowCount} rows. */
        void continueAfter(int rowCount, Runnable nextStep);
    }

    /** Digests every row that the replica serves at {@code cut}, in at most {@code maxRangeCount} concurrent key ranges. */
    public Cancellable computeDigests(
            ReplicaId replica,
            int columnCount,
            long cut,
            int bucketCount,
            int maxRangeCount,
            Pacer pacer,
            Consumer<RowDigests> onSuccess,
            Consumer<SqlError> onError) {
        RowDigests digests = RowDigests.createEmpty(bucketCount);
        Predicate<Page> addPage = page -> {
            // A large page is added on another thread.
            synchronized (digests) {
                for (ByteReader hashes = new ByteReader(page.rows()); hashes.hasRemaining(); ) {
                    digests.addRowHash(hashes.readLong());
                }
            }
            return true;
        };
        byte[] shape = encodeShape(replica, columnCount, new RowEncoding.RowHashes());
        Operation operation = new Operation(replica, pacer, onError);
        operation.sendRequest(new ViewMessage.FindSplitKeys(replica, maxRangeCount), response -> {
            List<byte[]> keys = ((ViewMessage.SplitKeys) response).keys();
            AtomicInteger remainingRangeCount = new AtomicInteger(keys.size() + 1);
            Scan scan = new Scan(operation, shape, addPage, () -> {
                if (remainingRangeCount.decrementAndGet() == 0) {
                    onSuccess.accept(digests);
                }
            });
            for (int range = 0; range <= keys.size(); range++) {
                byte[] from = range == 0 ? new byte[0] : keys.get(range - 1);
                byte[] to = range == keys.size() ? null : keys.get(range);
                readPages(
                        scan,
                        new ReadRequest(replica.partition(), from, to, false, 0, ReadRequest.NO_LIMIT, cut, true));
            }
        });
        return operation;
    }

    /** Returns at most {@code maxRows} of the rows in {@code buckets}. */
    public Cancellable readBucketRows(
            ReplicaId replica,
            int columnCount,
            long cut,
            RowEncoding.BucketRows buckets,
            int maxRows,
            Consumer<List<SampledRow>> onSuccess,
            Consumer<SqlError> onError) {
        List<SampledRow> rows = new ArrayList<>();
        SampledRow.Sampler sampler = new SampledRow.Sampler();
        PackedRows.RowDecoder<SampledRow> sampleRow = (bytes, offset, length) -> sampler.sampleRow(
                RowDigests.hashStoredRow(bytes, offset, length), () -> RowCodec.decode(bytes, offset, length));
        Predicate<Page> addPage = page -> {
            PackedRows.decodeLazily(page.rows(), sampleRow).stream()
                    .limit(maxRows - rows.size())
                    .forEach(rows::add);
            return rows.size() < maxRows;
        };
        byte[] shape = encodeShape(replica, columnCount, buckets);
        Operation operation = new Operation(replica, Pacer.NONE, onError);
        readPages(
                new Scan(operation, shape, addPage, () -> onSuccess.accept(rows)),
                ReadRequest.ofPartition(replica.partition(), cut));
        return operation;
    }

    /** Reports the first difference in what a digest does not read: the stored blocks, the directory and the cached values. */
    public Cancellable verifyStorage(
            ReplicaId replica,
            int maxConcurrency,
            Pacer pacer,
            Consumer<Optional<String>> onSuccess,
            Consumer<SqlError> onError) {
        Operation operation = new Operation(replica, pacer, onError);
        StorageCheck check = new StorageCheck(operation, onSuccess);
        for (int i = 0; i < maxConcurrency; i++) {
            check.startNextPhase();
        }
        return operation;
    }

    /** Passes null to {@code onDone} if the node does not answer in time. */
    public void fetchChecksums(int nodeId, long timeoutNanos, Consumer<@Nullable List<ReplicaChecksum>> onDone) {
        rpc.call(
                Service.VIEW.addressOn(nodeId),
                new ViewMessage.FetchChecksums(),
                timeoutNanos,
                response -> onDone.accept(((ViewMessage.Checksums) response).replicas()),
                () -> onDone.accept(null));
    }

    /** Makes the replica stop serving, discard its state and copy a sibling. Without one, the controller rebuilds. */
    public void quarantine(ReplicaId replica, Runnable onSuccess, Consumer<SqlError> onError) {
        new Call(replica, new ViewMessage.Quarantine(replica), _ -> onSuccess.run(), onError).send();
    }

    /** Requests to one replica, which all end with the first error or a cancellation. */
    private final class Operation implements Cancellable {
        private final ReplicaId replica;
        private final Pacer pacer;
        private final Consumer<SqlError> onError;
        private boolean isStopped;

        Operation(ReplicaId replica, Pacer pacer, Consumer<SqlError> onError) {
            this.replica = replica;
            this.pacer = pacer;
            this.onError = onError;
        }

        void sendRequest(ViewMessage request, Consumer<Message> onResponse) {
            if (!isStopped) {
                new Call(replica, request, unlessStopped(onResponse), this::fail).send();
            }
        }

        <T> Consumer<T> unlessStopped(Consumer<T> callback) {
            return value -> {
                if (!isStopped) {
                    callback.accept(value);
                }
            };
        }

        void fail(SqlError error) {
            if (!isStopped) {
                isStopped = true;
                onError.accept(error);
            }
        }

        @Override
        public void cancel() {
            isStopped = true;
        }
    }

    /** {@code addPage} returns whether more rows are needed. */
    private record Scan(Operation operation, byte[] shape, Predicate<Page> addPage, Runnable onEnd) {}

    private void readPages(Scan scan, ReadRequest request) {
        Operation operation = scan.operation();
        operation.sendRequest(
                new ViewMessage.Read(
                        scan.shape(), request, CutPreference.NONE, REPLICA_WAIT_NANOS, true, Long.MAX_VALUE),
                response -> {
                    Page page = ((ViewMessage.Rows) response).page();
                    Consumer<Boolean> onAdded = operation.unlessStopped(needsMoreRows -> {
                        ReadRequest next = page.next();
                        if (needsMoreRows && next != null) {
                            operation.pacer.continueAfter(page.rowCount(), () -> readPages(scan, next));
                        } else {
                            operation.pacer.continueAfter(page.rowCount(), () -> {});
                            scan.onEnd().run();
                        }
                    });
                    if (page.rows().length < LargeArrays.MIN_BYTES) {
                        onAdded.accept(scan.addPage().test(page));
                    } else {
                        loop.runBlocking(
                                () -> scan.addPage().test(page),
                                onAdded,
                                failure -> operation.fail(SqlException.convertFailure(failure, "cannot sample a row")));
                    }
                });
    }

    /** Runs the phases of a verification, and stops at the first difference. */
    private static final class StorageCheck {
        private final Operation operation;
        private final Consumer<Optional<String>> onSuccess;
        private final Queue<Phase> unstartedPhases = new ArrayDeque<>(List.of(Phase.values()));
        private int unfinishedCount = unstartedPhases.size();

        StorageCheck(Operation operation, Consumer<Optional<String>> onSuccess) {
            this.operation = operation;
            this.onSuccess = onSuccess;
        }

        void startNextPhase() {
            if (!unstartedPhases.isEmpty()) {
                verifySlice(unstartedPhases.remove(), 0);
            }
        }

        private void verifySlice(Phase phase, long position) {
            operation.sendRequest(new ViewMessage.VerifyStorage(operation.replica, phase, position), response -> {
                var result = (ViewMessage.StorageVerified) response;
                if (result.isEqual() && result.nextPosition() != 0) {
                    operation.pacer.continueAfter(
                            ROWS_PER_STORAGE_SLICE, () -> verifySlice(phase, result.nextPosition()));
                } else if (result.isEqual() && --unfinishedCount > 0) {
                    startNextPhase();
                } else {
                    operation.cancel();
                    onSuccess.accept(Optional.ofNullable(result.difference()));
                }
            });
        }
    }

    private static byte[] encodeShape(ReplicaId replica, int columnCount, RowEncoding encoding) {
        return Codec.of(ReadShape.class)
                .encode(new ReadShape(
                        replica.dataflowId(),
                        IntStream.range(0, columnCount).boxed().toList(),
                        encoding));
    }

    /** One request, repeated while it times out, or the replica has not reached the cut or lacks memory. */
    private final class Call {
        private final ReplicaId replica;
        private final ViewMessage request;
        private final Consumer<Message> onSuccess;
        private final Consumer<SqlError> onError;
        private int attemptCount;
        private int overloadCount;

        Call(ReplicaId replica, ViewMessage request, Consumer<Message> onSuccess, Consumer<SqlError> onError) {
            this.replica = replica;
            this.request = request;
            this.onSuccess = onSuccess;
            this.onError = onError;
        }

        void send() {
            attemptCount++;
            Address address = request instanceof ViewMessage.Read
                    ? Service.VIEW_READ.addressOn(replica.nodeId(), lane)
                    : Service.VIEW.addressOn(replica.nodeId());
            rpc.call(
                    address, request, CALL_TIMEOUT_NANOS, this::onResponse, () -> onDeclined(Reason.UNAVAILABLE, true));
        }

        private void onResponse(Message response) {
            switch (response) {
                case ViewMessage.Failed(SqlError error) -> onError.accept(error);
                case ViewMessage.Declined(Reason reason)
                when reason == Reason.OVERLOADED && overloadCount < MAX_OVERLOADED_ATTEMPTS -> {
                    overloadCount++;
                    attemptCount--;
                    loop.schedule(OVERLOAD_DELAY_NANOS, this::send);
                }
                case ViewMessage.Declined(Reason reason) -> onDeclined(reason, reason == Reason.BEHIND);
                default -> onSuccess.accept(response);
            }
        }

        private void onDeclined(Reason reason, boolean isRetryable) {
            if (isRetryable && attemptCount < MAX_ATTEMPTS) {
                send();
                return;
            }
            String subject = "partition %d of dataflow %d on node %d"
                    .formatted(replica.partition(), replica.dataflowId(), replica.nodeId());
            onError.accept(ReadErrors.create(
                    reason,
                    subject,
                    request instanceof ViewMessage.Read read ? read.request().cut() : 0));
        }
    }
}
