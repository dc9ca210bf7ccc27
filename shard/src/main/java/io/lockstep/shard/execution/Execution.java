package io.lockstep.shard.execution;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lockstep.protocol.shard.Fence;
import io.lockstep.protocol.shard.Operation;
import io.lockstep.protocol.shard.StatementOptions;
import io.lockstep.protocol.shard.StatementResult;
import io.lockstep.runtime.memory.MemoryLimitException;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the statements of one request against a transaction's write set. It touches nothing else that is mutable, so it
 * can run on any thread. A failed statement is undone and ends the run. It can be reused for another request.
 */
public final class Execution implements RowTask {
    private static final Logger LOG = LoggerFactory.getLogger(Execution.class);

    /** Smaller buffers are bounded by the number of threads, because they live only during a run. */
    private static final long MAX_UNCOUNTED_BUFFER_BYTES = 3 << 20;

    /** A result is encoded in chunks, and then copied. */
    private static final int HEAP_BYTES_PER_RESULT_BYTE = 2;

    private final RandomGenerator secretRandom;
    private final StatementContext context = new StatementContext(this);
    private final RowWriter rowWriter = new RowWriter(this, context);
    private RemoteReferences remoteReferences = new RemoteReferences(context);
    private int shardId;
    private int shardCount;

    private Operation.@Nullable Execute operation;
    private List<CompiledPlan> plans = List.of();
    private @Nullable WriteSet writeSet;
    private List<WriteSet> joinedWriteSets = List.of();
    private List<Fence> fences = List.of();
    private long randomSeed;
    private @Nullable RandomGenerator random;
    private int firstStatementIndex;
    private List<StatementResult> results = List.of();
    private @Nullable SqlError error;
    private long resultBytes;
    private long memoryAllowanceBytes;
    private boolean countsBuffers;
    private long requiredBytes;
    private boolean isFinished;
    private boolean mayHaveRemovedParents;

    public Execution(RandomGenerator secretRandom) {
        this.secretRandom = secretRandom;
    }

    /** Starts a request. Nothing may use this object for the previous one any more. */
    public void start(
            int shardId,
            int shardCount,
            Operation.Execute operation,
            List<CompiledPlan> plans,
            WriteSet writeSet,
            long randomSeed) {
        checkState(this.operation == null, "the execution has not been cleared");
        this.shardId = shardId;
        this.shardCount = shardCount;

        this.operation = operation;
        this.plans = plans;
        this.writeSet = writeSet;
        this.randomSeed = randomSeed;
        firstStatementIndex = writeSet.statementCount();
        results = new ArrayList<>(plans.size());
        resultBytes = 0;
        requiredBytes = 0;
        isFinished = false;
        setMemoryAllowance(Long.MAX_VALUE, /* includesBuffers= */ false);
    }

    /** Makes a commit request add the writes of {@code writeSets} after its own statements. They must not change meanwhile. */
    public void joinWriteSets(List<WriteSet> writeSets) {
        joinedWriteSets = writeSets;
    }

    /** Sets whether a parent row may have been removed by changes that the run does not see, and that no fence of another transaction reveals. */
    public void setMayHaveRemovedParents(boolean isPossible) {
        mayHaveRemovedParents = isPossible;
    }

    boolean mayHaveRemovedParents() {
        return mayHaveRemovedParents;
    }

    /** Drops all references to the request. */
    public void clear() {
        fences = List.of();
        joinedWriteSets = List.of();
        operation = null;
        plans = List.of();
        writeSet = null;
        random = null;
        results = List.of();
        error = null;
        remoteReferences.retainStatements(0);
        if (remoteReferences.hasLargeBuffers()) {
            remoteReferences = new RemoteReferences(context);
        }
    }

    /** Limits the heap in later runs, for the whole write set, the results and, if {@code includesBuffers}, the rows read. */
    public void setMemoryAllowance(long byteCount, boolean includesBuffers) {
        memoryAllowanceBytes = byteCount;
        countsBuffers = includesBuffers;
    }

    /** Returns a lower bound for the allowance with which a run can finish. */
    public long getRequiredBytes() {
        return requiredBytes;
    }

    public long getResultBytes() {
        return resultBytes;
    }

    /** Returns whether a run has returned true. */
    public boolean isFinished() {
        return isFinished;
    }

