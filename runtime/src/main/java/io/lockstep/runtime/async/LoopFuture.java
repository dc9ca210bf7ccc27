package io.lockstep.runtime.async;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.CheckReturnValue;
import io.lockstep.runtime.Cancellable;
import java.util.Collection;
import java.util.concurrent.CancellationException;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of an asynchronous operation. One event loop creates, completes and observes it, so it needs no
 * synchronization, and nothing can block on it.
 *
 * <p>Methods have the meaning of their namesakes in {@link java.util.concurrent.CompletionStage}, except that a failure
 * is never wrapped and that dependents run in the order of their registration. A stage on a completed future runs at
 * once, and allocates nothing but a new result. An exception from a stage's function fails that stage.
 */
@CheckReturnValue
public sealed class LoopFuture<T> implements Cancellable {
    private static final Object NULL_RESULT = new Object();

    /** The result of a step that finished synchronously. */
    public static final LoopFuture<Void> DONE = new LoopFuture<>(NULL_RESULT);

    private record Failure(Throwable cause) {}

    /** Null while pending; then the result, {@link #NULL_RESULT} or a {@link Failure}. */
    @Nullable
    Object outcome;

    /** The dependent that was registered last, which links to the earlier ones. */
    @Nullable
    Stage<?> lastDependent;

    Cancellable operation = Cancellable.NONE;

    public LoopFuture() {}

    private LoopFuture(Object outcome) {
        this.outcome = outcome;
    }

    public static <T> LoopFuture<T> completedFuture(@Nullable T result) {
        return result == null ? DONE.castResult() : new LoopFuture<>(result);
    }

    public static <T> LoopFuture<T> failedFuture(Throwable failure) {
        return new LoopFuture<>(new Failure(failure));
    }

    /** Completes once all {@code futures} have completed, with the failure of the first in the list that has one. */
    public static LoopFuture<Void> allOf(Collection<? extends LoopFuture<?>> futures) {
        LoopFuture<Void> all = DONE;
        for (LoopFuture<?> future : futures) {
            LoopFuture<Void> earlier = all;
            all = future.handleCompose(
                    (_, failure) -> failure == null ? earlier : earlier.thenCompose(_ -> failedFuture(failure)));
        }
        return all;
    }

    /** Returns false, and does nothing, if this future has already completed. */
    @CanIgnoreReturnValue
    public final boolean complete(@Nullable T result) {
        return publishOutcome(toOutcome(result));
    }

    /** Returns false, and does nothing, if this future has already completed. */
    @CanIgnoreReturnValue
    public final boolean completeExceptionally(Throwable failure) {
        return publishOutcome(new Failure(failure));
    }

    /** Makes {@link #cancel} abort {@code operation}, which would otherwise complete this future. */
    public final void setOperation(Cancellable operation) {
        if (outcome == null) {
            this.operation = operation;
        }
    }

    /**
     * Aborts the operation that this future currently waits for, directly or through other stages. The future of that
     * operation fails with a {@link CancellationException}, which all its dependents see like any other failure.
     */
    @Override
    public final void cancel() {
        LoopFuture<?> root = this;
        while (root.outcome == null && root.operation instanceof LoopFuture<?> source) {
            root = source;
        }
        if (root.outcome == null) {
            root.operation.cancel();
            root.completeExceptionally(new CancellationException());
        }
    }

    public final boolean isDone() {
        return outcome != null;
    }

    public final boolean hasSucceeded() {
        return outcome != null && !(outcome instanceof Failure);
    }

    /** Returns the result of a future that {@link #hasSucceeded}. */
    @SuppressWarnings("NullAway") // Null only if the producer chose a nullable T, such as Void.
    public final T resultNow() {
        checkState(hasSucceeded(), "the future has no result: its outcome is %s", outcome);
        return resultOrNull();
    }

