package io.lockstep.gateway.query;

import io.lockstep.gateway.async.Futures;
import io.lockstep.gateway.session.Session;
import io.lockstep.gateway.session.SessionWork;
import io.lockstep.protocol.activity.SessionStatus;
import io.lockstep.protocol.cluster.Cut;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.runtime.work.WorkMeter;
import io.lockstep.sql.SqlError;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.executor.WideRowMemory;
import io.lockstep.sql.expression.Evaluator;
import io.lockstep.sql.function.EvaluationContext;
import io.lockstep.sql.function.InvariantValues;
import io.lockstep.sql.type.ValueCosts;
import io.lockstep.storage.ByteKey;
import io.lockstep.storage.KeyCodec;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The evaluation context of one execution. Expressions evaluate synchronously, so a function that must wait (for a
 * sequence range, a lock or a timer) aborts the attempt. {@link #runRestartable} then starts another one, in which the
 * calls with side effects return their recorded results.
 */
public final class StatementContext implements EvaluationContext {
    private static final SqlError RESTART =
            SqlException.unsupported("a function that waits, in this context,").error();

    /** {@code timeZone} and {@code precedingReads} are those before the call. */
    private record Call(
            String name,
            List<Object> arguments,
            ZoneId timeZone,
            @Nullable SessionReads precedingReads,
            LoopFuture<?> result) {}

    private final Session session;
    private final Object[] parameters;
    private final Map<String, List<Object[]>> lockedResults;
    private @Nullable List<Call> calls;
    private int callCount;

    /** The reads since the last of {@link #calls}. */
    private @Nullable SessionReads newReads;

    private int replayedReadCount;
    private boolean isCostly;
    private boolean allowsDeletedRows;
    private @Nullable Cut scanCut;
    private @Nullable InvariantValues invariantValues;
    private @Nullable WideRowMemory wideRowMemory;
    private @Nullable Map<String, LoopFuture<List<Object[]>>> systemRowsByName;
    private @Nullable LoopFuture<List<SessionStatus>> clusterSessions;
    private @Nullable LoopFuture<RelationSizes> relationSizes;

    // Copies for computations, which must not read the session.
    private @Nullable Long transactionTimestamp;
    private @Nullable ZoneId timeZone;

    public StatementContext(Session session, Object[] parameters) {
        this.session = session;
        this.parameters = parameters;
        this.lockedResults = session.transaction().getLockedResults();
    }

    /** Returns the rows of the statement's queries with FOR UPDATE. */
    Collection<List<Object[]>> listLockedResults() {
        return lockedResults.values();
    }

    /** Lets the query return rows that its transaction has deleted, which can save a request for each locked shard key value. */
    public void allowDeletedRows() {
        allowsDeletedRows = true;
    }

    boolean allowsDeletedRows() {
        return allowsDeletedRows;
    }

    void setScanCut(Cut cut) {
        scanCut = cut;
    }

    /** Returns the cut at which the opened query reads tables, or null if it reads them from their leaders. */
    public @Nullable Cut getScanCut() {
        return scanCut;
    }

    public Session session() {
        return session;
    }

    public Object[] parameters() {
        return parameters;
    }

    @Override
    public @Nullable Object getParameter(int index) {
        return parameters[index];
    }

    @Override
    public InvariantValues getInvariantValues() {
        invariantValues = Objects.requireNonNullElseGet(invariantValues, InvariantValues::new);
        return invariantValues;
    }

    @Override
    public long getTransactionTimestamp() {
        if (transactionTimestamp == null) {
            transactionTimestamp =
                    WorkMeter.callOnLoop(() -> session.coordinator().getTimestamp());
        }
        return transactionTimestamp;
    }

    @Override
    public RandomGenerator getRandom() {
        return WorkMeter.getCurrent().isInComputation()
                ? getSecretRandom()
                : session.lane().loop().random();
    }

    @Override
    public RandomGenerator getSecretRandom() {
        return session.lane().runtime().secretRandom();
    }

    @Override
    public ZoneId getTimeZone() {
        Call nextCall = findReplayedCall();
        if (nextCall != null) {
            return nextCall.timeZone;
        }
        if (!WorkMeter.getCurrent().isInComputation()) {
            return session.settings().timeZone();
        }
        if (timeZone == null) {
            timeZone = WorkMeter.callOnLoop(() -> session.settings().timeZone());
        }
        return timeZone;
    }

    @Override
    public void prepareReevaluation() {
        if (callCount > 0) {
            isCostly = true;
            throw new SqlException(RESTART);
        }
    }

    @Override
    public boolean isCostly() {
        return isCostly;
    }

    @Override
    public @Nullable Object callSessionFunction(String name, Object[] arguments) {
        SideEffectFunctions.Implementation function = findWaitingFunction(name);
        if (function != null) {
            return WorkMeter.callOnLoop(() -> callOrReplay(function, name, arguments));
        }
        return SessionReads.isRecorded(name)
                ? readOrReplay(name, arguments)
                : InformationFunctions.call(session, name, arguments);
    }

    /** Every scan and attempt gets the same rows, since a call such as {@code pg_terminate_backend} changes them. */
    LoopFuture<List<Object[]>> fetchSystemRows(String name) {
        List<Object[]> lockedRows = lockedResults.get(name);
        if (lockedRows != null) {
            return LoopFuture.completedFuture(lockedRows);
        }
        systemRowsByName = Objects.requireNonNullElseGet(systemRowsByName, HashMap::new);
        return systemRowsByName.computeIfAbsent(name, _ -> SystemViews.fetchRows(session, name));
    }

    private SideEffectFunctions.@Nullable Implementation findWaitingFunction(String name) {
        if (RelationSizes.FUNCTION_NAMES.contains(name)) {
            return (_, arguments) ->
                    fetchRelationSizes().thenApply(sizes -> sizes.computeSize(name, (long) arguments[0]));
        }
        return name.equals("pg_blocking_pids") ? this::listBlockingProcessIds : SideEffectFunctions.find(name);
    }

    private LoopFuture<RelationSizes> fetchRelationSizes() {
        relationSizes = Objects.requireNonNullElseGet(relationSizes, () -> RelationSizes.fetchSizes(session));
        return relationSizes;
    }

    private LoopFuture<List<Long>> listBlockingProcessIds(Session caller, Object[] arguments) {
        clusterSessions = Objects.requireNonNullElseGet(clusterSessions, () -> ActivityViews.fetchSessions(caller));
        return clusterSessions.thenApply(
                sessions -> ActivityViews.listBlockingProcessIds(sessions, (long) arguments[0]));
    }

    /** Returns the next call with a side effect, if an earlier attempt has made it. */
    private @Nullable Call findReplayedCall() {
        return calls != null && callCount < calls.size() ? calls.get(callCount) : null;
    }

    private @Nullable Object readOrReplay(String name, Object[] arguments) {
        Call nextCall = findReplayedCall();
        if (nextCall != null && nextCall.precedingReads != null) {
            return nextCall.precedingReads.replayRead(
                    replayedReadCount++, name, arguments, () -> InformationFunctions.call(session, name, arguments));
        }
        Object value = InformationFunctions.call(session, name, arguments);
        if (nextCall == null) {
            newReads = Objects.requireNonNullElseGet(newReads, SessionReads::new);
            newReads.recordRead(name, arguments, value);
        }
        return value;
    }

    private @Nullable Object callOrReplay(
            SideEffectFunctions.Implementation function, String name, Object[] arguments) {
        // The function may be set_config.
        timeZone = null;
        if (calls == null) {
            calls = new ArrayList<>();
        }
        if (callCount == calls.size()) {
            calls.add(new Call(
                    name,
                    Arrays.asList(arguments),
                    session.settings().timeZone(),
                    newReads,
                    function.call(session, arguments)));
            newReads = null;
        }
        replayedReadCount = 0;
        Call call = calls.get(callCount++);
        if (!call.name.equals(name) || !call.arguments.equals(Arrays.asList(arguments))) {
            undoCallsFrom(0);
            throw SqlException.unsupported("calling " + name + " for rows in an undefined order")
                    .withHint("Add ORDER BY in a subquery.");
        }
        if (!call.result.hasSucceeded()) {
            throw new SqlException(RESTART);
        }
        return call.result.resultNow();
    }

    /** Runs {@code evaluation}, which uses this context, on the loop if it is cheap, and otherwise off it. */
    public <T> LoopFuture<T> evaluate(Supplier<T> evaluation) {
        int initialCallCount = callCount;
        return SessionWork.compute(session, () -> {
            callCount = initialCallCount;
            return evaluation.get();
        });
    }

    /** Evaluates and encodes a shard key value. */
    public LoopFuture<ByteKey> evaluateShardKey(Evaluator shardKey) {
        return evaluate(() -> encodeShardKey(shardKey));
    }

    public ByteKey encodeShardKey(Evaluator shardKey) {
        Object value = shardKey.evaluate(new Object[0], this);
        ValueCosts.chargeValue(value, 2);
        return new ByteKey(KeyCodec.encodeValue(value));
    }

    WideRowMemory getWideRowMemory() {
        if (wideRowMemory == null) {
            wideRowMemory = new WideRowMemory(
                    session.lane().loop(), session.lane().resources().memory().wideRows());
        }
        return wideRowMemory;
    }

    /** Repeats {@code attempt} until no function in it has to wait. */
    public <T> LoopFuture<T> runRestartable(Supplier<LoopFuture<T>> attempt) {
        callCount = 0;
        replayedReadCount = 0;
        newReads = null;
        LoopFuture<T> outcome = Futures.call(attempt);
        if (outcome.hasSucceeded()) {
            undoCallsFrom(callCount);
            return outcome;
        }
        return outcome.handleCompose((_, failure) -> {
            if (failure == null) {
                undoCallsFrom(callCount);
            } else if (calls != null && Futures.isError(failure, RESTART)) {
                return calls.getLast().result.thenCompose(_ -> runRestartable(attempt));
            }
            return outcome;
        });
    }

    /** An attempt reads newer rows than the one before, so it may lack those for which that one made calls. */
    private void undoCallsFrom(int index) {
        while (calls != null && calls.size() > index) {
            Call call = calls.removeLast();
            if (call.result.hasSucceeded()) {
                SideEffectFunctions.undoCall(session, call.name, call.arguments.toArray(), call.result.resultNow());
            }
        }
    }
}