    /**
     * Runs all statements from the first.
     *
     * @return false if {@code source} threw {@link WouldBlockException} or the memory allowance did not suffice, in which
     *     case run it again on another source or with more memory
     */
    @Override
    public boolean run(RowReader source) {
        truncate(0);
        writeSet().startRun(source, memoryAllowanceBytes);
        fences = List.of();
        resultBytes = 0;
        try {
            runStatements(requireNonNull(operation));
        } catch (WouldBlockException e) {
            truncate(0);
            return false;
        } catch (SqlException e) {
            failAt(results.size(), e.error());
        } catch (StorageException | MemoryLimitException e) {
            throw e;
        } catch (RuntimeException e) {
            // Only the write set has changed, so a defect in one statement need not stop the node.
            LOG.error("Statement {} of a request on shard {} failed", results.size(), shardId, e);
            failAt(
                    results.size(),
                    new SqlError(SqlState.INTERNAL_ERROR, "internal error on shard " + shardId + ": " + e));
        } finally {
            context.clear();
            writeSet().finishRun();
        }
        isFinished = true;
        return true;
    }

    private void runStatements(Operation.Execute request) {
        for (int index = 0; index < plans.size(); index++) {
            Operation.Call call = request.calls().get(index);
            writeSet().startStatement();
            context.setParameters(call.parameters(), call.parametersOffset(), call.parametersLength());
            plans.get(index).run(call, context);
            results.add(context.takeResult());
        }
        if (commits()) {
            checkState(!writeSet().hasOpenStatement(), "commit within a statement");
            if (!joinedWriteSets.isEmpty()) {
                writeSet().startStatement();
                joinedWriteSets.forEach(joined -> writeSet().addWritesOf(joined, shardId));
            }
            writeSet().prepareCommit();
        }
    }

    /** Ends a run whose expressions were cancelled. */
    public void abort(SqlError cause) {
        failAt(results.size(), cause);
        isFinished = true;
    }

    /** Undoes the request's statements from {@code statementIndex} on, and makes that one fail with {@code cause}. */
    public void failAt(int statementIndex, SqlError cause) {
        truncate(statementIndex);
        error = cause;
    }

    private void truncate(int statementCount) {
        writeSet().rollbackTo(firstStatementIndex + statementCount);
        while (results.size() > statementCount) {
            results.removeLast();
        }
        remoteReferences.retainStatements(statementCount);
    }

    public List<StatementResult> results() {
        return results;
    }

    public @Nullable SqlError error() {
        return error;
    }

    /** Returns the parent rows on other shards that the successful statements need, in statement order. */
    public RemoteReferences remoteReferences() {
        return remoteReferences;
    }

    /** Returns the fences that the statements request. */
    public List<Fence> getFences() {
        return fences;
    }

    void addFence(Fence fence) {
        fences = Stream.concat(fences.stream(), Stream.of(fence)).toList();
    }

    boolean commits() {
        return requireNonNull(operation).mode() == Operation.Mode.COMMIT;
    }

    void addResultBytes(int byteCount) {
        resultBytes += byteCount;
        SizeLimit.RESULT.check(resultBytes);
        checkAllowance(0);
    }

    /** Throws {@link WouldBlockException} unless the allowance has room for {@code byteCount} of rows that a statement holds. */
    void checkBufferBytes(long byteCount) {
        if (byteCount > MAX_UNCOUNTED_BUFFER_BYTES && countsBuffers) {
            checkAllowance(byteCount);
        }
    }

    private void checkAllowance(long bufferBytes) {
        long heapBytes = bufferBytes
                + HEAP_BYTES_PER_RESULT_BYTE * resultBytes
                + writeSet().estimateHeapBytes();
        if (heapBytes > memoryAllowanceBytes) {
            requiredBytes = heapBytes;
            throw new WouldBlockException();
        }
    }

    int shardId() {
        return shardId;
    }

    int shardCount() {
        return shardCount;
    }

    List<byte[]> shardKeys() {
        return requireNonNull(operation).shardKeys();
    }

    StatementOptions options() {
        return requireNonNull(operation).options();
    }

    WriteSet writeSet() {
        return requireNonNull(writeSet);
    }

    RowWriter rowWriter() {
        return rowWriter;
    }

    RandomGenerator random() {
        if (random == null) {
            random = new SplittableRandom(randomSeed);
        }
        return random;
    }

    RandomGenerator secretRandom() {
        return secretRandom;
    }
}