    /** Returns null unless this future has failed. */
    public final @Nullable Throwable failure() {
        return outcome instanceof Failure failure ? failure.cause() : null;
    }

    public final <U> LoopFuture<U> thenApply(Function<? super T, ? extends U> function) {
        return addStage(StageKind.APPLY, function);
    }

    public final LoopFuture<Void> thenAccept(Consumer<? super T> action) {
        return addStage(StageKind.ACCEPT, action);
    }

    public final LoopFuture<Void> thenRun(Runnable action) {
        return addStage(StageKind.RUN, action);
    }

    public final <U> LoopFuture<U> thenCompose(Function<? super T, ? extends LoopFuture<U>> function) {
        return addStage(StageKind.COMPOSE, function);
    }

    public final LoopFuture<T> exceptionally(Function<Throwable, ? extends T> function) {
        return addStage(StageKind.RECOVER, function);
    }

    public final LoopFuture<T> exceptionallyCompose(Function<Throwable, ? extends LoopFuture<T>> function) {
        return addStage(StageKind.RECOVER_COMPOSE, function);
    }

    public final <U> LoopFuture<U> handle(BiFunction<? super T, @Nullable Throwable, ? extends U> function) {
        return addStage(StageKind.HANDLE, function);
    }

    /** Like {@link #handle}, for a {@code function} that starts another asynchronous step. */
    public final <U> LoopFuture<U> handleCompose(
            BiFunction<? super T, @Nullable Throwable, ? extends LoopFuture<U>> function) {
        return addStage(StageKind.HANDLE_COMPOSE, function);
    }

    public final LoopFuture<T> whenComplete(BiConsumer<? super T, @Nullable Throwable> action) {
        return addStage(StageKind.OBSERVE, action);
    }

    /** Ends a chain. No future could report an exception from {@code callback}, so it escapes to the event loop. */
    public final void addCallback(BiConsumer<? super T, @Nullable Throwable> callback) {
        var _ = addStage(StageKind.CALLBACK, callback);
    }

    /** Like {@link #addCallback}, with one callback for each kind of outcome. */
    public final void addCallbacks(Consumer<? super T> onResult, Consumer<Throwable> onFailure) {
        addCallback((result, failure) -> {
            if (failure == null) {
                onResult.accept(result);
            } else {
                onFailure.accept(failure);
            }
        });
    }

    @SuppressWarnings("ReferenceEquality") // Only the identical outcome lets a stage share this future.
    private <U> LoopFuture<U> addStage(StageKind kind, Object function) {
        if (outcome == null) {
            Stage<U> stage = new Stage<>(kind, function);
            stage.await(this);
            return stage;
        }
        Object next = evaluateStage(kind, function);
        if (kind.isComposing && next instanceof LoopFuture<?> future) {
            return future.castResult();
        }
        return next == outcome ? castResult() : next == NULL_RESULT ? DONE.castResult() : new LoopFuture<>(next);
    }

    /** Applies a stage to this completed future. Returns its outcome or, if it composes, maybe a future of that. */
    @SuppressWarnings({"unchecked", "NullAway"}) // The public methods pair each kind with its type of function.
    final Object evaluateStage(StageKind kind, Object function) {
        Throwable failure = failure();
        if (failure == null ? !kind.runsOnSuccess : !kind.runsOnFailure) {
            return outcome;
        }
        T result = resultOrNull();
        try {
            return switch (kind) {
                case APPLY, COMPOSE -> toOutcome(((Function<T, ?>) function).apply(result));
                case RECOVER, RECOVER_COMPOSE -> toOutcome(((Function<Throwable, ?>) function).apply(failure));
                case HANDLE, HANDLE_COMPOSE ->
                    toOutcome(((BiFunction<T, Throwable, ?>) function).apply(result, failure));
                case ACCEPT -> {
                    ((Consumer<T>) function).accept(result);
                    yield NULL_RESULT;
                }
                case RUN -> {
                    ((Runnable) function).run();
                    yield NULL_RESULT;
                }
                case OBSERVE, CALLBACK -> {
                    ((BiConsumer<T, Throwable>) function).accept(result, failure);
                    yield outcome;
                }
                case FORWARD -> outcome;
            };
        } catch (RuntimeException | StackOverflowError e) {
            if (kind == StageKind.CALLBACK) {
                throw e;
            }
            return kind == StageKind.OBSERVE && failure != null ? outcome : new Failure(e);
        }
    }

