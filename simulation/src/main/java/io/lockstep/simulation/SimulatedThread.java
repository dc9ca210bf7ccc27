package io.lockstep.simulation;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking client code in virtual time. It is a coroutine: either it or the simulation runs, never both, so the seed
 * still determines the whole run. An exception in its body propagates out of the simulation's {@code run} methods.
 */
public final class SimulatedThread implements AutoCloseable {
    private final Simulation simulation;
    private final Semaphore threadPermit = new Semaphore(0);
    private final Semaphore simulationPermit = new Semaphore(0);
    private @Nullable Throwable failure;
    private boolean isFinished;
    private boolean isClosed;

    /** Unwinds the stack of a closed thread. */
    private static final class ClosedException extends RuntimeException {}

    private SimulatedThread(Simulation simulation) {
        this.simulation = simulation;
    }

    public static SimulatedThread start(Simulation simulation, Consumer<SimulatedThread> body) {
        SimulatedThread thread = new SimulatedThread(simulation);
        Thread.ofVirtual().name(Thread.currentThread().getName()).start(() -> thread.runBody(body));
        simulation.schedule(0, thread::resume);
        return thread;
    }

    public boolean isFinished() {
        return isFinished;
    }

    public void sleep(Duration duration) {
        simulation.schedule(duration.toNanos(), this::resume);
        suspend();
    }

    /** Starts {@code operation}, and blocks until it passes a result to its callback, which it must do only once. */
    public <T> T awaitResult(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(result -> {
            results.add(result);
            simulation.schedule(0, this::resume);
        });
        suspend();
        return results.getFirst();
    }

    /** Ends the thread where it is blocked. */
    @Override
    public void close() {
        isClosed = true;
        resume();
    }

    private void runBody(Consumer<SimulatedThread> body) {
        try {
            awaitPermit();
            body.accept(this);
        } catch (Throwable thrown) {
            failure = isClosed ? null : thrown;
        } finally {
            isFinished = true;
            simulationPermit.release();
        }
    }

    private void resume() {
        if (isFinished) {
            return;
        }
        threadPermit.release();
        simulationPermit.acquireUninterruptibly();
        if (failure != null) {
            Throwables.throwIfUnchecked(failure);
            throw new AssertionError(failure);
        }
    }

    private void suspend() {
        simulationPermit.release();
        awaitPermit();
    }

    private void awaitPermit() {
        threadPermit.acquireUninterruptibly();
        if (isClosed) {
            throw new ClosedException();
        }
    }
}
