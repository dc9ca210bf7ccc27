package io.lockstep.gateway.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.lockstep.gateway.async.Futures;
import io.lockstep.protocol.shard.StatementOptions.DeferredKey;
import io.lockstep.runtime.async.LoopFuture;
import io.lockstep.sql.SqlException;
import io.lockstep.sql.SqlState;
import io.lockstep.sql.catalog.Catalog;
import io.lockstep.sql.catalog.ForeignKey;
import io.lockstep.sql.catalog.Index;
import io.lockstep.sql.catalog.Namespace;
import io.lockstep.sql.catalog.Table;
import io.lockstep.sql.plan.SessionCommand.SetConstraints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/** The work on constraints that a transaction has yet to do: for the running statement, and for deferred constraints. */
public final class TransactionConstraints {
    /** A check or a referential action. */
    public interface Step extends Supplier<LoopFuture<Void>> {}

    private record DeferredCheck(DeferredKey key, Step step) {}

    /**
     * What a rollback to a savepoint restores.
     *
     * @param defersAll null before SET CONSTRAINTS ALL
     * @param uncheckedKeys the keys that writes of children skip
     */
    private record State(
            @Nullable Boolean defersAll,
            PMap<DeferredKey, Boolean> modesByKey,
            PVector<DeferredKey> uncheckedKeys,
            PVector<DeferredCheck> checks) {
        static final State INITIAL = new State(null, HashTreePMap.empty(), TreePVector.empty(), TreePVector.empty());
    }

    private final Session session;
    private State state = State.INITIAL;
    private long fencedBytes;
    private long reservedBytes;

    /** The unchecked keys whose checks follow the actions of the running statement. */
    private final List<DeferredKey> postponedKeys = new ArrayList<>();

    // The steps of the running statement. Both are null outside runSteps.
    private @Nullable Queue<Step> actions;
    private @Nullable Queue<Step> checks;

    /** The checks that wait for {@link #runHeldChecks}, or null if none do. */
    private @Nullable Queue<Step> heldChecks;

    TransactionConstraints(Session session) {
        this.session = session;
    }

    /**
     * Runs {@code newActions}, then the actions that those cause, and then all their checks. A call from within one of these steps
     * only adds to them, so a cascade of any depth needs no recursion.
     */
    public LoopFuture<Void> runSteps(List<Step> newActions, List<Step> newChecks) {
        if (actions != null && checks != null) {
            actions.addAll(newActions);
            checks.addAll(newChecks);
            return LoopFuture.DONE;
        }
        Queue<Step> actionQueue = new ArrayDeque<>(newActions);
        boolean runsChecks = heldChecks == null;
        Queue<Step> checkQueue = Objects.requireNonNullElseGet(heldChecks, ArrayDeque::new);
        checkQueue.addAll(newChecks);
        actions = actionQueue;
        checks = checkQueue;
        return Futures.repeatWhile(
                        () -> !actionQueue.isEmpty() || (runsChecks && !checkQueue.isEmpty()),
                        () -> (actionQueue.isEmpty() ? checkQueue : actionQueue)
                                .remove()
                                .get())
                .whenComplete((_, _) -> {
                    actions = null;
                    checks = null;
                })
                .thenCompose(_ -> runsChecks ? checkPostponedKeys() : LoopFuture.DONE);
    }

    /** Makes {@link #runSteps} run only actions until {@link #runHeldChecks}, for a statement that writes its rows in several batches. */
    public void holdChecks() {
        heldChecks = Objects.requireNonNullElseGet(heldChecks, ArrayDeque::new);
    }

    public LoopFuture<Void> runHeldChecks() {
        if (heldChecks == null) {
            return LoopFuture.DONE;
        }
        List<Step> steps = List.copyOf(heldChecks);
        heldChecks = null;
        return session.transaction().isolation().runUnrestricted(() -> runSteps(List.of(), steps));
    }

    public boolean isRunningSteps() {
        return actions != null;
    }

    /** Like {@link #skipKey}, but {@code check} runs at the end of the current or next {@link #runSteps}. */
    public void postponeKey(DeferredKey key, Step check) {
        if (!state.uncheckedKeys.contains(key)) {
            postponedKeys.add(key);
            skipKey(key, check);
        }
    }

    private LoopFuture<Void> checkPostponedKeys() {
        if (postponedKeys.isEmpty()) {
            return LoopFuture.DONE;
        }
        List<DeferredKey> keys = List.copyOf(postponedKeys);
        postponedKeys.clear();
        return resumeChecking(keys::contains);
    }

    /** Runs the checks of the selected keys, and makes later writes check them. */
    private LoopFuture<Void> resumeChecking(Predicate<DeferredKey> isSelected) {
        return runChecks(isSelected)
                .thenCompose(_ -> session.coordinator().rows().flush())
                .thenRun(() -> state = new State(
                        state.defersAll,
                        state.modesByKey,
                        state.uncheckedKeys.minusAll(
                                state.uncheckedKeys.stream().filter(isSelected).toList()),
                        state.checks));
    }

    /** Adds to the size of the keys that the transaction has fenced, and returns that size. */
    public long addFencedBytes(long byteCount) {
        fencedBytes += byteCount;
        return fencedBytes;
    }

    public boolean isDeferred(int tableId, ForeignKey key) {
        return isDeferred(new DeferredKey(tableId, key.name()), key.deferral());
    }

    public boolean isDeferred(DeferredKey key, ForeignKey.Deferral deferral) {
        return deferral != ForeignKey.Deferral.NOT_DEFERRABLE
                && state.modesByKey.getOrDefault(
                        key,
                        Objects.requireNonNullElse(
                                state.defersAll, deferral == ForeignKey.Deferral.INITIALLY_DEFERRED));
    }