    /** Runs the dependents depth first, in a loop, so that a long chain cannot overflow the stack. */
    private boolean publishOutcome(Object newOutcome) {
        if (outcome != null) {
            return false;
        }
        Stage<?> runnable = setOutcome(newOutcome, null);
        while (runnable != null) {
            Stage<?> stage = runnable;
            runnable = stage.link;
            stage.link = null;
            Object stageOutcome = stage.evaluate();
            if (stageOutcome != null && stage.outcome == null) {
                runnable = stage.setOutcome(stageOutcome, runnable);
            }
        }
        return true;
    }

    /** Returns the list of this future's dependents, in order of registration, followed by {@code runnable}. */
    final @Nullable Stage<?> setOutcome(Object newOutcome, @Nullable Stage<?> runnable) {
        outcome = newOutcome;
        if (!(this instanceof Stage)) {
            operation = Cancellable.NONE;
        }
        Stage<?> first = runnable;
        while (lastDependent != null) {
            Stage<?> dependent = lastDependent;
            lastDependent = dependent.link;
            dependent.link = first;
            first = dependent;
        }
        return first;
    }

    @SuppressWarnings("unchecked")
    private @Nullable T resultOrNull() {
        return outcome == NULL_RESULT || outcome instanceof Failure ? null : (T) outcome;
    }

    @SuppressWarnings("unchecked")
    private <U> LoopFuture<U> castResult() {
        return (LoopFuture<U>) this;
    }

    private static Object toOutcome(@Nullable Object result) {
        return result == null ? NULL_RESULT : result;
    }

    enum StageKind {
        APPLY(true, false, false),
        ACCEPT(true, false, false),
        RUN(true, false, false),
        COMPOSE(true, false, true),
        RECOVER(false, true, false),
        RECOVER_COMPOSE(false, true, true),
        HANDLE(true, true, false),
        HANDLE_COMPOSE(true, true, true),
        OBSERVE(true, true, false),
        CALLBACK(true, true, false),
        /** A composing stage whose function has run, and that waits for the future which it returned. */
        FORWARD(false, false, false);

        final boolean runsOnSuccess;
        final boolean runsOnFailure;
        final boolean isComposing;

        StageKind(boolean runsOnSuccess, boolean runsOnFailure, boolean isComposing) {
            this.runsOnSuccess = runsOnSuccess;
            this.runsOnFailure = runsOnFailure;
            this.isComposing = isComposing;
        }
    }

    /** A dependent future that is also the list node of its source, which it keeps in {@link #operation}. */
    static final class Stage<T> extends LoopFuture<T> {
        private StageKind kind;
        private Object function;
        private @Nullable Stage<?> link;

        Stage(StageKind kind, Object function) {
            this.kind = kind;
            this.function = function;
        }

        void await(LoopFuture<?> source) {
            operation = source;
            link = source.lastDependent;
            source.lastDependent = this;
        }

        /** Returns this stage's outcome, or null if it now waits for another future. */
        @Nullable
        Object evaluate() {
            Object next = ((LoopFuture<?>) operation).evaluateStage(kind, function);
            function = NULL_RESULT;
            operation = Cancellable.NONE;
            if (!kind.isComposing || !(next instanceof LoopFuture<?> future)) {
                return next;
            }
            if (future.outcome == null) {
                kind = StageKind.FORWARD;
                await(future);
            }
            return future.outcome;
        }
    }
}