    /** Identifies a UNIQUE constraint by its id, which stays the same if the transaction renames it. */
    public static DeferredKey createKey(Index index) {
        return new DeferredKey(index.id(), "");
    }

    /** Removes and returns the first deferred check of {@code key}, if any. */
    public @Nullable Step takeCheck(DeferredKey key) {
        int index = Iterables.indexOf(state.checks, check -> check.key.equals(key));
        if (index < 0) {
            return null;
        }
        Step step = state.checks.get(index).step;
        state = new State(state.defersAll, state.modesByKey, state.uncheckedKeys, state.checks.minus(index));
        return step;
    }

    /** Counts what a deferred check holds against the session's memory, until the transaction ends. */
    public void reserveMemory(long byteCount) {
        session.connection().memory().reserve(byteCount, "the keys of deferred constraints");
        reservedBytes += byteCount;
    }

    /** Makes writes of children skip {@code key}, until {@code check} covers them all. */
    public void skipKey(DeferredKey key, Step check) {
        if (!state.uncheckedKeys.contains(key)) {
            state = new State(state.defersAll, state.modesByKey, state.uncheckedKeys.plus(key), state.checks);
            deferCheck(key, check);
        }
    }

    public void deferCheck(DeferredKey key, Step check) {
        state = new State(
                state.defersAll,
                state.modesByKey,
                state.uncheckedKeys,
                state.checks.plus(new DeferredCheck(key, check)));
    }

    /** Runs SET CONSTRAINTS. */
    public LoopFuture<Void> setModes(List<SetConstraints.Name> names, boolean isDeferred) {
        List<DeferredKey> keys = names.stream()
                .flatMap(name -> findKeys(name, isDeferred).stream())
                .toList();
        state = names.isEmpty()
                ? new State(isDeferred, HashTreePMap.empty(), state.uncheckedKeys, state.checks)
                : new State(
                        state.defersAll,
                        state.modesByKey.plusAll(Maps.toMap(keys, _ -> isDeferred)),
                        state.uncheckedKeys,
                        state.checks);
        return isDeferred ? LoopFuture.DONE : resumeChecking(key -> names.isEmpty() || keys.contains(key));
    }

    List<DeferredKey> listUncheckedKeys() {
        return state.uncheckedKeys.isEmpty() ? List.of() : List.copyOf(state.uncheckedKeys);
    }

    LoopFuture<Void> runAllChecks() {
        return state.checks.isEmpty() ? LoopFuture.DONE : runChecks(_ -> true);
    }

    /** Returns an action that restores the modes and the checks. */
    Runnable createSavepoint() {
        State saved = state;
        return () -> {
            state = saved;
            heldChecks = null;
            postponedKeys.clear();
        };
    }

    public void reset() {
        state = State.INITIAL;
        heldChecks = null;
        fencedBytes = 0;
        if (reservedBytes > 0) {
            session.connection().memory().release(reservedBytes);
            reservedBytes = 0;
        }
        postponedKeys.clear();
    }

    /** The keys stay unchecked in the options, since writes that are still queued may rely on a later one. */
    private LoopFuture<Void> runChecks(Predicate<DeferredKey> isSelected) {
        Map<Boolean, List<DeferredCheck>> checksBySelection =
                state.checks.stream().collect(Collectors.partitioningBy(check -> isSelected.test(check.key)));
        state = new State(
                state.defersAll, state.modesByKey, state.uncheckedKeys, TreePVector.from(checksBySelection.get(false)));
        return session.transaction()
                .isolation()
                .runUnrestricted(
                        () -> Futures.forEach(requireNonNull(checksBySelection.get(true)), check -> check.step.get()));
    }

    /** As in PostgreSQL, a name stands for the constraints of the first schema that has any with that name. */
    private List<DeferredKey> findKeys(SetConstraints.Name name, boolean mustBeDeferrable) {
        Catalog catalog = session.transaction().getCatalog();
        Namespace namespace = new Namespace(catalog, session.getSearchPath());
        if (name.schema() != null) {
            namespace.checkSchema(name.schema());
        }
        Predicate<String> hasName = stored -> namespace.getLocalName(stored).equals(name.localName());
        Map<String, List<Table>> tablesBySchema = catalog.tables().stream()
                .filter(table -> table.listConstraintNames().stream().anyMatch(hasName))
                .collect(Collectors.groupingBy(table -> namespace.getSchemaName(table.name())));
        List<Table> tables = (name.schema() == null ? namespace.listSearchedSchemas() : List.of(name.schema()))
                .stream()
                        .map(tablesBySchema::get)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElseThrow(() -> new SqlException(
                                SqlState.UNDEFINED_OBJECT, "constraint \"" + name.localName() + "\" does not exist"));
        List<DeferredKey> keys = new ArrayList<>();
        for (Table table : tables) {
            table.foreignKeys().stream()
                    .filter(key -> key.isDeferrable() && hasName.test(key.name()))
                    .forEach(key -> keys.add(new DeferredKey(table.id(), key.name())));
            table.localIndexes().stream()
                    .filter(index -> index.isDeferrable() && hasName.test(index.name()))
                    .forEach(index -> keys.add(createKey(index)));
        }
        if (keys.isEmpty() && mustBeDeferrable) {
            throw new SqlException(
                    SqlState.WRONG_OBJECT_TYPE, "constraint \"" + name.localName() + "\" is not deferrable");
        }
        return keys;
    }
}
